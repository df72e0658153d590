package replication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/flow/pacing"
	"github.com/tervola/quorate/internal/host"
)

// A leader that sends each frame to each replica saturates its link long before any other resource. Relays spread that
// work: the leader sends a chunk of frames to one replica in turn, or as a stripe of shards to a few, and those forward
// it to the rest. Only the route changes. Each replica keeps its subscription, window and flow control, and confirms
// to the leader.
//
// Replicas that are near each other form a zone, and no chunk is forwarded between zones. The members of a zone that
// need the same frame next form a cohort, and share each chunk. Normally a zone is one cohort. A replica whose window
// fills drops out of it. Only the main cohort, that of the median replica, has the full link; the others share a
// limited rate. The lowest cohort is served first, and merges with the next when it reaches it.
//
// See relaychoice.go for the relays, repair.go for their failures, policy.go for when to use them at all, and
// journal/thin-leader.md.

const (
	// A stripe has one parity shard. A wider one has fewer bytes, but each shard costs a message per replica.
	stripeWidth = 3
	// Options.WindowBytes is divided by relayedChunkDivisor for the size of a chunk. A relay sends all copies of a
	// chunk before any of the next, and its recipients would take a large one for a gap.
	relayedChunkDivisor = 128
	// backlogRateFactor times the live rate is what all cohorts but the main ones together take of the leader's link.
	backlogRateFactor = 2
)

// fanOut is the part of the leader's Sender that routes frames through relays.
type fanOut struct {
	// shardBytes counts what it has sent to relays.
	shardBytes int64
	*Sender
	progress     *Progress
	links        linkMonitor
	policy       relayPolicy
	relays       [api.MaxMembers]relayRecord
	reachability [api.MaxMembers]reachability
	reviewedAt   host.Time
	// turn counts the choices of a relay, and chunkCount those of a width.
	turn       uint64
	chunkCount int
	// chunks holds, in the order of sending, those that a recipient may still lack. chunkBytes sums them.
	chunks     deque.Deque[*relayedChunk]
	chunkBytes int
	// backlogLimiter paces the chunks to the cohorts other than the main ones.
	backlogLimiter pacing.Limiter
	// codec belongs to the work of host.RunOutput.
	codec stripeCodec
}

// SetProgress gives the Sender of the leader the topology and the replicas' states, which lets it use relays. Their
// goal is that every replica confirms within timeout. It follows each Progress.SetState.
func (s *Sender) SetProgress(progress *Progress, timeout time.Duration) {
	if s.fanOut == nil {
		s.fanOut = &fanOut{
			Sender: s, progress: progress,
			links: linkMonitor{estimator: &s.estimator}, policy: newRelayPolicy(s.log.host.Now(), s.log),
		}
	}
	progress.links = &s.fanOut.links
	s.fanOut.links.setGroups(progress.state)
	s.fanOut.policy.setTimeout(timeout)
}

func (s *Sender) getRelayedChunkBytes() int { return s.log.options.WindowBytes/relayedChunkDivisor + 1 }

// LimitFrameBytes returns the size at which the leader ends a frame, which is at most maxBytes. A chunk holds whole
// frames, so relays need frames of about its size. That includes direct fan-out with a known limit, because a burst is
// framed before it changes the route. Links that sustain a high rate copy a larger frame quickly, and smaller ones would
// cost the leader's loop its spare time. See journal/bugs/f252-slow-recovery-from-a-backlog.md.
func (s *Sender) LimitFrameBytes(maxBytes int) int {
	const maxCopyDuration = 8 * time.Millisecond
	f := s.fanOut
	if f == nil || (f.getRoute() == FanOutDirect && f.policy.limitRates[levelDirect] == 0) {
		return maxBytes
	}
	return min(maxBytes, max(s.getRelayedChunkBytes(), int(f.progress.throughput.AppendRate*maxCopyDuration.Seconds())))
}

