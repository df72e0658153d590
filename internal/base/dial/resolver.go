package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

// A process needs one answer of DNS for each host name, at any time (journal/bugs/f307-failover-needs-dns.md):
//
//   - Every dial asks again, so a changed record is followed.
//   - The last answer is kept for the life of the process, and is used while the resolver fails or is slow. That includes
//     "no such host", which name servers also answer during their own outages. An outdated address is harmless where
//     the caller's handshake identifies the other side. Any other caller sets Options.MinAnswerTime.
//   - A lookup outlives the dial that began it. The system's resolver waits 5 s for a lost reply or a dead name server,
//     which exceeds every dial timeout, so a cancelled lookup would never succeed.

// defaultFreshAnswerTimeout is the default of Options.FreshAnswerTimeout.
const defaultFreshAnswerTimeout = 50 * time.Millisecond

// hostRecords maps each host name to its *hostRecord.
var hostRecords sync.Map

// hostRecord holds what the process knows about one host name.
type hostRecord struct {
	host string

	mutex sync.Mutex
	// lastIPs is empty until a lookup has succeeded.
	lastIPs []string
	// answeredIPs arrived at answeredAt. It lacks those of lastIPs that listUnansweredIPs has kept.
	answeredIPs []string
	answeredAt  time.Time
	// running is nil unless a lookup is in progress.
	running *lookup
}

type lookup struct {
	startedAt time.Time
	// ended is closed after err or the record's lastIPs has been set.
	ended chan struct{}
	err   error
}

// findHostRecord returns nil unless address is HOST:PORT with a name as its host.
func findHostRecord(address string) *hostRecord {
	host, _, err := net.SplitHostPort(address)
	if _, ipErr := netip.ParseAddr(host); err != nil || host == "" || ipErr == nil {
		return nil
	}
	record, _ := hostRecords.LoadOrStore(host, &hostRecord{host: host})
	return record.(*hostRecord)
}

// getLastIPs omits the addresses that may have arrived before minAnswerTime.
func (r *hostRecord) getLastIPs(minAnswerTime time.Time) []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case minAnswerTime.IsZero():
		return r.lastIPs
	case r.answeredAt.Before(minAnswerTime):
		return nil
	default:
		return r.answeredIPs
	}
}

// joinLookup returns the lookup in progress, or starts one.
func (r *hostRecord) joinLookup() *lookup {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.running == nil {
		r.running = &lookup{startedAt: time.Now(), ended: make(chan struct{})}
		go r.runLookup(r.running)
	}
	return r.running
}

func (r *hostRecord) runLookup(l *lookup) {
	ips, err := net.DefaultResolver.LookupHost(context.Background(), r.host)
	var keptIPs []string
	if err == nil {
		keptIPs = r.listUnansweredIPs(ips)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.lastIPs, r.answeredIPs, r.answeredAt = slices.Concat(ips, keptIPs), ips, time.Now()
	}
	l.err, r.running = err, nil
	close(l.ended)
}

// listUnansweredIPs returns the last addresses of a family that ips lacks, unless the resolver confirms that it has none.
// A lookup succeeds even if the query of one family has failed.
func (r *hostRecord) listUnansweredIPs(ips []string) (kept []string) {
	for network, isIPv6 := range map[string]bool{"ip4": false, "ip6": true} {
		isOfOtherFamily := func(ip string) bool { return strings.Contains(ip, ":") != isIPv6 }
		last := slices.DeleteFunc(slices.Clone(r.getLastIPs(time.Time{})), isOfOtherFamily)
		if len(last) == 0 || len(slices.DeleteFunc(slices.Clone(ips), isOfOtherFamily)) > 0 {
			continue
		}
		_, err := net.DefaultResolver.LookupIP(context.Background(), network, r.host)
		if failure, isLookupError := errors.AsType[*net.DNSError](err); err == nil || (isLookupError && !failure.IsNotFound) {
			kept = append(kept, last...)
		}
	}
	return kept
}

// resolveIPs returns the answer of a lookup, or the last answer if that lookup fails or exceeds freshAnswerTimeout. In the
// latter case lookupEnded is not nil, and signals that getLastIPs may have changed. It ignores answers before minAnswerTime.
func (r *hostRecord) resolveIPs(
	ctx context.Context, freshAnswerTimeout time.Duration, minAnswerTime time.Time,
) (ips []string, lookupEnded <-chan struct{}, err error) {
	l, lastIPs := r.joinLookup(), r.getLastIPs(minAnswerTime)
	var timeout <-chan time.Time
	if len(lastIPs) > 0 {
		timeout = time.After(freshAnswerTimeout - time.Since(l.startedAt))
	}
	select {
	case <-l.ended:
		if ips = r.getLastIPs(minAnswerTime); len(ips) == 0 {
			return nil, nil, l.err
		}
		return ips, nil, nil
	case <-timeout:
		return lastIPs, l.ended, nil
	case <-ctx.Done():
		return nil, nil, fmt.Errorf("lookup %s: %w", r.host, context.Cause(ctx))
	}
}
