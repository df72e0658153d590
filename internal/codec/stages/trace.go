package stages

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// Trace is a gateway's record of one request. Its times are readings of that node's clock, and 0 for an event that has
// not happened.
type Trace struct {
	// IsRequested says that the client has asked for the stages in its receipt.
	IsRequested                    bool
	ReadAt, ParsedAt, CompressedAt host.Time
	// BatchedAt and Batch describe the last attempt.
	BatchedAt host.Time
	Batch     *Batch
	// SentAt is a copy of Batch.SentAt. RepliedAt is when the leader's reply reached this process.
	SentAt, RepliedAt host.Time
	Leader            LeaderMicros
}

// Batch is shared by the traces of one request batch.
type Batch struct {
	SentAt host.Time
}

// SetReply records the leader's reply. It must run on the gateway's loop.
func (t *Trace) SetReply(arrivedAt host.Time, leader LeaderMicros) {
	t.SentAt = t.Batch.SentAt
	t.RepliedAt = arrivedAt
	t.Leader = leader
}

// ComputeDurations returns the stages of a request whose reply was encoded at encodedAt. They add up to the time since
// ReadAt. A request that no leader has answered has spent the time since its compression in GatewayQueue.
func (t *Trace) ComputeDurations(encodedAt host.Time) (durations Durations) {
	reachedAt := t.ReadAt
	endStage := func(stage Stage, end host.Time) {
		durations[stage] = max(end-reachedAt, 0)
		reachedAt += durations[stage]
	}
	endStage(Parse, t.ParsedAt)
	endStage(Compress, t.CompressedAt)
	if t.RepliedAt < t.BatchedAt || t.RepliedAt == 0 {
		endStage(GatewayQueue, encodedAt)
		return durations
	}
	endStage(GatewayQueue, t.BatchedAt)
	endStage(Send, t.SentAt)
	if t.Leader == (LeaderMicros{}) {
		endStage(Rule, t.RepliedAt)
	}
	for i, micros := range t.Leader {
		if micros != 0 {
			endStage(LeaderInbox+Stage(i), min(reachedAt+time.Duration(micros)*time.Microsecond, t.RepliedAt))
		}
	}
	endStage(Network, t.RepliedAt)
	endStage(ReplyQueue, encodedAt)
	return durations
}
