package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

func TestKnownBugF203WriteOfAWaitingKeyDelaysOtherKeysOfItsScope(t *testing.T) {
	node := startPositionNode(t, func(command string) string {
		if strings.Contains(command, "waiting") {
			<-t.Context().Done() // The leader holds this write behind an `all` write of its key.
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
