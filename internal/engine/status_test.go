package engine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/monitor"
)

func TestOnlyALargeStatusIsReused(t *testing.T) {
	f := newLeaderFixture(t)
	// isCurrent changes the leader's state, and reports whether the next status differs from the previous one.
	var previous string
	isCurrent := func() bool {
		f.leader.batcher.lastIndex++
		client := newStream(new(streamSet), 0, forward.StreamID{})
		require.Nil(t, f.leader.administer(commit.Caller{Client: client}, &api.Request{Kind: api.KindStatus}))
		status := string(client.reply.Responses[0].Value)
		isChanged := status != previous
		previous = status
		return isChanged
	}
	require.True(t, isCurrent())
	require.True(t, isCurrent())

	f.leader.recordTransition(&monitor.Event{Scope: strings.Repeat("ALL (a) AND ", largeStatusBytes/12)})
	require.True(t, isCurrent())
	require.False(t, isCurrent())
	f.Time += largeStatusLifetime
	require.True(t, isCurrent())
}

func TestLogLimitsOnlyTheEventsOfInlineScopes(t *testing.T) {
	const eventCount = 1000
	f := newLeaderFixture(t)
	for range eventCount {
		f.leader.recordTransition(&monitor.Event{Scope: "ALL CLUSTER", ToStep: 1})
		f.leader.recordTransition(&monitor.Event{Scope: "strict", ToStep: 1})
	}
	require.Equal(t, eventCount, strings.Count(f.logOutput.String(), "scope=strict"))
	inlineCount := strings.Count(f.logOutput.String(), `scope="ALL CLUSTER"`)
	require.Positive(t, inlineCount)
	require.Less(t, inlineCount, eventCount/2)
	require.Equal(t, 2*eventCount, f.Events["scope_degraded"])
}
