package memory

import "github.com/tervola/quorate/internal/api"

// levelPercents has the use at which each api.MemoryLevel begins. It ends hysteresisPercent below that.
var levelPercents = [...]int64{api.MemoryNormal: 0, api.MemoryLow: 80, api.MemoryExhausted: 87, api.MemoryCritical: 94}

const hysteresisPercent = 3

// Gauge classifies the use of a budget. The zero value has no limit.
type Gauge struct {
	TotalBytes int64
	level      api.MemoryLevel
}

// ObserveUse returns the level at usedBytes.
func (g *Gauge) ObserveUse(usedBytes int64) api.MemoryLevel {
	if g.TotalBytes == 0 {
		return api.MemoryNormal
	}
	usedPercent, level := 100*usedBytes/g.TotalBytes, api.MemoryCritical
	for usedPercent < levelPercents[level] && (level > g.level || usedPercent < levelPercents[level]-hysteresisPercent) {
		level--
	}
	g.level = level
	return level
}
