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
	"github.com/tervola/quorate/internal/frontend/frontendtest"
)

func connectToFrontend(t *testing.T, respond func(*api.Request) api.Response) *client.Client {
	return newClient(t, client.Options{Addresses: []string{frontendtest.Start(t, frontendtest.Config{Respond: respond}).Address}})
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	database := connectToFrontend(t, frontendtest.EchoKey)
	var callers sync.WaitGroup
	for caller := range 300 {
		callers.Go(func() {
			for call := range 10 {
				key := fmt.Sprint(caller, "\r\n\xff", call)
				item, err := database.Get(t.Context(), "t", key, client.ReadOptions{})
				assert.NoError(t, err)
				assert.Equal(t, key, string(item.Value))
				_, err = database.Commit(t.Context(), client.WriteOptions{Scope: fmt.Sprint("scope", caller)}, client.Delete("t", key))
				assert.NoError(t, err)
			}
		})
	}
	callers.Wait()
}

func TestTransactionReachesTheLeaderUnchanged(t *testing.T) {
	version, received := client.Position{Epoch: 2, Index: 9}, make(chan string, 1)
	database := connectToFrontend(t, func(request *api.Request) api.Response {
		text := fmt.Sprintf("%s %t", request.Scope, request.ID == api.HashRequestID([]byte("r1")))
		for _, o := range request.Operations {
			text += fmt.Sprintf("|%d %s %s=%s condition=%d %v ttl=%d", o.Kind, o.Table, o.Key, o.Value, o.Condition, o.Version, o.TTLSeconds)
			if o.Kind == api.OpAdd {
				text += fmt.Sprintf(" %d [%d,%d]", o.Delta, o.Min, o.Max)
			}
		}
		received <- text
		return frontendtest.EchoKey(request)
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
	for key, expected := range map[string][2]bool{"empty": {true, false}, "absent": {false, false}, "fenced": {false, true}} {
		item, err := database.Get(t.Context(), "t", key, client.ReadOptions{})
		require.NoError(t, err)
		assert.Equal(t, expected, [2]bool{item.Found, item.InDoubt}, key)
	}
}

func TestInvalidWritesAreDefiniteErrors(t *testing.T) {
	database := connectToFrontend(t, frontendtest.EchoKey)
	for _, operations := range [][]client.Operation{
		nil, {{}}, {client.Put("t", "", nil)}, {client.Put("t", "k", nil).WithTTL(0)}, {client.Delete("t", "k").WithMin(0)},
		{client.Put("t", "k", make([]byte, api.MaxValueBytes+1))}, {client.Put("t", "k", make([]byte, 10<<20))},
	} {
		_, err := database.Commit(t.Context(), client.WriteOptions{}, operations...)
		require.ErrorIs(t, err, client.ErrInvalid)
	}
}

func TestNewRejectsInvalidOptions(t *testing.T) {
	for _, options := range []client.Options{{}, {Addresses: []string{"a1"}}, {Addresses: []string{"a1:1"}, RetryTimeout: math.MaxInt64}} {
		_, err := client.New(options)
		require.Error(t, err)
	}
}
