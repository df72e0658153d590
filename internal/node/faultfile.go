package node

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/host/eventloop"
)

// FaultPollInterval is the time within which a running node follows a change of Options.FaultFile.
const FaultPollInterval = 100 * time.Millisecond

// Faults is the content of Options.FaultFile.
type Faults struct {
	// DiskDelay delays every disk write.
	DiskDelay time.Duration
	Clock     eventloop.ClockFaults
}

// String returns the text of a fault file, such as "40ms wall_offset=1h0m0s hide_pauses".
func (f Faults) String() string {
	text := fmt.Sprintf("%v wall_offset=%v", f.DiskDelay, f.Clock.WallOffset)
	if f.Clock.HidePauses {
		text += " hide_pauses"
	}
	return text
}

// ReadFaults returns the faults in the file at path. A missing file or a malformed field means no fault.
func ReadFaults(path string) (faults Faults) {
	text, _ := os.ReadFile(path)
	for field := range strings.FieldsSeq(string(text)) {
		offset, isOffset := strings.CutPrefix(field, "wall_offset=")
		switch {
		case isOffset:
			faults.Clock.WallOffset, _ = time.ParseDuration(offset)
		case field == "hide_pauses":
			faults.Clock.HidePauses = true
		default:
			faults.DiskDelay, _ = time.ParseDuration(field)
		}
	}
	return faults
}

// followFaultFile applies Options.FaultFile at once, and then each change of it until stop is called.
func (n *node) followFaultFile() (stop func()) {
	if n.options.FaultFile == "" {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var applied Faults
	applyFaults := func() {
		faults := ReadFaults(n.options.FaultFile)
		if faults == applied {
			return
		}
		applied = faults
		n.diskDelay.Store(int64(faults.DiskDelay))
		n.clock.SetFaults(ctx, faults.Clock)
		n.logger.Warn("changed the injected faults", "faults", faults.String())
	}
	applyFaults()
	go func() {
		for sleep.For(ctx, FaultPollInterval/2) {
			applyFaults()
		}
	}()
	return cancel
}

// injectDiskDelay sleeps in steps, so that healing the fault or closing the instance ends a long delay.
func (n *node) injectDiskDelay(start time.Time) {
	for n.diskDelay.Load() > 0 && n.instance.Load() != nil {
		remaining := time.Duration(n.diskDelay.Load()) - time.Since(start)
		if remaining <= 0 {
			return
		}
		time.Sleep(min(remaining, FaultPollInterval))
	}
}
