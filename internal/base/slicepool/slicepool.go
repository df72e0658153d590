// Package slicepool reuses the arrays of short-lived slices, which would otherwise set the rate of garbage collections.
package slicepool

import (
	"math/bits"
	"sync"
	"unsafe"
)

// classCount limits a pooled array to 65,536 elements.
const classCount = 17

// Pool is safe for concurrent use. The zero value is ready.
type Pool[Element any] struct {
	// classes[i] holds pointers to the first elements of zeroed arrays of 1<<i elements. Unlike a slice, a pointer
	// becomes an interface without an allocation.
	classes [classCount]sync.Pool
}

func getClass(length int) int { return bits.Len(uint(max(length, 1) - 1)) }

// Get returns length zero elements, with less than twice that capacity.
func (p *Pool[Element]) Get(length int) []Element {
	class := getClass(length)
	if length == 0 || class >= classCount {
		return make([]Element, length)
	}
	if first, isReused := p.classes[class].Get().(*Element); isReused {
		return unsafe.Slice(first, 1<<class)[:length]
	}
	return make([]Element, length, 1<<class)
}

// Put zeroes and keeps the array of elements. Nothing else may refer to that array, and it must be zero beyond
// len(elements).
func (p *Pool[Element]) Put(elements []Element) {
	if class := getClass(cap(elements)); class < classCount && cap(elements) == 1<<class {
		clear(elements)
		p.classes[class].Put(unsafe.SliceData(elements))
	}
}