func (f *fanOut) observeConfirm(now host.Time, from api.NodeID, confirm *Confirm) {
	f.reachability[from].recordHeard(confirm.HeardRelays)
	for relay := range confirm.HeardRelays.All() {
		f.relays[relay].forwardedAt = now
	}
}

// advance sends what the zones' windows allow, and returns their members.
func (f *fanOut) advance(now host.Time) (members api.NodeSet, deadline host.Time) {
	deadline = math.MaxInt64
	f.releaseChunks()
	f.reviewReachability(now)
	for node := range f.selectRelayed().All() {
		if target := f.subscribers[node]; target.acceptsFrames() && !target.isReadReplica && now >= f.reachability[node].bypass.endsAt {
			members = members.With(node)
		}
	}
	if members == 0 {
		return 0, deadline
	}
	nearNodes := f.links.nearNodes
	if f.log.options.SeparatesGroups {
		nearNodes = 0
	}
	deadline = min(deadline, f.serveZone(now, members&nearNodes))
	for i := range f.links.groups {
		deadline = min(deadline, f.serveZone(now, members&f.links.groups[i].nodes&^nearNodes))
	}
	return members, deadline
}

func (f *fanOut) serveZone(now host.Time, zone api.NodeSet) (deadline host.Time) {
	deadline = math.MaxInt64
	for zone != 0 {
		median := f.findMedian(zone)
		var first *subscriber
		for node := range zone.All() {
			switch target := f.subscribers[node]; {
			case !f.canSend(target) || !target.flow.hasCohortCapacity(f.estimator.logRate):
			case target.nextIndex != median.nextIndex && !f.backlogLimiter.IsAllowed(now):
				deadline = f.backlogLimiter.NextAllowedAt
			case first == nil || target.nextIndex < first.nextIndex:
				first = target
			}
		}
		if first == nil {
			break
		}
		cohort, lastIndex := f.findCohort(zone, first)
		if first.nextIndex == median.nextIndex && f.isAwaitingRepairs(now, cohort) {
			break
		}
		width := 1 // Parity is for the live stream, which most of a zone shares.
		if first.nextIndex == median.nextIndex && 2*cohort.Count() > zone.Count() {
			width = f.chooseWidth(cohort)
		}
		chunkBytes := min(first.flow.getChunkBytes(), f.getRelayedChunkBytes())
		if f.log.tail.startsAtOrBefore(first.nextIndex) {
			frames := f.log.tail.read(first.nextIndex, lastIndex, chunkBytes)
			f.chargeBacklog(now, first, median, sumFrameBytes(frames))
			f.sendChunk(now, cohort, frames, width)
		} else {
			f.chargeBacklog(now, first, median, chunkBytes)
			send := func(now host.Time, cohort api.NodeSet, frames []logentry.Frame) {
				f.sendChunk(now, cohort, frames, width)
			}
			f.readFromDisk(cohort, lastIndex, chunkBytes, send)
		}
	}
	return deadline
}

// isAwaitingRepairs reports whether most of cohort waits for repairs with half of a window in flight.
// The member that forwards the repairs has them first, and would fill the others' windows until they are split off.
func (f *fanOut) isAwaitingRepairs(now host.Time, cohort api.NodeSet) bool {
	waitingCount := 0
	for node := range cohort.All() {
		target := f.subscribers[node]
		isFull := target.flow.inFlightBytes >= f.log.options.WindowBytes/2
		if isFull && now-target.repairRequestedAt <= 2*maxRepairDelay {
			waitingCount++
		}
	}
	return 2*waitingCount > cohort.Count()
}

// findMedian returns a member of the main cohort.
func (f *fanOut) findMedian(zone api.NodeSet) *subscriber {
	members := make([]*subscriber, 0, api.MaxMembers)
	for node := range zone.All() {
		members = append(members, f.subscribers[node])
	}
	slices.SortStableFunc(members, func(a, b *subscriber) int { return cmp.Compare(a.nextIndex, b.nextIndex) })
	return members[len(members)/2]
}

