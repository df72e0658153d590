package router

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
)

func FuzzDecodeChanges(f *testing.F) {
	f.Add([]byte("%2\r\n+changes\r\n*1\r\n" +
		"%3\r\n+position\r\n+1:2\r\n+version\r\n+1:2\r\n+value\r\n_\r\n+next\r\n+1:2\r\n"))
	f.Add([]byte("*1\r\n+changes\r\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		reply, _ := resp.NewReader(bytes.NewReader(text), 16).ReadValue() // An error leaves a null.
		page, err := decodeChanges(reply)
		if err == nil {
			require.Len(t, page.Changes, len(reply.GetField("changes").Elements))
		} else {
			require.Zero(t, page)
		}
	})
}

func TestConsumerGetsItsPartOfASharedPage(t *testing.T) {
	getPosition := func(index uint64) api.Position { return api.Position{Epoch: 1, Index: index} }
	shared := api.ChangesPage{Next: getPosition(9)}
	for _, index := range []uint64{3, 5, 5, 7} {
		shared.Changes = append(shared.Changes, api.Change{Position: getPosition(index)})
	}
	for _, test := range []struct {
		after, next       uint64
		limit, first, end int
	}{
		{after: 2, limit: 10, first: 0, end: 4, next: 9},
		{after: 2, limit: 1, first: 0, end: 1, next: 3},
		{after: 2, limit: 2, first: 0, end: 3, next: 5},
		{after: 5, limit: 1, first: 3, end: 4, next: 9},
		{after: 12, limit: 1, next: 12},
	} {
		page := selectChanges(shared, api.ChangesRequest{After: getPosition(test.after), Limit: test.limit})
		require.ElementsMatch(t, shared.Changes[test.first:test.end], page.Changes, "%+v", test)
		require.Equal(t, getPosition(test.next), page.Next, "%+v", test)
	}
}
