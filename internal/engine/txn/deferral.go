package txn

import "github.com/gammazero/deque"

// Deferrals keeps each session of one gateway stream in order after one of its reads was deferred. Until
// the gateway has learned of the deferral, the session's later requests are discarded without a response.
// The gateway resends them after the read. The zero value is ready.
type Deferrals struct {
	// sessions holds the session of each deferral after the first acknowledgedCount, oldest first.
	sessions          deque.Deque[uint64]
	acknowledgedCount uint64
	// lastNumbers maps each of those sessions to its last deferral. The stream's first has number 1, and math.MaxUint64
	// blocks a session for the rest of the stream.
	lastNumbers map[uint64]uint64
	// knownCount is the forward.RequestBatch.DeferralCount of the batch that is being sequenced.
	knownCount uint64
	// peakCount is the highest number of entries since there were none, because a map never shrinks.
	peakCount int
}

// deferralBytes approximates an element of sessions with one of lastNumbers.
const deferralBytes = 80

// GetBytes returns the memory that d holds.
func (d *Deferrals) GetBytes() int { return d.peakCount * deferralBytes }

// Acknowledge forgets the deferrals that a batch knew. No earlier batch has an unsequenced request.
func (d *Deferrals) Acknowledge(count uint64) {
	for d.acknowledgedCount < count && d.sessions.Len() > 0 {
		d.acknowledgedCount++
		session := d.sessions.PopFront()
		if d.lastNumbers[session] == d.acknowledgedCount {
			delete(d.lastNumbers, session)
		}
	}
	if len(d.lastNumbers) == 0 && d.peakCount > 0 {
		*d = Deferrals{acknowledgedCount: d.acknowledgedCount, knownCount: d.knownCount}
	}
}

func (d *Deferrals) isBlocked(session uint64) bool { return d.lastNumbers[session] > d.knownCount }

func (d *Deferrals) blockSession(session uint64) {
	d.sessions.PushBack(session)
	d.setLastNumber(session, d.acknowledgedCount+uint64(d.sessions.Len()))
}

func (d *Deferrals) setLastNumber(session, number uint64) {
	if d.lastNumbers == nil {
		d.lastNumbers = map[uint64]uint64{}
	}
	d.lastNumbers[session] = number
	d.peakCount = max(d.peakCount, len(d.lastNumbers), d.sessions.Len())
}
