package slicepool

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlicesAreZeroAndDisjoint(t *testing.T) {
	var pool Pool[int]
	random := rand.New(rand.NewPCG(1, 2))
	held := make([][]int, 16)
	for range 2000 {
		slot := random.IntN(len(held))
		require.False(t, slices.ContainsFunc(held[slot], func(owner int) bool { return owner != slot+1 }))
		pool.Put(held[slot])

		length := random.IntN(1 << random.IntN(classCount+1))
		elements := pool.Get(length)
		require.Len(t, elements, length)
		require.LessOrEqual(t, cap(elements), max(2*length-1, 0))
		require.False(t, slices.ContainsFunc(elements[:cap(elements)], func(owner int) bool { return owner != 0 }))
		for i := range elements {
			elements[i] = slot + 1
		}
		held[slot] = elements
	}
}
