package txn

import "github.com/gammazero/deque"

// Deferrals keeps each session of one gateway stream in order after one of its reads was deferred. Until
// the gateway has learned of the deferral, the session's later requests are discarded without a response.
// The gateway resends them after the read. The zero value is ready.
type Deferrals struct {
	// sessions holds the session of each unacknowledged deferral, oldest first. isBlocked holds the same.
	sessions          deque.Deque[uint64]
	isBlocked         map[uint64]bool
	acknowledgedCount uint64
}

// Acknowledge precedes the sequencing of a batch, with that batch's forward.RequestBatch.DeferralCount.
func (d *Deferrals) Acknowledge(count uint64) {
	for ; d.acknowledgedCount < count && d.sessions.Len() > 0; d.acknowledgedCount++ {
		delete(d.isBlocked, d.sessions.PopFront())
	}
}

func (d *Deferrals) blockSession(session uint64) {
	if d.isBlocked == nil {
		d.isBlocked = map[uint64]bool{}
	}
	d.isBlocked[session] = true
	d.sessions.PushBack(session)
}
