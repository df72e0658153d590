// Package cpucache asks the processor to load memory that is about to be used. Those cache misses then overlap each other
// and the work before them. A prefetch is no read in the memory model, so another goroutine may be writing that memory. On
// a processor without an implementation, it does nothing.
package cpucache

import "unsafe"

// maxSliceBytes bounds PrefetchSlice. The processor notices a longer sequential read by itself.
const maxSliceBytes = 1024

// Prefetch starts to load *value. value may be nil.
func Prefetch[T any](value *T) { PrefetchPrefix(value, unsafe.Sizeof(*value)) }

// PrefetchPrefix starts to load the first byteCount bytes of *value. value may be nil.
func PrefetchPrefix[T any](value *T, byteCount uintptr) {
	if value != nil {
		prefetchRange(uintptr(unsafe.Pointer(value)), byteCount)
	}
}

// PrefetchSlice starts to load the first elements of values.
func PrefetchSlice[T any](values []T) {
	if len(values) > 0 {
		prefetchRange(uintptr(unsafe.Pointer(&values[0])), min(uintptr(len(values))*unsafe.Sizeof(values[0]), maxSliceBytes))
	}
}

// PrefetchForWrite is Prefetch that also takes *value from the other cores' caches. A store would otherwise wait for that,
// and x86 completes no later store meanwhile.
func PrefetchForWrite[T any](value *T) {
	if value != nil {
		prefetchRangeForWrite(uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value))
	}
}

// PrefetchSliceForWrite is PrefetchForWrite for the first elements of values.
func PrefetchSliceForWrite[T any](values []T) {
	if len(values) > 0 {
		prefetchRangeForWrite(uintptr(unsafe.Pointer(&values[0])), min(uintptr(len(values))*unsafe.Sizeof(values[0]), maxSliceBytes))
	}
}
