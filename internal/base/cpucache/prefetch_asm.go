//go:build amd64 || arm64

package cpucache

import "unsafe"

// prefetchRange covers the 64-byte lines of size bytes at start, and at least one.
//
//go:noescape
func prefetchRange(start unsafe.Pointer, size uintptr)
