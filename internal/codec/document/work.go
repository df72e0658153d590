package document

import "errors"

var (
	// ErrWorkLimit says that a Work has been used up.
	ErrWorkLimit = errors.New("the work limit is exceeded")
	// ErrMemoryLimit says that the reservation of a Meter could not grow. Unlike ErrWorkLimit it is no result: the caller
	// waits for a larger reservation, and repeats the evaluation.
	ErrMemoryLimit = errors.New("the reserved memory is exceeded")
)

// ScratchFactor bounds the memory of the functions without a Work, for each byte of their texts: a memberTable to
// validate an operand and another to compare it, or the decoded copies of strings and digits.
const ScratchFactor = 5

// Work bounds the time and the memory of an evaluation.
type Work struct {
	// The unit of Spent and Limit is one byte that is parsed or copied, or one element of an array that is shifted.
	Spent, Limit int
	*Meter
}

// Spend returns ErrWorkLimit if amount takes w beyond its limit.
func (w *Work) Spend(amount int) error {
	if w.Spent += amount; w.Spent > w.Limit {
		return ErrWorkLimit
	}
	return nil
}

// Meter keeps allocations within a reservation. A nil Meter has no limit, which suits work whose Limit is small.
type Meter struct {
	// UsedBytes includes a charge that has failed.
	UsedBytes   int
	Reservation interface{ TryGrow(byteCount int) bool }
}

// ChargeBytes precedes the allocation of byteCount bytes, and returns ErrMemoryLimit if that must not happen.
func (m *Meter) ChargeBytes(byteCount int) error {
	if m == nil {
		return nil
	}
	if m.UsedBytes += byteCount; !m.Reservation.TryGrow(m.UsedBytes) {
		return ErrMemoryLimit
	}
	return nil
}

// GetUsedBytes returns 0 for a nil Meter.
func (m *Meter) GetUsedBytes() int {
	if m == nil {
		return 0
	}
	return m.UsedBytes
}

// ResetUsedBytes takes back the charges since GetUsedBytes has returned byteCount. The reservation keeps its size.
func (m *Meter) ResetUsedBytes(byteCount int) {
	if m != nil {
		m.UsedBytes = byteCount
	}
}
