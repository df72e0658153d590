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
		var page api.ChangesPage
		if reply, err := readChangesReply(resp.NewReader(bytes.NewReader(text), 16), &page); err != nil || reply.Type == resp.TypeError {
			require.Zero(t, page)
		} else if whole, err := resp.NewReader(bytes.NewReader(text), 16).ReadValue(); err == nil && bytes.Count(text, []byte("changes")) < 2 {
			require.Len(t, page.Changes, len(whole.GetField("changes").Elements))
		}
	})
}

func TestPageIsDecodedWholeOrNotAtAll(t *testing.T) {
	expected := api.ChangesPage{Next: newPosition(9)}
	text := []byte("%3\r\n+later\r\n*1\r\n:1\r\n+changes\r\n*3\r\n")
	for index, key := range []string{"first", "second", "third"} {
		position := newPosition(index + 1)
		expected.Changes = append(expected.Changes, api.Change{Position: position, Version: position, Key: []byte(key), Value: []byte(key)})
		text = resp.AppendCommand(text, "position", position.String(), "version", position.String(), "key", key, "value", key)
	}
	text = append(text, "+next\r\n+1:9\r\n"...)
	var page api.ChangesPage
	for length := range text {
		_, err := readChangesReply(resp.NewReader(bytes.NewReader(text[:length]), 16), &page)
		require.Error(t, err, "%q", text[:length])
		require.Zero(t, page)
	}
	_, err := readChangesReply(resp.NewReader(bytes.NewReader(text), 16), &page)
	require.NoError(t, err)
	require.Equal(t, expected, page)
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
