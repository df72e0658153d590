package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/flow/overload"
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

// F1321: the time since an idle gateway's last probe counted toward an outage, and so did that before its start.
func TestOutageExcludesTheIdleTime(t *testing.T) {
	const idleTime = 2400 * time.Millisecond
	runIdle := func(f *fixture) { f.runConnected(idleTime) }
	for name, loseLeader := range map[string]func(*fixture){
		"start":   func(*fixture) {},
		"silence": runIdle,
		"failover": func(f *fixture) {
			runIdle(f)
			f.setLeader(api.NoNode)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Config{Options: Options{IdleProbeInterval: 2500 * time.Millisecond}})
			loseLeader(f)
			f.submitRequest(nil, newPut("k", 1))
			f.runPartitioned(overload.MaxAge - 100*time.Millisecond)
			require.False(t, f.gateway.GetStats().HasOutage)
			f.runPartitioned(200 * time.Millisecond)
			require.True(t, f.gateway.GetStats().HasOutage)
			f.setLeader(api.NoNode)
			f.setLeader(2)
			require.True(t, f.gateway.GetStats().HasOutage)
			f.runConnected(tickInterval)
			require.False(t, f.gateway.GetStats().HasOutage)
		})
	}
}
