package txn

import "time"

// A mass expiry shares the sequencer, the log and every store with the clients. So while clients write, a scan deletes
// one row for each that they have given a TTL since the previous scan, which keeps up with any write rate, and
// minExpiryScanLimit more, in a quarter of the time. See journal/long-operations.md.

const (
	minExpiryScanLimit = 250
	expiryScanLimit    = 2000
	// expiryPauseFactor multiplies the duration of a scan.
	expiryPauseFactor = 3
)

// expiryPace describes the clients' writes between the previous scan and one scan.
type expiryPace struct {
	isLogIdle     bool
	ttlWriteCount int
}

func (p expiryPace) getScanLimit() int {
	if p.isLogIdle {
		return expiryScanLimit
	}
	return min(minExpiryScanLimit+p.ttlWriteCount, expiryScanLimit)
}

// getPause returns the time from a scan that reached a limit, with deleteCount rows in scanDuration, to the next.
func (p expiryPace) getPause(deleteCount int, scanDuration time.Duration) time.Duration {
	if p.isLogIdle || p.ttlWriteCount >= deleteCount {
		return expiryRescanInterval
	}
	return min(max(expiryPauseFactor*scanDuration, expiryRescanInterval), expiryScanInterval)
}
