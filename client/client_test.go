package client_test

import (
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

func connectToFrontend(t *testing.T, respond func(*api.Request) api.Response) *client.Client {
	return newClient(t, client.Options{
		Addresses: []string{respservertest.Start(t, respservertest.Config{Respond: respond}).Address},
	})
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	database := connectToFrontend(t, respservertest.EchoKey)
	var callers sync.WaitGroup
	for caller := range 300 {
		callers.Go(func() {
			for call := range 10 {
				key := fmt.Sprint(caller, "\r\n\xff", call)
				item, err := database.Get(t.Context(), "t", key, client.ReadOptions{})
				assert.NoError(t, err)
				assert.Equal(t, key, string(item.Value))
				_, err = database.Commit(t.Context(), client.WriteOptions{Scope: fmt.Sprint("scope", caller)},
					client.Delete("t", key))
				assert.NoError(t, err)
			}
		})
	}
	callers.Wait()
}

func TestTransactionReachesTheLeaderUnchanged(t *testing.T) {
	version, received := client.Position{Epoch: 2, Index: 9}, make(chan string, 1)
	database := connectToFrontend(t, func(request *api.Request) api.Response {
		if request.Kind == api.KindPosition {
			return api.Response{Version: version}
		}
		text := fmt.Sprintf("%s %t", request.Scope, request.ID == api.HashRequestID([]byte("r1")))
		for _, o := range request.Operations {
			text += fmt.Sprintf("|%d %s %s=%s condition=%d %v ttl=%d", o.Kind, o.Table, o.Key, o.Value, o.Condition, o.Version,
				o.TTLSeconds)
			if o.Kind == api.OpAdd {
				text += fmt.Sprintf(" %d [%d,%d]", o.Delta, o.Min, o.Max)
			}
		}
		received <- text
		return respservertest.EchoKey(request)
	})
	_, err := database.Commit(t.Context(), client.WriteOptions{Scope: "ANY 2 CLUSTER", RequestID: "r1"},
		client.Put("a", "ID", nil).IfAbsent().WithTTL(1500*time.Millisecond), client.Delete("b", "k").IfVersion(version),
		client.Add("c", "k", -1).WithMin(0).WithMax(5), client.Check("d", "k").IfVersion(version))
	require.NoError(t, err)
	assert.Equal(t, "ANY 2 CLUSTER true|0 a ID= condition=1 0:0 ttl=2|1 b k= condition=2 2:9 ttl=0|2 c k= condition=0 0:0 ttl=0 -1 [0,5]|3 d k= condition=2 2:9 ttl=0", <-received)
}

func TestGetDistinguishesEmptyAbsentAndInDoubt(t *testing.T) {
	database := connectToFrontend(t, func(request *api.Request) api.Response {
		return api.Response{Found: string(request.Key) == "empty", InDoubt: string(request.Key) == "fenced"}
	})
	for key, expected := range map[string][2]bool{
		"empty": {true, false}, "absent": {false, false}, "fenced": {false, true},
	} {
		item, err := database.Get(t.Context(), "t", key, client.ReadOptions{})
		require.NoError(t, err)
		assert.Equal(t, expected, [2]bool{item.Found, item.InDoubt}, key)
	}
}

func TestInvalidWritesNameTheCause(t *testing.T) {
	database := connectToFrontend(t, respservertest.EchoKey)
	put, add, version := client.Put("t", "k", nil), client.Add("t", "k", 1), client.Position{Epoch: 1, Index: 2}
	_, err := database.Commit(t.Context(), client.WriteOptions{})
	require.ErrorIs(t, err, client.ErrInvalid)
	for _, test := range []struct {
		operation client.Operation
		expected  string
	}{
		{client.Operation{}, "the zero Operation"},
		{client.Put("t", "", nil), "key is empty"},
		{client.Put("t", "k", make([]byte, api.MaxValueBytes+1)), "value is too large"},
		{client.Put("t", "k", make([]byte, 10<<20)), "command is too large"},
		{put.IfVersion(client.Position{}), "use IfAbsent"},
		{put.IfVersion(version).IfVersion(version), "IFVERSION is repeated"},
		{put.If("/a", client.Equal, make(chan int)), "is not JSON"},
		{put.If("a", client.Equal, 1), "does not start with"},
		{put.If("/a", "=", 1), "invalid comparison"},
		{add.If("/a", client.Equal, 1), "ADD does not allow IF"},
		{client.Patch("t", "k", []byte("1")), "the patch is a number"},
		{client.Patch("t", "k", []byte("{}")).IfAbsent(), "PATCH does not allow IFABSENT"},
		{put.IfAbsent().IfExists(), "mutually exclusive"},
		{put.IfVersion(version).IfAbsent(), "mutually exclusive"},
		{put.WithTTL(0), "invalid TTL"},
		{put.WithTTL(-time.Nanosecond), "invalid TTL"},
		{put.WithTTL(math.MaxInt64), "invalid TTL"},
		{put.WithTTL(time.Second).WithTTL(time.Hour), "TTL is repeated"},
		{put.WithMin(0), `"MIN"`},
		{add.WithTTL(time.Second), `"TTL"`},
		{add.IfVersion(version), "ADD does not allow IFVERSION"},
		{add.WithMin(0).WithMin(-1), "MIN is repeated"},
		{add.WithMin(1).WithMax(0), "MIN 1 exceeds MAX 0"},
		{client.Delete("t", "k").IfAbsent(), "DELETE does not allow IFABSENT"},
		{client.Check("t", "k"), "CHECK needs"},
	} {
		_, err := database.Commit(t.Context(), client.WriteOptions{}, test.operation)
		require.ErrorIs(t, err, client.ErrInvalid, test.expected)
		assert.ErrorContains(t, err, test.expected)
	}
}

func TestInvalidQueriesAndArgumentsNameTheCause(t *testing.T) {
	database, ctx := connectToFrontend(t, respservertest.EchoKey), t.Context()
	getError := func(_ any, err error) error { return err }
	bothOptions := client.ReadOptions{MaxStaleness: time.Second, After: client.Position{Epoch: 1, Index: 2}}
	for expected, err := range map[string]error{
		"invalid STALE":      getError(database.Get(ctx, "t", "k", client.ReadOptions{MaxStaleness: -time.Microsecond})),
		"mutually exclusive": getError(database.Get(ctx, "t", "k", bothOptions)),
		"invalid LIMIT":      getError(database.GetRange(ctx, client.RangeQuery{Table: "t", Limit: -1})),
		"invalid BLOCK":      getError(database.GetChanges(ctx, client.ChangesQuery{Block: math.MaxInt64})),
		"request ID":         getError(database.Cancel(ctx, "")),
		"invalid UTF-8":      getError(database.CreateUser(ctx, client.User{Name: "app", Password: "p\xe4ss"})),
	} {
		require.ErrorIs(t, err, client.ErrInvalid, expected)
		assert.ErrorContains(t, err, expected)
	}
}

func TestOutcomeStatesTheRuleMetSoFar(t *testing.T) {
	outcome, err := connectToFrontend(t, respservertest.EchoKey).GetOutcome(t.Context(), "r1")
	require.NoError(t, err)
	assert.Equal(t, client.Outcome{
		State: "committed", Position: client.Position{Epoch: 3, Index: 1042},
		Rule: "ANY 2 CLUSTER", ConfirmedBy: []string{"a1", "a2"},
	}, outcome)
}

func TestReadsReturnTheRemainingTTL(t *testing.T) {
	for expiresAt, expected := range map[int64]time.Duration{0: 0, 6500: 1500 * time.Millisecond, 4000: time.Millisecond} {
		database := connectToFrontend(t, func(*api.Request) api.Response {
			rows := []api.Row{{Key: []byte("k"), ExpiresAt: expiresAt}}
			return api.Response{Found: true, ExpiresAt: expiresAt, UnixMillis: 5000, Rows: rows}
		})
		item, err := database.Get(t.Context(), "t", "k", client.ReadOptions{})
		require.NoError(t, err)
		page, err := database.GetRange(t.Context(), client.RangeQuery{Table: "t"})
		require.NoError(t, err)
		assert.Equal(t, []any{expected, expected, time.UnixMilli(5000)}, []any{item.TTL, page.Rows[0].TTL, page.Time})
	}
}

func TestNewRejectsInvalidOptions(t *testing.T) {
	for _, options := range []client.Options{{},
		{Addresses: []string{"a1"}}, {Addresses: []string{"a1:"}}, {Addresses: []string{"a1:65536"}},
		{Addresses: []string{" a1:1"}},
		{Addresses: []string{"a1:1"}, RetryTimeout: math.MaxInt64}} {
		_, err := client.New(options)
		require.Error(t, err)
	}
}
