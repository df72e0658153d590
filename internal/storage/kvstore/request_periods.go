package kvstore

import "github.com/gammazero/deque"

// A record is forgotten only when it is older than the retention and the later records fill the budget. So silence
// forgets nothing that the budget can hold, and the budget shortens no retention. See journal/request-age.md.

const (
	// indexBytesPerRequest is what an ID takes in a requestFilter, rounded up.
	indexBytesPerRequest = 5
	// storedBytesPerBudgetByte makes large records count by their size, so that the budget also bounds the disk space
	// and the time to load them.
	storedBytesPerBudgetByte = 8
	// Old periods are joined up to one part in minBudgetPeriodCount of the budget, which bounds their number.
	minBudgetPeriodCount = 1024
)

// expiryPeriod holds the records up to lastIndex, applied in [startMillis, endMillis) on the retention clock.
type expiryPeriod struct {
	startMillis, endMillis int64
	lastIndex              uint64
	chargedBytes           int64
}

// requestPeriods decides which records expire. Only the store's writer uses it.
type requestPeriods struct {
	policy *retentionPolicy
	// old holds the periods that have outlasted the retention, and recent the later ones. Both are in index order.
	old, recent deque.Deque[expiryPeriod]
	// chargedBytes is the sum over both.
	chargedBytes int64
}

func (p *requestPeriods) isEmpty() bool { return p.old.Len()+p.recent.Len() == 0 }

// addBlock counts a block of requestCount records that ends at lastIndex.
func (p *requestPeriods) addBlock(lastIndex uint64, requestCount, storedBytes int, clockMillis int64) {
	if p.recent.Len() == 0 || clockMillis >= p.recent.Back().endMillis {
		p.recent.PushBack(expiryPeriod{startMillis: clockMillis, endMillis: clockMillis + p.policy.expiryPeriodMillis})
	}
	chargedBytes := int64(max(requestCount*indexBytesPerRequest, storedBytes/storedBytesPerBudgetByte))
	last := p.recent.Back()
	last.lastIndex = lastIndex
	last.chargedBytes += chargedBytes
	p.recent.Set(p.recent.Len()-1, last)
	p.chargedBytes += chargedBytes
}

// expire removes the periods that are due at clockMillis. It returns their last index, or 0 if there is none.
func (p *requestPeriods) expire(clockMillis int64) (lastIndex uint64) {
	for p.recent.Len() > 0 && p.recent.Front().endMillis <= clockMillis-p.policy.recordMillis {
		p.addOld(p.recent.PopFront())
	}
	for p.old.Len() > 0 && p.chargedBytes-p.old.Front().chargedBytes >= p.policy.budgetBytes {
		expired := p.old.PopFront()
		p.chargedBytes -= expired.chargedBytes
		lastIndex = expired.lastIndex
	}
	return lastIndex
}

func (p *requestPeriods) addOld(period expiryPeriod) {
	if p.old.Len() > 0 && p.old.Back().chargedBytes+period.chargedBytes <= p.policy.budgetBytes/minBudgetPeriodCount {
		previous := p.old.PopBack()
		period.startMillis = previous.startMillis
		period.chargedBytes += previous.chargedBytes
	}
	p.old.PushBack(period)
}

// getOldestAgeMillis returns 0 if no record is kept.
func (p *requestPeriods) getOldestAgeMillis(clockMillis int64) int64 {
	switch {
	case p.old.Len() > 0:
		return clockMillis - p.old.Front().startMillis
	case p.recent.Len() > 0:
		return clockMillis - p.recent.Front().startMillis
	default:
		return 0
	}
}
