package api

// MemoryLevel says how much of its memory budget a node uses. Each level includes the effects of the lower ones.
type MemoryLevel uint8

const (
	// MemoryNormal has no effect.
	MemoryNormal MemoryLevel = iota
	// MemoryLow causes a warning.
	MemoryLow
	// MemoryExhausted makes a node avoid leading. Writes are refused if it leads, or if a majority is at this level.
	MemoryExhausted
	// MemoryCritical makes a replica stop applying its log.
	MemoryCritical
)

func (l MemoryLevel) String() string {
	return [...]string{"normal", "low", "exhausted", "critical"}[l]
}

// MemoryState is what a data node reports of its memory.
type MemoryState struct {
	Level MemoryLevel
	// IsStoreCold says that the store is still loading its index of rows, without which reads cost several times as much.
	IsStoreCold bool
}

// CanLeadAtFullRate reports whether the state is no reason to prefer another leader.
func (s MemoryState) CanLeadAtFullRate() bool { return s.Level < MemoryExhausted && !s.IsStoreCold }
