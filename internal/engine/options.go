package engine

import (
	"time"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/rebuild"
	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/flow/overload"
)

// Options tunes an Engine. Start from DefaultOptions.
type Options struct {
	Replication replication.Options
	Monitor     monitor.Options
	Rebuild     rebuild.Options
	// Compression compresses whole frames. It saves bandwidth when most values are under 128 bytes, which
	// gateways do not compress. It is off because it costs the leader CPU and gains little on larger values.
	// See journal/replication-fan-out.md.
	Compression logentry.Compression
	// BatchInterval is the minimum time between two frames under load, unless one reaches MaxBatchBytes first.
	BatchInterval time.Duration
	// MaxBatchBytes ends a frame. replication.Sender.LimitFrameBytes lowers it for relays.
	MaxBatchBytes int
	// MaxOverlayBytes bounds the leader's memory for unapplied writes. Beyond it, writes are refused.
	MaxOverlayBytes int
	// ReservableBytes is the limit of the node's fairshare.Memory.
	ReservableBytes int
	// MaxMirrorCopyBytes bounds the leader's copies of mirrored writes. Beyond it, a list of lost writes keeps awaiting a
	// mirror that has ended.
	MaxMirrorCopyBytes int
	// SpillBytes of log above the safe index make the leader move committed writes from memory to disk.
	SpillBytes int
	// MaxUnreplicatedBytes of log above the safe index make the leader refuse writes.
	MaxUnreplicatedBytes int
	// SpareRate, in cost per second, is divided between the active users.
	SpareRate uint64
	// IndexBuildRows is the most rows that the build of an index logs at once. The default takes the sequencer half a millisecond.
	IndexBuildRows int
	// StalledDiskTimeout is how long one log write may take before the leader resigns.
	StalledDiskTimeout time.Duration
	// ParallelReads makes each gateway confirm the epoch while the leader reads, so a default read takes one round trip
	// instead of two. It is off because each gateway then exchanges packets with every data node. Turn it on where the
	// groups are far apart. See journal/parallel-reads.md.
	ParallelReads bool
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{
		Replication: replication.Options{
			TailBytes: 16 << 20, WindowBytes: 8 << 20, RetainBytes: 4 << 30, MaxRetainBytes: 256 << 30,
			ApplyInterval: 2 * time.Millisecond, MinRelayedRate: 256 << 10,
		},
		Compression:          logentry.CompressionNone,
		BatchInterval:        500 * time.Microsecond,
		MaxBatchBytes:        256 << 10,
		MaxOverlayBytes:      512 << 20,
		ReservableBytes:      1 << 30,
		MaxMirrorCopyBytes:   128 << 20,
		SpillBytes:           64 << 20,
		MaxUnreplicatedBytes: 8 << 30,
		SpareRate:            overload.DefaultSpareRate,
		IndexBuildRows:       2048,
		StalledDiskTimeout:   2 * time.Second,
	}
}
