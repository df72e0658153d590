package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func newScopedPut(user string, number int) api.Request {
	request := newPut(user, 1)
	request.User = user
	request.Scope = fmt.Appendf(nil, "ALL CLUSTER ABORT ON (timeout=%dms)", 1000+number)
	return request
}

func TestNewScopeTextsDelayOnlyTheirUser(t *testing.T) {
	const textCount = 1000
	f, session := newContendedFixture(t, Config{}), new(Session)
	for range 2 {
		f.submitRequest(nil, newScopedPut("heavy", -1))
	}
	f.answerRequests(f.receiveRequests(), nil)
	for number := range textCount {
		f.submitRequest(session, newScopedPut("heavy", number))
	}
	sent := f.receiveRequests()
	require.Less(t, len(sent), 10)
	f.answerRequests(sent, nil)

	f.submitRequest(new(Session), newScopedPut("light", textCount))
	f.submitRequest(new(Session), newScopedPut("heavy", -1))
	require.Equal(t, []string{"heavy", "light"}, getKeys(f.receiveRequests()), "a reused text, and another user's new one")

	sentCount := len(sent)
	for range 3 * time.Second / tickInterval {
		for _, request := range f.runConnected(tickInterval) {
			f.answerRequests([]api.Request{request}, nil)
			sentCount++
		}
	}
	require.Equal(t, textCount, sentCount)
}
