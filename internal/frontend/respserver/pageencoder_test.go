package respserver

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
)

func TestPageSharesItsLargeValuesAndDecodesWhole(t *testing.T) {
	page := api.ChangesPage{Next: api.Position{Epoch: 1, Index: 9}}
	for i, size := range []int{writeSizeBytes, 1, writeSizeBytes - 1, api.MaxValueBytes, api.MaxValueBytes} {
		page.Changes = append(page.Changes, api.Change{Key: []byte("k"), Value: bytes.Repeat([]byte{byte(i)}, size)})
	}
	for _, protocol := range []resp.Protocol{resp.RESP2, resp.RESP3} {
		parts := encodeChanges(protocol, &page)
		require.Len(t, parts, 7)
		require.Same(t, &page.Changes[3].Value[0], &parts[3][0])
		reader := resp.NewReader(bytes.NewReader(bytes.Join(parts, nil)), 512)
		reply, err := reader.ReadValue()
		require.NoError(t, err)
		require.Zero(t, reader.Buffered())
		require.Equal(t, "1:9", reply.GetField("next").GetText())
		for i, change := range page.Changes {
			require.Equal(t, change.Value, reply.GetField("changes").Elements[i].GetField("value").Bytes)
		}
	}
}
