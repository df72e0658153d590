package bench

import (
	"context"
	"math/rand/v2"
	"time"
)

// One goroutine sends every request of a process and reads every reply, in rounds. A goroutine for each connection
// costs a wakeup per reply, and the collector must scan its stack. See journal/load-generator.md.

const (
	// minRoundInterval lets one wakeup of an open loop serve several requests and replies at high rates. The delay
	// that it causes is part of every reported latency.
	minRoundInterval = 200 * time.Microsecond
	// maxRoundInterval bounds how late the loop notices the end of the run.
	maxRoundInterval = 20 * time.Millisecond
	// maxRoundEventCount bounds a round's arrivals, and its replies, so that neither waits long for the other.
	maxRoundEventCount = 32
)

// arrivalProcess draws Poisson arrival times. It draws them at the peak rate, and keeps each with the probability that
// gives the scheduled rate.
type arrivalProcess struct {
	settings          *Settings
	random            *rand.Rand
	peakRate, meanGap float64
	// next is at least Settings.Duration after the last arrival.
	next time.Duration
}

func (g *generator) newArrivalProcess() *arrivalProcess {
	p := &arrivalProcess{settings: g.settings, random: newRandom(), peakRate: g.settings.getPeakRate()}
	if g.settings.PipelineDepth > 0 {
		p.next = g.settings.Duration
		return p
	}
	p.meanGap = float64(time.Second) / (p.peakRate * g.loadShare * g.workload.getOperationsPerWrite())
	p.next = -g.settings.Warmup
	p.drawNext()
	return p
}

func (p *arrivalProcess) hasNext() bool { return p.next < p.settings.Duration }

func (p *arrivalProcess) drawNext() {
	for p.hasNext() {
		p.next += time.Duration(p.random.ExpFloat64() * p.meanGap)
		if p.random.Float64()*p.peakRate < p.settings.getRate(p.next) {
			return
		}
	}
}

// runLoop returns when every operation has been started and answered, or ctx has ended.
func (g *generator) runLoop(ctx context.Context) {
	arrivals, decoder := g.newArrivalProcess(), newReplyDecoder()
	g.fillPipelines()
	for ctx.Err() == nil && (arrivals.hasNext() || g.hasOutstanding()) {
		timeout := maxRoundInterval
		if arrivals.hasNext() {
			timeout = min(timeout, arrivals.next-time.Since(g.timeZero))
		}
		ready := g.pollSet.waitForEvents(timeout)
		roundStart := time.Now()
		startedCount := g.dispatchArrivals(arrivals)
		for _, index := range ready {
			g.connections[index].serveSocket(decoder)
		}
		isBehind := max(startedCount, len(ready)) >= maxRoundEventCount
		pause := minRoundInterval - time.Since(roundStart)
		if g.settings.PipelineDepth == 0 && !isBehind && pause > 0 {
			sleepPrecisely(pause)
		}
	}
}

// dispatchArrivals starts the operations that are due, regardless of replies.
func (g *generator) dispatchArrivals(arrivals *arrivalProcess) (startedCount int) {
	for ; startedCount < maxRoundEventCount && arrivals.hasNext(); startedCount++ {
		delay := time.Since(g.timeZero) - arrivals.next
		if delay < 0 {
			break
		}
		g.mutex.Lock()
		if arrivals.next >= 0 {
			g.recorder.measurements.SchedulingDelay.addCount(findBin(delay), 1)
		}
		first, ok := g.startOperation(arrivals.next)
		c := &g.connections[arrivals.random.IntN(len(g.connections))]
		if ok && c.pool != nil {
			c = c.pool.acquireConnection(first)
		}
		g.mutex.Unlock()
		if ok && c != nil {
			c.enqueueRequest(first)
			c.flushRequests()
		}
		arrivals.drawNext()
	}
	return startedCount
}
