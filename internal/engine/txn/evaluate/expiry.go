package evaluate

import "slices"

// EvaluateExpiry completes the entry and returns true if the row's TTL has ended by passedMillis. t has one conditional
// delete, and the caller has read its whole row, because the entry gives the deleted value to the feed. It ignores the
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
		t.entry.Writes = slices.Grow(t.entry.Writes, t.CountIndexChanges())
		indexed := indexWrites{writes: t.entry.Writes[len(t.entry.Writes):]}
		indexed.addEdit(environment, &t.keys[0]) // The removal of one row's entries has no conflict.
		t.entry.Writes = append(t.entry.Writes, indexed.writes...)
	}
	return true
}
