package auth

import (
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/metadata"
)

// Visibility decides which tables a report may name to a user: those that the user may read.
type Visibility struct {
	state    *metadata.State
	userName string
}

// NewVisibility takes an authenticated user's name, or "" for an anonymous client.
func NewVisibility(state *metadata.State, userName string) Visibility {
	return Visibility{state, userName}
}

// HidesTable reports whether the table called name is hidden. For AllTables, it reports whether any table can be.
func (v Visibility) HidesTable(name string) bool {
	return Authorize(v.state, v.userName, Read, name) != nil
}

// MaskState returns a state for writing a report, in which each hidden table is called "#ID", as a dropped one is.
func (v Visibility) MaskState() *metadata.State {
	if !v.HidesTable(AllTables) {
		return v.state
	}
	masked := *v.state
	masked.Tables = slices.Clone(masked.Tables)
	for i := range masked.Tables {
		if table := &masked.Tables[i]; v.HidesTable(table.Name) {
			table.Name = fmt.Sprintf("#%d", table.ID)
		}
	}
	return &masked
}
