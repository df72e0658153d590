package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

func FuzzDecodeMessage(f *testing.F) {
	bodies := [][]byte{
		nil, encodeSealReport(&metadata.SealReport{Run: 1}), metadata.EncodeJSON(newTestState(f, twoNodes).GetMembership()),
		[]byte(`{"Join":{}}`),
	}
	for kind := range kindLimit {
		for _, body := range bodies {
			f.Add((&message{kind: kind, epoch: 3, stampNodes: metadata.AllNodes, body: body}).encode(&stampTable{
				5: {Run: 1, Counter: 2},
			}))
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var first, second message
		if first.decode(payload) != nil {
			return
		}
		var stamps stampTable
		for _, record := range first.stamps {
			stamps[record.node] = record.stamp
		}
		first.stampNodes = metadata.AllNodes
		require.NoError(t, second.decode(first.encode(&stamps)))
		second.stampNodes = metadata.AllNodes
		require.Equal(t, first.encode(&stamps), second.encode(&stamps))
	})
}

func FuzzReadDisk(f *testing.F) {
	seed := NewMemoryDisk()
	require.NoError(f, Bootstrap(seed, newTestState(f, "a1"), "a1"))
	f.Add(seed.values[RecordRaft], seed.values[RecordStamp])
	f.Fuzz(func(t *testing.T, raftValue, stampValue []byte) {
		info, err := ReadDisk(&MemoryDisk{[RecordCount][]byte{raftValue, stampValue}})
		require.Equal(t, len(stampValue) == 0, info == nil && err == nil)
	})
}
