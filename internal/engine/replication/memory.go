package replication

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// Confirm.Memory is in the flags, whose unknown bits every release ignores.
const (
	storeColdFlag                     = 1 << 11
	memoryLevelShift, memoryLevelMask = 12, 3
)

func encodeMemoryFlags(state api.MemoryState) uint64 {
	flags := uint64(state.Level) << memoryLevelShift
	if state.IsStoreCold {
		flags |= storeColdFlag
	}
	return flags
}

func decodeMemoryFlags(flags uint64) api.MemoryState {
	return api.MemoryState{Level: api.MemoryLevel(flags >> memoryLevelShift & memoryLevelMask), IsStoreCold: flags&storeColdFlag != 0}
}

// GetMemoryExhausted returns the reachable nodes at api.MemoryExhausted or above.
func (p *Progress) GetMemoryExhausted(now host.Time) api.NodeSet {
	return p.SelectMemoryLevel(now, api.MemoryExhausted)
}

// SelectMemoryLevel returns the reachable nodes at minLevel or above.
func (p *Progress) SelectMemoryLevel(now host.Time, minLevel api.MemoryLevel) (nodes api.NodeSet) {
	for node := range p.nodes.All() {
		if p.replicas[node].Memory.Level >= minLevel && p.states.IsReachable(now, node) {
			nodes = nodes.With(node)
		}
	}
	return nodes
}
