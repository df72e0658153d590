package bench

import (
	"math/rand/v2"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// The booking workload. The shares are fractions of writes; the remainder is cancellations.
const (
	bookShare     = 0.25
	amendShare    = 0.20
	trackShare    = 0.50
	readsPerWrite = 0.1
	// The popularity ranking of the sailings rotates by hotSetStride every hotSetPeriod.
	hotSetPeriod = 2 * time.Second
	hotSetStride = 97
	// bookingHistoryLength is the number of its own bookings that a generator remembers.
	bookingHistoryLength = 1 << 18
	// maxSelectionAttempts bounds the search for an active booking.
	maxSelectionAttempts = 32
)

// booking is what a generator knows about a booking that it created. No other generator writes it.
type booking struct {
	// version is the newest acknowledged version; it is zero until the insert is acknowledged.
	version api.Position
	reservation
	// updateCount is the number of amendments and cancellations sent.
	updateCount int32
	cancelSent  bool
	// hasCancelConflict says that the last cancellation failed its condition, so the row still exists.
	hasCancelConflict bool
}

// workload draws the operations of one generator. It is not safe for concurrent use.
//
// Preloaded bookings have the key IDs [0, KeyCount). All generators read and amend them, and none
// cancels them. A generator's own bookings have consecutive key IDs from a random firstKeyID.
type workload struct {
	settings       *Settings
	random         *rand.Rand
	keys, sailings zipf
	firstKeyID     uint64
	bookingCount   uint64
	// bookings is a ring, indexed by a key ID's offset from firstKeyID.
	bookings []booking
}

func newWorkload(settings *Settings, random *rand.Rand) *workload {
	return &workload{
		settings:   settings,
		random:     random,
		keys:       newZipf(settings.KeyCount),
		sailings:   newZipf(settings.SailingCount),
		firstKeyID: 1<<63 | random.Uint64()>>2,
		bookings:   make([]booking, bookingHistoryLength),
	}
}

// newRandom returns a generator with a fresh seed, so that no two runs share keys or request IDs.
func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// getOperationsPerWrite returns the mean number of results of drawRequest for each write among them.
func (w *workload) getOperationsPerWrite() float64 {
	switch w.settings.Workload {
	case WorkloadBooking:
		return 1 + readsPerWrite
	case WorkloadDocuments:
		return 1 + readsPerWrite + queriesPerWrite
	default:
		return 1
	}
}

// drawRequest returns the first request of a new operation.
func (w *workload) drawRequest(intendedTime time.Duration) request {
	r := request{
		kind: kindPut, intendedTime: intendedTime, document: document{seed: w.random.Uint64(), size: meanValueSize},
	}
	useHotKey := w.random.Float64() < w.settings.HotKeyShare
	if w.settings.Workload == WorkloadPut {
		if !useHotKey && !w.selectColdKey(&r) {
			r.keyID = uint64(w.keys.findRank(w.random.Float64()))
		}
		return r
	}
	r.document.size = drawValueSize(w.random)
	hasDocuments := w.settings.Workload == WorkloadDocuments
	switch choice := w.random.Float64() * w.getOperationsPerWrite(); {
	case choice >= 1+readsPerWrite && hasDocuments:
		w.selectBooking(&r, kindQuery)
		r.document.indexedFields = w.settings.getIndexedFields(r.keyID)
	case choice >= 1:
		w.selectBooking(&r, kindGet)
	case useHotKey && hasDocuments:
		w.drawPatch(&r)
	case useHotKey:
		w.createBooking(&r, 0)
	case choice < bookShare:
		w.createBooking(&r, w.drawSailing(intendedTime))
	case choice < bookShare+amendShare:
		w.selectBooking(&r, kindAmendRead)
		if hasDocuments {
			w.drawPatch(&r)
		}
	case choice < bookShare+amendShare+trackShare:
		w.selectBooking(&r, kindTrack)
		if w.settings.SteadyRows {
			r.keyID %= uint64(w.settings.KeyCount)
		}
	default:
		w.cancelBooking(&r)
	}
	return r
}

func (w *workload) drawSailing(elapsed time.Duration) int32 {
	rotation := int((elapsed+w.settings.Warmup)/hotSetPeriod) * hotSetStride
	return int32((w.sailings.findRank(w.random.Float64()) + rotation) % w.settings.SailingCount)
}

// selectColdKey reports whether it has pointed r at a uniformly drawn key of the data set.
func (w *workload) selectColdKey(r *request) bool {
	if w.settings.ColdKeyShare == 0 || w.random.Float64() >= w.settings.ColdKeyShare {
		return false
	}
	r.keyID = w.random.Uint64N(uint64(w.settings.KeyCount))
	return true
}

// cancelOldestBooking reports whether it has made r cancel the booking that a new one would evict from the history.
func (w *workload) cancelOldestBooking(r *request) bool {
	oldest := w.findBooking(w.firstKeyID + w.bookingCount - bookingHistoryLength)
	if oldest != nil && oldest.hasCancelConflict {
		oldest.cancelSent = false
		oldest.hasCancelConflict = false
	}
	return w.cancelOwnBooking(r, bookingHistoryLength-1)
}

// cancelOwnBooking is selectOwnBooking for a cancellation.
func (w *workload) cancelOwnBooking(r *request, age uint64) bool {
	selected := w.selectOwnBooking(r, age)
	if selected == nil {
		return false
	}
	r.kind = kindCancel
	selected.cancelSent = true
	selected.updateCount++
	return true
}

func (w *workload) createBooking(r *request, sailing int32) {
	if w.settings.SteadyRows && w.cancelOldestBooking(r) {
		return
	}
	r.kind = kindBook
	r.keyID = w.firstKeyID + w.bookingCount
	r.document.reservation = reservation{sailing, 1 + w.random.Int32N(maxQuantity)}
	r.document.indexedFields = w.settings.getIndexedFields(r.keyID)
	w.bookingCount++
	*w.findBooking(r.keyID) = booking{reservation: r.document.reservation}
}

// selectBooking points r at an active booking, by a Zipf distribution over age unless the key is cold.
func (w *workload) selectBooking(r *request, kind requestKind) {
	r.kind = kind
	if w.selectColdKey(r) {
		return
	}
	ownCount := min(w.bookingCount, bookingHistoryLength)
	for range maxSelectionAttempts {
		age := uint64(w.keys.findRank(w.random.Float64()))
		if age >= ownCount {
			r.keyID = uint64(w.settings.KeyCount) - 1 - (age - ownCount)
			return
		}
		if w.selectOwnBooking(r, age) != nil {
			return
		}
	}
	r.keyID = w.random.Uint64N(uint64(w.settings.KeyCount))
}

// cancelBooking cancels one of the generator's own bookings, whose version it knows without a read.
// While none is active, it books instead.
func (w *workload) cancelBooking(r *request) {
	for range maxSelectionAttempts {
		if w.cancelOwnBooking(r, uint64(w.keys.findRank(w.random.Float64()))) {
			return
		}
	}
	w.createBooking(r, w.drawSailing(r.intendedTime))
}

// selectOwnBooking points r at the booking that precedes the newest by age, and returns it. It returns
// nil unless that booking is active: acknowledged and not cancelled.
func (w *workload) selectOwnBooking(r *request, age uint64) *booking {
	keyID := w.firstKeyID + w.bookingCount - 1 - age
	selected := w.findBooking(keyID)
	if selected == nil || selected.cancelSent || selected.version == (api.Position{}) {
		return nil
	}
	r.document.reservation = selected.reservation
	r.version = selected.version
	r.keyID = keyID
	return selected
}

// findBooking returns nil for a booking that is preloaded or has left the history.
func (w *workload) findBooking(keyID uint64) *booking {
	offset := keyID - w.firstKeyID
	if offset >= w.bookingCount || w.bookingCount-offset > bookingHistoryLength {
		return nil
	}
	return &w.bookings[offset%bookingHistoryLength]
}
