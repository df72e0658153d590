// Package replication keeps a node's copy of the data log: it makes frames durable, applies them, streams
// them to other nodes and follows the write leader.
package replication

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Options bounds replication's memory, disk use and pacing.
type Options struct {
	// TailBytes of recent frames stay in memory; older frames are read from the log files.
	TailBytes int
	// WindowBytes bounds what has been sent to one replica and is not yet durable there.
	WindowBytes int
	// RetainBytes of log stay on disk for catch-up and the change feed.
	RetainBytes int64
	// MaxRetainBytes of log may stay while a member lacks the oldest of them.
	MaxRetainBytes int64
	// ApplyInterval is the minimum time between the starts of two applies, so that each is a larger group.
	ApplyInterval time.Duration
	FanOut        FanOut
	// MinRelayedRate, in bytes of log per second, is that below which FanOutAuto uses no relay, whatever the delay.
	MinRelayedRate float64
	// SeparatesGroups forwards no frame between groups, however near they are. That keeps the traffic between groups
	// at its minimum. It is off because the leader then sends a copy for each group; turn it on where that traffic is
	// billed. See journal/thin-leader.md.
	SeparatesGroups bool
}

// FanOut is the route of the live stream from the leader to the replicas. See journal/thin-leader.md.
type FanOut uint8

// Routes.
const (
	// FanOutAuto is FanOutDirect while the leader's link has capacity, then FanOutStripe, then FanOutRotate.
	FanOutAuto FanOut = iota
	// FanOutDirect sends each replica its own copy. Choose it if the links between replicas are poor.
	FanOutDirect
	// FanOutRotate sends each frame to one replica in turn, which forwards it. It has the fewest bytes, but a relay
	// that fails delays the others by a round trip. Choose it if bytes matter more than that.
	FanOutRotate
	// FanOutStripe sends erasure-coded shards through several relays, of which any one may fail. Choose it to spare
	// the leader the congestion by which FanOutAuto learns that a link is too slow.
	FanOutStripe
)

var fanOutNames = []string{"auto", "direct", "rotate", "stripe"}

func (f FanOut) String() string { return fanOutNames[f] }

// MarshalText implements encoding.TextMarshaler.
func (f FanOut) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (f *FanOut) UnmarshalText(text []byte) error {
	index := slices.Index(fanOutNames, strings.ToLower(string(text)))
	if index < 0 {
		return fmt.Errorf("unknown fan-out %.32q, expected one of %s", text, strings.Join(fanOutNames, ", "))
	}
	*f = FanOut(index)
	return nil
}

const (
	heartbeatInterval = 50 * time.Millisecond
	// streamingHeartbeatInterval exceeds the interval of an idle leader's probes, so that their
	// confirmations replace the heartbeats.
	streamingHeartbeatInterval = 120 * time.Millisecond
	// hopDelay is about what a further hop costs where links are slow enough to fill. A shorter queue, a shorter gap in
	// the stream, or a smaller difference between two replicas is no reason to act.
	hopDelay = 3 * time.Millisecond
	// retestInterval is the least time until a route or a source that has failed is tried again.
	retestInterval = 10 * time.Second
	// maxChunkBytes bounds one message and one read of the log files, give or take a frame.
	maxChunkBytes = 1 << 20
)
