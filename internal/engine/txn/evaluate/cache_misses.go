package evaluate

import (
	"unsafe"

	"github.com/tervola/quorate/internal/base/cpucache"
)

// PrefetchEdit starts to load the edit of k, if it has one.
func (k *Key) PrefetchEdit() { cpucache.Prefetch(k.edit) }

// PrefetchEditResults follows PrefetchEdit, and starts to load what Evaluate and the logging of its writes read through it.
func (k *Key) PrefetchEditResults() {
	if result := k.edit; result != nil {
		cpucache.PrefetchSlice(result.changes)
		cpucache.PrefetchSlice(result.changeMemory)
		cpucache.PrefetchSlice(result.owners)
		cpucache.Prefetch(unsafe.SliceData(result.output))
	}
}
