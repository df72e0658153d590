package node

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/control/filedisk"
	"github.com/tervola/quorate/internal/storage"
)

const (
	// DefaultScrubBytesPerSecond reads 2 TB in 33 hours.
	DefaultScrubBytesPerSecond = 16 << 20
	scrubBurstBytes            = 256 << 10
	// The pause after a pass is scrubPauseFactor times its duration, within these limits. So a small node finds
	// damage within a minute, and none but a very large one scrubs for more than 5% of the time.
	scrubPauseFactor = 20
	minScrubPause    = 30 * time.Second
	maxScrubPause    = 24 * time.Hour
)

// scrubCounters outlive an instance.
type scrubCounters struct {
	readBytes, passCount, damageCount, failureCount atomic.Uint64
}

// scrubFiles reads every file again and again, so that damage is found while other copies exist. It repairs the
// control files itself, and ends the instance for a repair of the log or the store. The first pass starts at once,
// because nothing has watched the files while the node was down, and with the store, whose loss costs the node's vote.
func (i *instance) scrubFiles(disk *filedisk.Disk) {
	n := i.node
	for pause := time.Duration(0); sleep.For(i.ctx, cmp.Or(n.options.ScrubPause, pause)); {
		start := time.Now()
		err := i.runScrubPass(disk)
		switch {
		case i.ctx.Err() != nil:
			return
		case errors.Is(err, storage.ErrCorrupt):
			n.scrub.damageCount.Add(1)
			n.logger.Error("the scrubber found damage", "error", err)
			i.reportDamage(err)
			return
		case err != nil:
			n.scrub.failureCount.Add(1)
			n.logger.Warn("the scrubber cannot read the files", "error", err)
		default:
			n.scrub.passCount.Add(1)
		}
		pause = max(minScrubPause, min(scrubPauseFactor*time.Since(start), maxScrubPause))
		pause -= rand.N(pause / 4) // Nodes that start together would otherwise always scrub together.
	}
}

// reportDamage ends the instance for a repair, unless an earlier report does.
func (i *instance) reportDamage(err error) {
	select {
	case i.damage <- err:
	default:
	}
}

func (i *instance) runScrubPass(disk *filedisk.Disk) error {
	n := i.node
	repairedCount, err := disk.Scrub()
	if repairedCount > 0 {
		n.scrub.damageCount.Add(uint64(repairedCount))
		n.logger.Error("the scrubber rewrote damaged control files; check the disk", "record_count", repairedCount)
	}
	if err != nil || i.data == nil {
		return err
	}
	bytesPerSecond := cmp.Or(n.options.ScrubBytesPerSecond, DefaultScrubBytesPerSecond)
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), scrubBurstBytes)
	// Waiting once per burst, not once per block, keeps the timers few.
	unchargedBytes := 0
	throttle := func(byteCount int) error {
		n.scrub.readBytes.Add(uint64(byteCount))
		for unchargedBytes += byteCount; unchargedBytes >= scrubBurstBytes; unchargedBytes -= scrubBurstBytes {
			if err := limiter.WaitN(i.ctx, scrubBurstBytes); err != nil {
				return err
			}
		}
		return i.ctx.Err()
	}
	if err := i.data.store.Scrub(throttle); err != nil {
		return err
	}
	return i.data.log.Scrub(throttle)
}

func (w sampleWriter) writeFileHealth(n *node) {
	w.writeCounter("quorate_scrub_read_bytes_total", "Bytes that the scrubber has verified.",
		float64(n.scrub.readBytes.Load()))
	const passesHelp = "Passes of the scrubber over all files that found no damage, or could not read them."
	w.writeCounter("quorate_scrub_passes_total", passesHelp, float64(n.scrub.passCount.Load()), "result", "ok")
	w.writeCounter("quorate_scrub_passes_total", passesHelp, float64(n.scrub.failureCount.Load()), "result", "error")
	w.writeCounter("quorate_scrub_damage_total", "Damaged files that the scrubber has found.",
		float64(n.scrub.damageCount.Load()))
	w.writeGauge("quorate_set_aside_bytes", "Size of the rejected-* directories.", float64(n.setAsideBytes.Load()))
}
