package replication

import (
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

const (
	// A replica waits from hopDelay to maxRepairDelay before it asks for a missing frame.
	maxRepairDelay = 100 * time.Millisecond
	// The delay grows by a quarter with each frame that exceeds it, and loses as much in chunksPerRepair chunks. So it
	// settles where one chunk in that many is requested, and jitter causes little traffic however great it is.
	repairDelayDivisor = 4
	chunksPerRepair    = 400
)

// gapTimer tells a frame that is merely overtaken from one whose relay has failed.
type gapTimer struct {
	// expectedIndex is the highest index that the leader is known to have relayed.
	expectedIndex uint64
	// openedAt is when the replica began to wait for its next entry; 0 if it does not. The first request follows
	// after delay, and further ones at intervals that double.
	openedAt, requestAt host.Time
	delay               time.Duration
}

// recordArrival ends the wait, if any.
func (t *gapTimer) recordArrival(now host.Time) {
	if t.openedAt != 0 && now-t.openedAt > t.delay {
		t.delay = min(t.delay+t.delay/repairDelayDivisor, maxRepairDelay)
	} else {
		t.delay = max(t.delay-t.delay/(repairDelayDivisor*chunksPerRepair), hopDelay)
	}
	t.openedAt = 0
}

// HandleShard accepts a part of the live stream, whichever node has sent it.
func (f *Follower) HandleShard(now host.Time, from api.NodeID, shard *Shard) error {
	if f.state.IsReadReplica {
		return nil // It was sent before a demotion, and may not have committed.
	}
	if from == f.state.Source {
		f.recordTimestamp(now, shard.SentAt)
	}
	f.log.relayedAt = now
	f.state.HeardRelays = f.state.HeardRelays.With(from)
	if f.log.rebuilding || shard.LastIndex <= f.log.Last.Index {
		return nil
	}
	f.gap.expectedIndex = max(f.gap.expectedIndex, shard.LastIndex)
	err := f.reorder.addShard(now, from, f.epoch, shard)
	f.acceptBuffered(now)
	return err
}

// recordTimestamp keeps a time on the source's clock for Confirm.Echo. sentAt is 0 in a forwarded shard.
func (f *Follower) recordTimestamp(now, sentAt host.Time) {
	if sentAt != 0 {
		f.timestamp = sentAt
		f.timestampAt = now
	}
}

// takeEcho returns Confirm.Echo.
func (f *Follower) takeEcho(now host.Time) (echo host.Time) {
	if f.timestamp != 0 {
		echo = f.timestamp + now - f.timestampAt
	}
	f.timestamp = 0
	return echo
}

// acceptBuffered appends the buffered frames that continue the log and whose prerequisites are met.
func (f *Follower) acceptBuffered(now host.Time) {
	for !f.log.rebuilding {
		chunk, _ := f.reorder.findNext(f.log.Last.Index)
		if chunk == nil || !f.acceptFrames(now, chunk.frames, chunk.Prerequisites) {
			return
		}
	}
}

// requestRepair asks the leader for the next frame once it is overdue.
func (f *Follower) requestRepair(now host.Time) (deadline host.Time) {
	gap, lastIndex := &f.gap, f.log.Last.Index
	chunk, senders := f.reorder.findNext(lastIndex)
	if gap.expectedIndex <= lastIndex || chunk != nil || f.state.Source != f.leader || f.log.rebuilding {
		gap.openedAt = 0
		return math.MaxInt64
	}
	if gap.openedAt == 0 {
		gap.delay = max(gap.delay, hopDelay)
		// Waiting afresh for each of many missing chunks would fall behind the stream.
		gap.openedAt = f.reorder.findGapTime(now)
		gap.requestAt = gap.openedAt + gap.delay
	}
	if now >= gap.requestAt {
		request := RepairRequest{Index: lastIndex + 1, Senders: senders}
		f.log.host.Send(f.leader, host.ChannelReplication, request.encode(f.epoch, f.session))
		gap.requestAt = now + min(now-gap.openedAt, maxRepairDelay)
	}
	return gap.requestAt
}
