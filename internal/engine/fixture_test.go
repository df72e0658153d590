package engine

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/engine/txn"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/host/hosttest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// leaderFixture is a leader without a log or replicas. It is also that leader's host and txn.Appender.
type leaderFixture struct {
	*hosttest.Host
	leader    *leader
	logOutput bytes.Buffer
	// jobs holds the work that has not run, in order of submission.
	jobs    []func()
	entries []*logentry.Entry
}

func newLeaderFixture(t *testing.T) *leaderFixture {
	opened, err := kvstore.NewMemoryDisk().Open()
	require.NoError(t, err)
	f := &leaderFixture{Host: hosttest.New()}
	state := &metadata.State{
		Epoch: 1, NextTable: 2, History: metadata.History{{Epoch: 1, FirstIndex: 1}},
		Members: []metadata.Member{{Name: "a1", Group: "a", CaughtUp: true}},
		Tables:  []metadata.Table{{ID: 1, Name: "t", DefaultScope: "ALL CLUSTER"}},
	}
	// The status lists the replicas of the view, and there are none.
	e := &Engine{host: f, view: metadata.View{State: &metadata.State{Epoch: 1}}}
	e.config.Store = opened
	l := &leader{engine: e, batcher: new(batcher), grants: new(commit.Grants), progress: new(replication.Progress)}
	l.tracker = commit.NewTracker(f, l.grants, &l.progress.Durable, &l.progress.Applied, nil)
	l.tracker.Nodes = state.GetVotingReplicas()
	l.sequencer = txn.NewSequencer(f, opened, nil, f, l.tracker,
		monitor.New(monitor.Options{}, f.Time, replicastate.NewTracker(f.Time, 1)), 1<<20)
	l.sequencer.SetState(state, nil)
	l.expirer = txn.NewExpirer(l.sequencer)
	e.leader = l
	f.leader = l
	f.entries = nil
	return f
}

func (f *leaderFixture) Logger() *slog.Logger {
	return slog.New(slog.NewTextHandler(&f.logOutput, nil))
}

func (f *leaderFixture) Run(_ host.Queue, work, done func()) {
	f.jobs = append(f.jobs, func() {
		work()
		done()
	})
}

func (f *leaderFixture) Append(logEntry *logentry.Entry) uint64 {
	f.entries = append(f.entries, logEntry)
	return f.GetLastIndex()
}

func (f *leaderFixture) GetLastIndex() uint64 { return uint64(len(f.entries)) + 1 }

func (f *leaderFixture) Suspend(uint64) { panic("a cluster of one node suspends nothing") }

// listWrittenKeys returns the first key of each logged write.
func (f *leaderFixture) listWrittenKeys() (keys []string) {
	for _, logged := range f.entries {
		keys = append(keys, string(logged.Writes[0].Key))
	}
	return keys
}

func newPut(tag, session uint64, key string) api.Request {
	operation := api.Operation{Kind: api.OpPut, Table: []byte("t"), Key: []byte(key)}
	return api.Request{Tag: tag, Session: session, Operations: []api.Operation{operation}}
}
