package metadata

import (
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// Extent says how far a node's data files reach. The disk stamp records one, so that a missing file is noticed.
type Extent struct {
	// Last is the last position that the log or the store holds.
	Last api.Position
	// Orphans holds the last position of each orphan log.
	Orphans []api.Position `json:",omitempty"`
	// EpochEnds holds the log's last position in each epoch. It stands in for an orphan log that a stamp has
	// announced, and that a crash kept from being written.
	EpochEnds []api.Position `json:"-"`
}

// MissingOrphanLogError says that the data files lack an orphan log that reaches End.
type MissingOrphanLogError struct{ End api.Position }

func (e *MissingOrphanLogError) Error() string {
	return fmt.Sprintf("the disk stamp records an orphan log that ends at %v, but it is missing or shorter", e.End)
}

// CheckCovers returns an error unless e reaches as far as expected.
func (e Extent) CheckCovers(expected Extent) error {
	if e.Last.Index < expected.Last.Index || e.Last.Epoch < expected.Last.Epoch {
		return fmt.Errorf("the log ends at %v, but the disk stamp records %v", e.Last, expected.Last)
	}
	heldEnds := slices.Concat(e.Orphans, e.EpochEnds)
	for _, end := range expected.Orphans {
		reachesEnd := func(held api.Position) bool { return held.Epoch == end.Epoch && !held.Less(end) }
		if !slices.ContainsFunc(heldEnds, reachesEnd) {
			return &MissingOrphanLogError{End: end}
		}
	}
	return nil
}

// FindEnd returns the last position of the log, the store and the orphan logs.
func (e Extent) FindEnd() api.Position {
	end := e.Last
	for _, orphan := range e.Orphans {
		if end.Less(orphan) {
			end = orphan
		}
	}
	return end
}

// OrphanEnds holds the last position of each orphan log. It is immutable, so that equal pointers mean equal values.
type OrphanEnds []api.Position

func (o *OrphanEnds) List() []api.Position {
	if o == nil {
		return nil
	}
	return *o
}
