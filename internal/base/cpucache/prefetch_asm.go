//go:build amd64 || arm64

package cpucache

// prefetchRange covers the 64-byte lines of size bytes at start, and at least one.
func prefetchRange(start, size uintptr)

func prefetchRangeForWrite(start, size uintptr)

// prefetchLines takes a positive count.
//
//go:noescape
func prefetchLines(addresses *uintptr, count int)
