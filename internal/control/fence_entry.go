package control

import (
	"slices"

	"github.com/tervola/quorate/internal/entry"
)

// HasGrantFor reports whether one of the fence's grants is for one of write's steps and lists all its tables.
// A transaction that writes nothing never uses a table grant.
func (f *Fence) HasGrantFor(write *entry.Entry) bool {
	return len(write.Writes) > 0 && slices.ContainsFunc(f.Grants, func(grant Grant) bool {
		isUnlisted := func(keyWrite entry.Write) bool { return !slices.Contains(grant.Tables, keyWrite.Table) }
		isForStep := slices.Contains(write.WeakRules, grant.Rule.Fingerprint())
		return isForStep && !slices.ContainsFunc(write.Writes, isUnlisted)
	})
}
