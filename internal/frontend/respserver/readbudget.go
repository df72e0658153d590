package respserver

import (
	"math"
	"runtime"
	"time"

	"github.com/tervola/quorate/internal/host"
)

// A read of a socket and the write of its replies cost about 25 µs, however many requests they carry and even if those
// are refused. An overloaded node that read each request on arrival would spend most of its CPU time on refusals.
// So while a node sheds, its poller makes a bounded number of reads per second. The other connections wait in the
// kernel, in order of arrival, and their requests then share both system calls. The wait is at most the number of
// connections divided by that rate, and a node with enough cores for its load has none. See journal/overload.md.

const (
	// sheddingReadsPerCore is per second, and gives the sockets about a fifth of each core.
	sheddingReadsPerCore = 8000
	// maxReadDelay raises the rate for many connections, whose clients would otherwise time out and resend.
	maxReadDelay = 500 * time.Millisecond
	// readInterval is the time between two rounds that exhaust the budget. A late round reads more, up to maxReadCredit.
	readInterval, maxReadCredit = 4 * time.Millisecond, 50 * time.Millisecond
	// readRateLifetime is the time between two computations of the rate.
	readRateLifetime = time.Second
)

// readBudget belongs to the goroutine that starts a round of the poller.
type readBudget struct {
	countCores func() int
	// rate is in reads per second.
	rate          float64
	rateExpiresAt host.Time
	// spentUntil is when the reads so far would have ended at rate.
	spentUntil host.Time
}

func countUsableCores() int { return min(runtime.GOMAXPROCS(0), countAllowedCores()) }

// waitForDescriptors returns the descriptors of the next round. A router has no budget: its cores have no other work.
func (p *poller) waitForDescriptors() []int {
	server, budget := p.server, &p.readBudget
	if !server.config.SharesCores || !server.service.IsShedding() {
		return p.set.waitForInput(math.MaxInt)
	}
	now := server.service.ReadClock()
	if now >= budget.rateExpiresAt {
		budget.updateRate(now, server.CountConnections())
	}
	delay, maxReadCount := budget.planRound(now)
	if delay > 0 {
		p.set.sleep(delay)
	}
	descriptors := p.set.waitForInput(maxReadCount)
	budget.chargeReads(len(descriptors))
	return descriptors
}

func (b *readBudget) updateRate(now host.Time, connectionCount int) {
	b.rate = max(float64(sheddingReadsPerCore*b.countCores()), float64(connectionCount)/maxReadDelay.Seconds())
	b.rateExpiresAt = now + readRateLifetime
}

// planRound returns the delay before the next round, and the number of connections that it may read.
func (b *readBudget) planRound(now host.Time) (delay time.Duration, maxReadCount int) {
	b.spentUntil = max(b.spentUntil, now-maxReadCredit)
	credit := max(now-b.spentUntil, 0)
	return max(b.spentUntil-now, 0), int(b.rate * (credit + readInterval).Seconds())
}

func (b *readBudget) chargeReads(count int) {
	b.spentUntil += time.Duration(float64(count) / b.rate * float64(time.Second))
}
