package kvstore

// A range learns that a row exceeds its byte limit only by reading it, and then holds up to three rows: a block of the
// value log, and two copies in its page. With rows of 1 MiB, the node's read workers together would take half of the
// smallest memory budget. So only Options.MaxLargeRangeCount ranges at a time pass a row above largeRowBytes.
const largeRowBytes = 128 << 10

// largeRowPermit is one range's claim on Store.largeRanges. Its holder waits for no other range, so none can deadlock.
type largeRowPermit struct {
	// semaphore has an element for each held permit. It is nil if there is no limit.
	semaphore chan struct{}
	isHeld    bool
}

func newLargeRangeSemaphore(maxCount int) chan struct{} {
	if maxCount <= 0 {
		return nil
	}
	return make(chan struct{}, maxCount)
}

// acquireFor blocks until the range may load a row of rowBytes. p may be nil.
func (p *largeRowPermit) acquireFor(rowBytes int) {
	if rowBytes > largeRowBytes && p != nil && p.semaphore != nil && !p.isHeld {
		p.semaphore <- struct{}{}
		p.isHeld = true
	}
}

func (p *largeRowPermit) release() {
	if p.isHeld {
		<-p.semaphore
	}
}
