package evaluate

import "github.com/tervola/quorate/internal/api"

// PlanExpiry makes t, which has one conditional delete, the expiry of that row. An expiry reads the whole row, because
// its entry gives the deleted value to the feed.
func (t *Transaction) PlanExpiry() { t.keys[0].readPart, t.keys[0].isExpiring = api.RowValue, true }

// EvaluateExpiry completes the entry and returns true if the row's TTL has ended by passedMillis. It ignores the
// condition of the delete, since the row's version does not matter: an ADD keeps the TTL, and a PUT replaces it.
func (t *Transaction) EvaluateExpiry(environment *Environment, passedMillis int64) (isExpired bool) {
	current := t.readRow(environment, 0)
	if current.ExpiresAt == 0 || current.ExpiresAt > passedMillis {
		return false
	}
	write := t.getWrite(0)
	write.Value = current.Data
	write.ExpiresAt = current.ExpiresAt
	if t.keys[0].edit != nil {
		var indexed indexWrites
		indexed.addEdit(environment, &t.keys[0]) // The removal of one row's entries has no conflict.
		t.entry.Writes = append(t.entry.Writes, indexed.writes...)
	}
	return true
}

// GetSpeculativeWork returns the work limit of the edits that precede sequencing. An expiry cannot return to a worker.
func (t *Transaction) GetSpeculativeWork() int {
	if t.keys[0].isExpiring {
		return MaxWork
	}
	return MaxSmallWork
}
