package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/node/memory"
)

// memoryPollInterval is short against the time in which a full link fills the distance between two levels.
const memoryPollInterval = 50 * time.Millisecond

// watchMemory tells the engine how much of the memory budget is in use, and whether the store is cold.
func (i *instance) watchMemory() {
	d, gauge := i.data, memory.Gauge{TotalBytes: i.node.options.Memory.TotalBytes}
	if d != nil && gauge.TotalBytes > 0 && gauge.TotalBytes < memory.MinBytes {
		i.node.logger.Warn("the node has less memory than it needs, and the kernel may kill it under load",
			"budget_bytes", gauge.TotalBytes, "minimum_bytes", memory.MinBytes)
	}
	var reported api.MemoryState
	for isDue := d != nil; isDue; isDue = sleep.For(i.ctx, memoryPollInterval) {
		usedBytes, index := i.node.options.Memory.MeasureUsedBytes(), d.store.GetIndexState()
		state := api.MemoryState{Level: gauge.ObserveUse(usedBytes), IsStoreCold: index.IsCold}
		if index.IsFull {
			state.Level = max(state.Level, api.MemoryLow)
		}
		if state == reported {
			continue
		}
		d.memoryLevel.Store(uint32(state.Level))
		d.frontend.Service.SetMemoryExhausted(state.Level >= api.MemoryExhausted)
		d.engineLoop.Post(func() { d.engine.SetMemoryState(state) })
		if state.Level != reported.Level {
			severity := slog.LevelWarn
			if state.Level == api.MemoryNormal {
				severity = slog.LevelInfo
			}
			i.node.logger.Log(context.Background(), severity, "the memory level changed", "memory_level", state.Level.String(),
				"used_bytes", usedBytes, "budget_bytes", gauge.TotalBytes, "record_index_full", index.IsFull)
		}
		reported = state
	}
}

func (w sampleWriter) writeMemory(d *dataPlane) {
	w.writeGauge("quorate_memory_budget_bytes", "The node's memory budget.", float64(d.instance.node.options.Memory.TotalBytes))
	w.writeGauge("quorate_memory_used_bytes", "Memory that the kernel cannot reclaim, also if it is swapped.",
		float64(d.instance.node.options.Memory.MeasureUsedBytes()))
	w.writeGauge("quorate_memory_level", "0 is normal, 1 low, 2 exhausted and 3 critical.", float64(d.memoryLevel.Load()))
}
