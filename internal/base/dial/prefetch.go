package dial

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
)

// The pause between the lookups of a name that has never resolved doubles from the minimum to the maximum.
const minPrefetchPause, maxPrefetchPause = 250 * time.Millisecond, 30 * time.Second

// Prefetcher resolves the addresses that its owner may have to dial later, when DNS may be down. It is safe for
// concurrent use, and the zero value is ready.
type Prefetcher struct {
	mutex     sync.Mutex
	addresses []string
	cancel    context.CancelFunc
}

// SetAddresses looks up each host name in the background until it has resolved once, ctx ends, or a later call omits it.
// Every call must pass the same ctx.
func (p *Prefetcher) SetAddresses(ctx context.Context, addresses []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slices.Equal(addresses, p.addresses) {
		return
	}
	if p.cancel != nil {
		p.cancel()
	}
	p.addresses = slices.Clone(addresses)
	ctx, p.cancel = context.WithCancel(ctx)
	for _, address := range addresses {
		if record := findHostRecord(address); record != nil {
			go record.repeatUntilResolved(ctx)
		}
	}
}

func (r *hostRecord) repeatUntilResolved(ctx context.Context) {
	for pause := minPrefetchPause; r.awaitFirstAnswer(ctx, time.Time{}) != nil && sleep.For(ctx, pause); {
		pause = min(2*pause, maxPrefetchPause)
	}
}

// awaitFirstAnswer runs one lookup, unless the name has resolved since minAnswerTime.
func (r *hostRecord) awaitFirstAnswer(ctx context.Context, minAnswerTime time.Time) (err error) {
	if len(r.getLastIPs(minAnswerTime)) == 0 {
		_, _, err = r.resolveIPs(ctx, defaultFreshAnswerTimeout, minAnswerTime)
	}
	return err
}

// AwaitAnyAddress returns nil once Open can dial one of addresses without waiting for DNS. It fails if one lookup of each
// has failed, or ctx ends. minAnswerTime is Options.MinAnswerTime.
func AwaitAnyAddress(ctx context.Context, addresses []string, minAnswerTime time.Time) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		record := findHostRecord(address)
		if record == nil {
			return nil
		}
		go func() { results <- record.awaitFirstAnswer(ctx, minAnswerTime) }()
	}
	for range addresses {
		lookupErr := <-results
		if lookupErr == nil {
			return nil
		}
		err = errors.Join(err, lookupErr)
	}
	return err
}
