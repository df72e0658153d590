// Package replication keeps a node's copy of the data log: it makes frames durable, applies them, streams
// them to other nodes and follows the write leader.
package replication

import "time"

// Options bounds replication's memory, disk use and pacing.
type Options struct {
	// TailBytes of recent frames stay in memory; older frames are read from the log files.
	TailBytes int
	// WindowBytes bounds what has been sent to one replica and is not yet durable there.
	WindowBytes int
	// RetainBytes of log stay on disk for catch-up and the change feed.
	RetainBytes int64
	// ApplyInterval is the minimum time between the starts of two applies, so that each is a larger group.
	ApplyInterval time.Duration
	// Relay sends one copy of the log to each other group, whose receiver feeds the rest of that group.
	// It halves the leader's outgoing bandwidth with three groups of three. It is off because it adds a hop
	// to every commit and lets one failed node delay its group; turn it on when the leader's link, or the
	// link between groups, is the bottleneck. See journal/replication-fan-out.md.
	Relay bool
}

const (
	heartbeatInterval = 50 * time.Millisecond
	// streamingHeartbeatInterval exceeds the interval of an idle leader's probes, so that their
	// confirmations replace the heartbeats.
	streamingHeartbeatInterval = 120 * time.Millisecond
	// silenceTimeout is how long a node may be silent before it is treated as unreachable.
	silenceTimeout = 300 * time.Millisecond
	// maxChunkBytes bounds one message and one read of the log files, give or take a frame.
	maxChunkBytes = 1 << 20
)
