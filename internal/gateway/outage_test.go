package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/forward"
)

func TestFullBudgetIsAttributedToItsCause(t *testing.T) {
	f := newFixture(t, Config{Options: Options{MaxBytes: 64 << 10}})
	fillBudget := func() string {
		for {
			if call := f.submitRequest(nil, newPut("key", 1000)); call.Response.Error != nil {
				return call.Response.Error.Message
			}
		}
	}
	f.runConnected(time.Second)
	require.False(t, f.gateway.GetStats().Leader.IsSilent)
	require.Regexp(t, "^overload", fillBudget())
	f.reportContact(forward.Contact{WriteOutage: "the leader's disk is full"})
	require.Equal(t, "the leader's disk is full", fillBudget())
	f.runPartitioned(2 * time.Second)
	require.True(t, f.gateway.GetStats().Leader.IsSilent)
	require.Regexp(t, "^no leader: this node cannot reach", fillBudget())
}
