package api

import (
	"iter"
	"math/bits"
)

// NodeID is a member's slot, below MaxMembers. It is stable across restarts and incarnations.
type NodeID uint8

// NoNode is the NodeID of no member.
const NoNode NodeID = 255

// TableID identifies a table. IDs start at 1 and are never reused.
type TableID uint32

// NodeSet is a bitmask of NodeIDs.
type NodeSet uint64

// Contains reports whether node is in the set.
func (s NodeSet) Contains(node NodeID) bool { return s&(1<<node) != 0 }

// With returns the set plus node.
func (s NodeSet) With(node NodeID) NodeSet { return s | 1<<node }

// Without returns the set minus node.
func (s NodeSet) Without(node NodeID) NodeSet { return s &^ (1 << node) }

// Count returns the number of nodes in the set.
func (s NodeSet) Count() int { return bits.OnesCount64(uint64(s)) }

// All iterates over the nodes in ascending order.
func (s NodeSet) All() iter.Seq[NodeID] {
	return func(yield func(NodeID) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(NodeID(bits.TrailingZeros64(rest))) {
				return
			}
		}
	}
}

// NodeIndexes holds one log index per NodeID.
type NodeIndexes [MaxMembers]uint64
