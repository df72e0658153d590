package console

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
)

const barInterval, noteInterval = 100 * time.Millisecond, 30 * time.Second

// StepProgress shows the steps of an operation that may take hours: as a bar on a terminal, and otherwise as lines.
type StepProgress struct {
	console *Console
	// stop ends the display of the current step, which then closes stopped. Both are nil between steps.
	stop, stopped chan struct{}
}

// NewStepProgress returns a display without a step.
func (c *Console) NewStepProgress() *StepProgress { return &StepProgress{console: c} }

// byteCounter is safe for concurrent use, and cheap enough for each row.
type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// BeginStep implements backup.ProgressFunc.
func (p *StepProgress) BeginStep(step string, totalBytes int64) io.Writer {
	p.FinishStep()
	p.stop = make(chan struct{})
	p.stopped = make(chan struct{})
	counter := new(byteCounter)
	go func() {
		defer close(p.stopped)
		p.displayStep(step, totalBytes, counter)
	}()
	return counter
}

func (p *StepProgress) displayStep(step string, totalBytes int64, counter *byteCounter) {
	if isTerminal(p.console.Diagnostics) {
		bar := p.console.NewProgressBar(step, totalBytes)
		p.repeatUntilStop(barInterval, func() { _ = bar.Set64(counter.Load()) })
		_ = bar.Finish() // There is no other stream to report a failure on.
		return
	}
	total := ""
	if totalBytes >= 0 {
		total = " of " + humanize.Bytes(uint64(totalBytes))
	}
	p.repeatUntilStop(noteInterval, func() {
		p.console.printNote("%s: %s%s", step, humanize.Bytes(uint64(counter.Load())), total)
	})
}

func (p *StepProgress) repeatUntilStop(interval time.Duration, update func()) {
	for ticks := time.Tick(interval); ; update() {
		select {
		case <-p.stop:
			return
		case <-ticks:
		}
	}
}

// FinishStep clears the display of the current step, if there is one.
func (p *StepProgress) FinishStep() {
	if p.stop != nil {
		close(p.stop)
		<-p.stopped
		p.stop = nil
		p.stopped = nil
	}
}
