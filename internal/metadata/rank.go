package metadata

import (
	"cmp"
	"slices"
)

// LeaderRank is how well a node would lead. The zero value is the best.
type LeaderRank struct {
	Unmet              UnmetFloors `json:",omitzero"`
	IsOutsidePreferred bool        `json:",omitempty"`
	// IsOutsideOrigin says that the node is not in the last leader's group, so ORIGIN_GROUP would change its meaning.
	IsOutsideOrigin bool `json:",omitempty"`
}

// Compare is negative if r is better.
func (r LeaderRank) Compare(other LeaderRank) int {
	return cmp.Or(
		slices.Compare(r.Unmet[:], other.Unmet[:]),
		compareFlags(r.IsOutsidePreferred, other.IsOutsidePreferred),
		compareFlags(r.IsOutsideOrigin, other.IsOutsideOrigin),
	)
}
