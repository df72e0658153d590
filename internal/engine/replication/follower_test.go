package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

func TestFollowerAcceptsNoFrameBeforeTheRevocationsOfItsSource(t *testing.T) {
	log := &Log{StateVersion: 6, Last: api.Position{Epoch: 1, Index: 4}}
	follower := &Follower{log: log}
	message := &Append{
		NextIndex: 5, Prerequisites: Prerequisites{AccessVersion: 7}, Frames: []logentry.Frame{frameAtIndex5},
	}
	follower.HandleAppend(1, Session{}, message)
	require.EqualValues(t, 4, log.Last.Index)
	log.StateVersion = 7
	follower.HandleAppend(2, Session{}, message)
	require.Equal(t, frameAtIndex5.Last(), log.Last)
}

// idleFetcher is a CheckpointFetcher that must not be started.
type idleFetcher struct{ CheckpointFetcher }

func (idleFetcher) GetProgress() (stagedBytes, totalBytes int64) { return 0, 0 }
func (idleFetcher) GetLackingBytes() int64                       { return 0 }
func (idleFetcher) GetStagedSource() api.NodeID                  { return api.NoNode }

type followerFixture struct {
	logFixture
	follower *Follower
}

func newFollowerFixture(t *testing.T) *followerFixture {
	f := &followerFixture{logFixture: newLogFixture(t, Options{})}
	view := &metadata.View{State: f.state, Self: c3, Run: 1}
	f.follower = NewFollower(f.host.Time, f.log, idleFetcher{}, new(Freshness), view)
	f.runPass()
	return f
}

func (f *followerFixture) runPass() []sentMessage {
	f.follower.Advance(f.host.Time)
	return f.takeMessages()
}

func (f *followerFixture) receiveFrame(index uint64) {
	message := &Append{NextIndex: index, Frames: []logentry.Frame{encodeFrameAt(index)}}
	f.follower.HandleAppend(f.host.Time, f.follower.session, message)
}

func TestFollowerConfirmsAFrameOnceItIsDurable(t *testing.T) {
	f := newFollowerFixture(t)
	f.receiveFrame(1)
	require.Empty(t, f.runPass())
	f.log.Durable = f.log.Last
	messages := f.runPass()
	require.Len(t, messages, 1)
	require.EqualValues(t, 1, messages[0].Confirm.Durable)
}

func TestFollowerSubscribesAgainAfterAGap(t *testing.T) {
	f := newFollowerFixture(t)
	session := f.follower.session
	f.receiveFrame(1)
	f.receiveFrame(3)
	messages := f.runPass()
	require.Len(t, messages, 1)
	require.True(t, session.isOlderThan(messages[0].Session))
	require.EqualValues(t, 1, messages[0].Confirm.Received)
}

func TestFollowerDrainsItsSourceBeforeItChanges(t *testing.T) {
	f := newFollowerFixture(t)
	f.follower.HandleDirective(f.host.Time, f.follower.session, &Directive{Source: c1, ShouldDrain: true})
	messages := f.runPass()
	require.Len(t, messages, 1)
	require.True(t, messages[0].Confirm.IsDraining)

	f.receiveFrame(1)
	f.follower.HandleAppend(f.host.Time, f.follower.session, &Append{NextIndex: 2, IsLast: true})
	messages = f.runPass()
	require.Len(t, messages, 2)
	require.Equal(t, []api.NodeID{a1, c1}, []api.NodeID{messages[0].to, messages[1].to})
	require.Equal(t, c1, messages[1].Confirm.Source)
	require.EqualValues(t, 1, messages[1].Confirm.Received)
}

// F974: a promotion replaces the Follower within one epoch, and the leader ignores the confirmations of an older session.
func TestLaterFollowerHasANewerSessionAlthoughTheClockHasStopped(t *testing.T) {
	f := newFollowerFixture(t)
	f.follower.changeSource(f.host.Time)
	later := NewFollower(f.host.Time, f.log, idleFetcher{}, new(Freshness), &metadata.View{State: f.state, Self: c3, Run: 1})
	require.True(t, f.follower.session.isOlderThan(later.session))
}

// stagedFetcher has files of c1, and records each Start.
type stagedFetcher struct {
	idleFetcher
	isWaiting bool
	sources   []api.NodeID
	done      func(api.Position, error)
}

func (*stagedFetcher) IsLogPinned() bool           { return false }
func (*stagedFetcher) GetStagedSource() api.NodeID { return c1 }
func (s *stagedFetcher) WaitForStagedSource() bool { return s.isWaiting }

func (s *stagedFetcher) Start(source api.NodeID, _ uint64, done func(api.Position, error)) {
	s.sources, s.done = append(s.sources, source), done
}

// offerCheckpoint directs the follower to source for two seconds, which has trimmed its next entry.
func (f *followerFixture) offerCheckpoint(source api.NodeID) {
	for range 2 * time.Second / heartbeatInterval {
		f.host.Time += heartbeatInterval
		f.follower.HandleDirective(f.host.Time, f.follower.session, &Directive{Source: source, NeedsCheckpoint: true})
		f.runPass()
		f.follower.HandleAppend(f.host.Time, f.follower.session, &Append{NextIndex: f.log.Last.Index + 1, Trimmed: true})
	}
}

func TestFollowerKeepsTheSourceOfItsStagedFiles(t *testing.T) {
	f, fetcher := newFollowerFixture(t), &stagedFetcher{isWaiting: true}
	f.state.ClusterVersion = api.ClusterVersion6
	f.follower.checkpoints = fetcher
	f.offerCheckpoint(b2)
	require.Empty(t, fetcher.sources)
	f.offerCheckpoint(c1)
	fetcher.done(api.Position{}, storage.ErrDiskFull)
	require.Zero(t, f.follower.state.SilentSources, "the target's own disk is no fault of the source")
	fetcher.isWaiting = false
	f.offerCheckpoint(b2)
	require.Equal(t, []api.NodeID{c1, b2}, fetcher.sources)
}
