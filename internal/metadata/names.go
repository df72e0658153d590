package metadata

import (
	"fmt"
	"slices"
	"strings"
)

// CheckLetterCase refuses added members whose name or group differs only in letter case from another's. Scopes
// match groups in any letter case, and TLS does so for node names. It is no condition of State, because
// clusters of release 0.1.0 may have such names.
func CheckLetterCase(existing, added []Member) error {
	var nodes, groups []string
	for i, member := range slices.Concat(existing, added) {
		if i >= len(existing) {
			if err := checkSpelling("nodes", nodes, member.Name); err != nil {
				return err
			}
			if err := checkSpelling("groups", groups, member.Group); err != nil && member.Role.HasData() {
				return err
			}
		}
		nodes = append(nodes, member.Name)
		if member.Role.HasData() {
			groups = append(groups, member.Group)
		}
	}
	return nil
}

func checkSpelling(kind string, names []string, name string) error {
	index := slices.IndexFunc(names, func(other string) bool { return strings.EqualFold(other, name) })
	if index < 0 || slices.Contains(names, name) {
		return nil
	}
	return fmt.Errorf("%s %q and %q differ only in letter case; use one spelling, or another name", kind, names[index],
		name)
}