// chargeBacklog counts the bytes that are sent to target against the rate of the cohorts other than that of median.
func (f *fanOut) chargeBacklog(now host.Time, target, median *subscriber, byteCount int) {
	if target.nextIndex == median.nextIndex {
		return
	}
	interval := computePacedInterval(byteCount, backlogRateFactor*f.estimator.logRate, f.estimator.logRate)
	if target.nextIndex < median.nextIndex && median.flow.getDelay(now) > maxQueueDelay/2 {
		// The main cohort needs the link. Once it has caught up, its members can feed the others.
		interval *= 2 * backlogRateFactor
	}
	f.backlogLimiter.Charge(now, interval, time.Millisecond)
}

// findCohort returns the members of zone that share the next chunk of first, and the index at which it meets the next
// cohort. A member at its limit stays while its backlog is like that of first, or a full link would split the cohort.
// One that waits for a repair trails by up to a cohort's bytes in flight. Split off, it would need a second copy of the
// whole stream from the leader's link.
func (f *fanOut) findCohort(zone api.NodeSet, first *subscriber) (cohort api.NodeSet, lastIndex uint64) {
	lastIndex = math.MaxUint64
	maxBytes := first.window.Bytes + max(first.window.Bytes/2, f.log.options.WindowBytes/2)
	for node := range zone.All() {
		switch target := f.subscribers[node]; {
		case target.nextIndex > first.nextIndex:
			lastIndex = min(lastIndex, target.nextIndex-1)
		case target.nextIndex < first.nextIndex || target.reading:
		case f.canSend(target) || target.window.Bytes <= maxBytes:
			cohort = cohort.With(node)
		}
	}
	return cohort, lastIndex
}

func (f *fanOut) sendChunk(now host.Time, cohort api.NodeSet, frames []logentry.Frame, width int) {
	if cohort.Count() <= min(width, 2) {
		for node := range cohort.All() {
			f.send(now, f.subscribers[node], frames)
		}
		return
	}
	timely := f.selectTimely(now, cohort)
	chunk := &relayedChunk{frames: frames, sentAt: now, recipients: cohort, relays: f.chooseRelays(now, timely, width)}
	chunk.dueAt = now + f.estimateQueueDelay(timely)
	shard := f.newShard(frames, max(chunk.relays.Count()-1, 1))
	f.sendShards(shard, frames, chunk.relays, cohort)
	f.shardBytes += int64(chunk.relays.Count() * shard.getShardBytes())
	for node := range cohort.All() {
		target := f.subscribers[node]
		target.recordSent(now, frames)
		target.relayedIndex = shard.LastIndex
		target.announceAt = now + hopDelay
	}
	f.chunks.PushBack(chunk)
	f.chunkBytes += shard.ByteCount
	f.allowForCopies(now, cohort, timely)
}

// sendShards sends one shard of frames to each relay, for the rest of cohort. shard has their common fields.
func (f *fanOut) sendShards(shard Shard, frames []logentry.Frame, relays, cohort api.NodeSet) {
	epoch := f.epoch
	host.RunOutput(f.log.host, func(send host.SendFunc) {
		shards := f.codec.encode(joinFrames(frames), shard.DataCount)
		for relay := range relays.All() {
			shard.Recipients = cohort.Without(relay)
			if shard.DataCount == 1 {
				shard.Recipients &^= relays
			}
			send(relay, host.ChannelReplication, shard.encodeHeader(epoch), shards[shard.Number])
			shard.Number++
		}
	})
}

func (f *fanOut) newShard(frames []logentry.Frame, dataCount int) Shard {
	return Shard{
		SentAt: f.log.host.Now(), chunkID: identifyChunk(frames, dataCount), Prerequisites: f.getPrerequisites(),
	}
}

func joinFrames(frames []logentry.Frame) []byte {
	if len(frames) == 1 {
		return frames[0].Data
	}
	data := slices.Grow([]byte(nil), sumFrameBytes(frames))
	for i := range frames {
		data = append(data, frames[i].Data...)
	}
	return data
}
