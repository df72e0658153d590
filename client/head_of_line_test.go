package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

func TestCallOfAKeyWithAWaitingWriteDelaysNoOtherKey(t *testing.T) {
	received := make(chan struct{}, 10)
	node := startPositionNode(t, func(command string) string {
		if strings.Contains(command, "waiting") {
			received <- struct{}{}
			<-t.Context().Done()
		}
		if strings.HasPrefix(command, "GET") {
			return "_\r\n"
		}
		return receiptReply
	})
	shared := newClient(t, client.Options{ReplyTimeout: time.Hour}, node)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	commitKeys := func(scope string, keys ...string) error {
		var operations []client.Operation
		for _, key := range keys {
			operations = append(operations, client.Put("bookings", key, nil))
		}
		_, err := shared.Commit(ctx, client.WriteOptions{Scope: scope}, operations...)
		return err
	}
	getKey := func(key string) error {
		_, err := shared.Get(ctx, "bookings", key, client.ReadOptions{})
		return err
	}
	for _, call := range []func() error{
		func() error { return commitKeys("all", "waiting") },
		func() error { return commitKeys("majority", "other", "waiting") },
		func() error { return getKey("waiting") },
	} {
		go func() { _ = call() }()
		<-received
		require.NoError(t, commitKeys("majority", "unrelated"))
		require.NoError(t, getKey("unrelated"))
	}
}

// The Client cannot know of another process's write.
func TestKnownBugF203WriteOfAWaitingKeyDelaysOtherKeysOfItsScope(t *testing.T) {
	node := startPositionNode(t, func(command string) string {
		if strings.Contains(command, "waiting") {
			<-t.Context().Done() // The leader holds this write behind another client's `all` write of its key.
		}
		return receiptReply
	})
	writer := newClient(t, client.Options{ReplyTimeout: time.Minute}, node)
	putKey := func(ctx context.Context, key string) error {
		_, err := writer.Commit(ctx, client.WriteOptions{Scope: "majority"}, client.Put("bookings", key, nil))
		return err
	}
	go func() { _ = putKey(t.Context(), "waiting") }()
	node.waitForCommand(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, putKey(ctx, "unrelated"), context.DeadlineExceeded, "F203 is fixed: make this a regression test")
}
