package cpucache

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

type outerObject struct {
	inner struct {
		cipher any
		buffer []byte
	}
	absent *int
	count  int
}

type middleObject struct{ key *[100]byte }

func TestFootprintFollowsUnexportedFields(t *testing.T) {
	key, root := new([100]byte), new(outerObject)
	root.inner.cipher, root.inner.buffer = &middleObject{key}, make([]byte, 0, 1<<20)
	var f Footprint
	require.True(t, f.AddObject(root, "inner", "cipher", "key"))
	require.True(t, f.AddObject(root, "inner", "buffer"))
	expectedStarts := []uintptr{uintptr(unsafe.Pointer(key)), uintptr(unsafe.Pointer(unsafe.SliceData(root.inner.buffer)))}
	require.Equal(t, expectedStarts, f.starts[:f.count])
	require.Equal(t, []uint16{100, maxSliceBytes}, f.byteCounts[:f.count])
	f.Prefetch()
}

func TestFootprintRejectsWhatIsNoObject(t *testing.T) {
	var f Footprint
	for _, fieldNames := range [][]string{
		{"renamed"}, {"renamed", "key"}, {"absent"}, {"absent", "key"}, {"count"}, {"count", "key"}, {"inner", "cipher", "key"},
	} {
		require.False(t, f.AddObject(&outerObject{absent: nil, count: 1}, fieldNames...), fieldNames)
	}
	require.False(t, f.AddObject(nil))
	for range maxRangeCount {
		require.True(t, f.AddObject(new(outerObject)))
	}
	require.False(t, f.AddObject(new(outerObject)))
}
