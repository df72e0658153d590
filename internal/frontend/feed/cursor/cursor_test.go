package cursor_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
)

func TestSearchAdvisesAReloadOnlyIfEveryMemberLacksTheCursor(t *testing.T) {
	after := api.Position{Epoch: 1, Index: 5}
	probe := func(ctx context.Context, address string) error {
		switch address {
		case "retains":
			return nil
		case "silent":
			<-ctx.Done()
			return ctx.Err()
		case "rebuilt":
			return cursor.NewTrimmedError(after, api.Position{Epoch: 2, Index: 90})
		default:
			return cursor.NewTrimmedError(after, api.Position{Epoch: 1, Index: 10})
		}
	}
	for _, test := range []struct {
		members, seeds []string
		expected       string
	}{
		{[]string{"rebuilt", "silent", "retains"}, nil, "^retains$"},
		{nil, []string{"rebuilt", "retains"}, "^retains$"},
		{[]string{"rebuilt", "trimmed"}, []string{"silent"}, "^ERR .* starts after 1:10; reload .* precedes the reload"},
		{[]string{"rebuilt", "silent"}, []string{"rebuilt", "alias"}, "^REFUSED .* silent may retain them"},
		{[]string{"silent"}, []string{"translated"}, "^ERR .*reload the tables"},
		{nil, []string{"rebuilt"}, "^REFUSED .*unknown"},
	} {
		synctest.Test(t, func(t *testing.T) {
			search := cursor.Search{After: after, Members: test.members, Seeds: test.seeds, Probe: probe}
			result, failure := search.FindNode(t.Context())
			if failure != nil {
				result = failure.Error()
				assert.False(t, cursor.IsTrimmed(failure), "a router's result starts no search of its client")
			}
			assert.Regexp(t, test.expected, result)
		})
	}
}

func FuzzErrorText(f *testing.F) {
	f.Add("other [reason=cursor_trimmed]", uint64(1), uint64(2))
	f.Fuzz(func(t *testing.T, text string, epoch, index uint64) {
		require.False(t, cursor.IsTrimmed(api.ParseError(api.Errorf(api.CodeErr, "%s", text).FormatReply())))
		position := api.Position{Epoch: epoch, Index: index}
		require.True(t, cursor.IsTrimmed(api.ParseError(cursor.NewTrimmedError(position, position).FormatReply())))
		require.False(t, cursor.IsTrimmed(cursor.NewBehindError(position, position)))
	})
}
