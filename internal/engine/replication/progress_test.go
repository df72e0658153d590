package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/metadata"
)

func TestConfirmationsThatProveNothingAreIgnored(t *testing.T) {
	f := newLeaderFixture(t, Options{})
	confirmedIndex := f.log.Last.Index
	f.appendFrame()
	f.receiveConfirm(c3, firstSession, Confirm{Durable: confirmedIndex + 1, Incarnation: 1})
	f.receiveConfirm(c3, Session{Run: 1}, Confirm{Durable: confirmedIndex + 1})
	f.receiveConfirm(c3, firstSession, Confirm{Durable: confirmedIndex + 2})
	require.Equal(t, confirmedIndex, f.progress.Durable[c3])
	f.confirmIndex(c3, confirmedIndex+1)
	require.Equal(t, confirmedIndex+1, f.progress.Durable[c3])
}

func TestNewIncarnationCountsOnlyOnceItIsMarkedCaughtUp(t *testing.T) {
	f := newLeaderFixture(t, Options{})
	setMember := func(isCaughtUp bool) {
		state := *f.state
		state.Members = slices.Clone(state.Members)
		state.Members[c3].Incarnation = 1
		state.Members[c3].CaughtUp = isCaughtUp
		f.progress.SetState(f.host.Time, &state)
	}
	setMember(false)
	lastIndex, session := f.log.Last.Index, Session{Run: 2}
	f.receiveConfirm(c3, session, Confirm{Incarnation: 1, Received: lastIndex, Durable: lastIndex - 1})
	require.Empty(t, f.progress.ListCaughtUp(0))
	f.receiveConfirm(c3, session, Confirm{Incarnation: 1, Received: lastIndex, Durable: lastIndex})
	require.Equal(t, []metadata.MarkCaughtUp{{Node: c3, Incarnation: 1}}, f.progress.ListCaughtUp(0))
	require.Zero(t, f.progress.Durable[c3])
	require.Equal(t, replicastate.CatchingUp, f.states.GetState(c3))

	setMember(true)
	require.Equal(t, lastIndex, f.progress.Durable[c3])
	require.Equal(t, replicastate.Live, f.states.GetState(c3))
}

func TestLaggingReplicaIsFedByItsGroupUntilItsLagStopsFalling(t *testing.T) {
	f := newLeaderFixture(t, Options{})
	confirmedIndex := f.log.Last.Index
	f.streamFrames(replicastate.MaxLiveLag, allReplicas.Without(c3))
	require.Equal(t, a1, f.requestDirective(c3, confirmedIndex).Source)
	f.streamFrames(2*frameInterval, allReplicas.Without(c3))
	require.Equal(t, c1, f.requestDirective(c3, confirmedIndex).Source)
	require.Equal(t, allReplicas.Without(c3), selectDirectRecipients(f.appendFrame()))

	for _, lackingCount := range []uint64{400, 400, 100, 5} {
		require.Equal(t, c1, f.requestDirective(c3, f.log.Last.Index-lackingCount).Source, lackingCount)
	}
	require.Equal(t, a1, f.requestDirective(c3, f.log.Last.Index-5).Source)
}

// The lag of the majority extends the limit by at most MaxLiveLag, and only while it lasts.
func TestReplicaLeavesTheLiveStreamOnceTheCohortDoesNotExplainItsLag(t *testing.T) {
	const lagging = allReplicas &^ (1<<b1 | 1<<c1 | 1<<c2)
	for name, endExtension := range map[string]func(f *leaderFixture){
		"the cohort catches up": func(f *leaderFixture) { f.streamFrames(frameInterval, allReplicas.Without(c3)) },
		"the lag exceeds twice the limit": func(f *leaderFixture) {
			f.streamFrames(replicastate.MaxLiveLag, allReplicas&^lagging)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLeaderFixture(t, Options{})
			confirmedIndex := f.log.Last.Index
			keepReachable := func() {
				for node := range lagging.All() {
					if f.progress.Durable[node] == confirmedIndex {
						f.confirmIndex(node, confirmedIndex)
					}
				}
			}
			for range 3 {
				f.streamFrames(replicastate.MaxLiveLag/2, allReplicas&^lagging)
				keepReachable()
			}
			require.Equal(t, a1, f.requestDirective(c3, confirmedIndex).Source)
			require.False(t, f.progress.replicas[c3].isCatchingUp)
			endExtension(f)
			keepReachable()
			require.NotEqual(t, a1, f.requestDirective(c3, confirmedIndex).Source)
		})
	}
}

func TestLaggingReplicasGetDifferentSources(t *testing.T) {
	const lagging api.NodeSet = 1<<c1 | 1<<c2 | 1<<c3
	f := newLeaderFixture(t, Options{})
	confirmedIndex := f.log.Last.Index
	f.streamFrames(time.Second, allReplicas&^lagging)
	var sources api.NodeSet
	for node := range lagging.All() {
		sources = sources.With(f.requestDirective(node, confirmedIndex).Source)
	}
	require.Equal(t, 3, (sources & allReplicas &^ lagging).Count())
}

func TestCheckpointIsNeededOnlyIfNoNodeRetainsTheNextEntry(t *testing.T) {
	const base = 100
	f := newLeaderFixture(t, Options{})
	f.log.Base.Index = base
	f.appendFrame()
	trimmed := Confirm{Base: base, Received: f.log.Last.Index, Durable: f.log.Last.Index, Source: a1}
	for node := range allReplicas.Without(b2).All() {
		f.receiveConfirm(node, firstSession, trimmed)
	}
	directive := f.requestDirective(c3, base-1)
	require.Equal(t, b2, directive.Source)
	require.False(t, directive.NeedsCheckpoint)
	f.receiveConfirm(b2, firstSession, trimmed)
	require.True(t, f.requestDirective(c3, base-1).NeedsCheckpoint)
}

func TestCheckpointComesFromTheSourceOfTheStagedFiles(t *testing.T) {
	const base = 100
	for _, staged := range []api.NodeID{b2, c1} {
		f := newLeaderFixture(t, Options{})
		f.log.Base.Index = base
		f.appendFrame()
		for node := range allReplicas.Without(c3).All() {
			f.receiveConfirm(node, firstSession, Confirm{Base: base, Received: f.log.Last.Index, Durable: f.log.Last.Index, Source: a1})
		}
		f.host.TakeSent()
		f.receiveConfirm(c3, Session{Run: firstSession.Run + 1}, Confirm{Source: a1, StagedSources: api.NodeSet(0).With(staged)})
		require.Equal(t, staged, f.takeMessages()[0].Directive.Source)
	}
}

// The leader does not stream a trimmed entry even if its tail still has it, and without new frames it measures no lag.
func TestLiveReplicaThatLacksATrimmedEntryIsRedirected(t *testing.T) {
	f := newLeaderFixture(t, Options{})
	received := f.log.Last.Index
	f.log.Base.Index = received + 1
	f.appendFrame()
	for node := range allReplicas.Without(c3).All() {
		f.confirmIndex(node, f.log.Last.Index)
	}
	require.NotEqual(t, a1, f.requestDirective(c3, received).Source)
}
