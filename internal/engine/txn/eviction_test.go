package txn

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestWritesKeptForASlowReadAreEvictedInSteps(t *testing.T) {
	f := newFixture(t)
	f.sequencer.overlayBytes.Limit = 512 << 20
	slow := f.prefetch(api.Request{Kind: api.KindGet, Table: []byte("t"), Key: []byte("k")})
	for i := range 2*maxEvictionCount + 1 {
		f.write(newOperation(api.OpPut, strconv.Itoa(i), "v"))
	}
	f.applyAll()
	f.sequence(slow)
	for _, expected := range []int{maxEvictionCount + 1, 1, 0} {
		f.evictApplied()
		require.Equal(t, expected, f.sequencer.overlay.writes.Len())
	}
}
