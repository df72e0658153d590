package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/metadata"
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

// F554: the node paused the shared link for one user's values, so another user's write waited behind all of them.
func TestHighlyCompressibleValuesDelayOnlyTheirUser(t *testing.T) {
	const writeCount, valueBytes = 256, 100_000
	f := newContendedFixture(t, Config{})
	f.gateway.view.Run = metadata.SharedRouterRun
	request := newPut("heavy", valueBytes)
	request.User = "heavy"
	storedvalue.NewCodec(nil).EncodeRequest(&request)
	for range writeCount {
		f.submitRequest(new(Session), request)
	}
	sent := f.receiveRequests()
	f.submitRequest(new(Session), newPut("light", 1))
	sent = append(sent, f.runConnected(tickInterval)...)
	require.Contains(t, getKeys(sent), "light")
	require.Less(t, len(sent)*valueBytes, 2<<20)

	f.answerRequests(sent, nil)
	sentCount := len(sent) - 1
	for range time.Second / tickInterval {
		for _, request := range f.runConnected(tickInterval) {
			f.answerRequests([]api.Request{request}, nil)
			sentCount++
		}
	}
	require.Equal(t, writeCount, sentCount)
}
