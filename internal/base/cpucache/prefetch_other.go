//go:build !amd64 && !arm64

package cpucache

func prefetchRange(start, size uintptr) {}

func prefetchRangeForWrite(start, size uintptr) {}

func prefetchLines(addresses *uintptr, count int) {}
