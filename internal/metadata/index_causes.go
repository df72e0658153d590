package metadata

import (
	"slices"
	"strings"
)

// The control state is on the witness and in every backup, so it must not name a row. Only the write leader's memory has
// the keys at which a build has failed. See journal/bugs/f958-failed-build-keeps-keys.md.

// The causes of a failed build that the control state holds.
const (
	DuplicateCause = "two rows have the same value; create the index again to see their keys"
	RejectionCause = "the index rejects a row; create the index again to see its key"
	PanicCause     = "internal error, which the leader's log describes"
	// removedCause replaces one of release 0.5.0.
	removedCause = "a row is a duplicate, or the index rejects it; create the index again to see its key"
)

// removeKeysFromCauses takes an unpublished state, which may share its slices with another.
func (s *State) removeKeysFromCauses() {
	s.Tables = slices.Clone(s.Tables)
	for i := range s.Tables {
		failures := slices.Clone(s.Tables[i].FailedIndexes)
		for j := range failures {
			if strings.HasPrefix(failures[j].Cause, `key "`) {
				failures[j].Cause = removedCause
			}
		}
		s.Tables[i].FailedIndexes = failures
	}
}

// HasIndexFailure reports whether the index called name of parent has failed, and has not been dropped or created since.
func (s *State) HasIndexFailure(parent *Table, name string) bool {
	if table := s.FindIndex(parent.ID, name); table != nil {
		return table.Index.Failure != ""
	}
	return slices.ContainsFunc(parent.FailedIndexes, func(failed FailedIndex) bool { return failed.Name == name })
}
