package historycheck

import (
	"encoding/json"
	"flag"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// fixture is a valid history on three nodes. Node 0 leads epoch 1 and is destroyed; node 1 leads epoch 2.
type fixture struct {
	Environment
	records map[string]*Record
}

func newPosition(epoch, index uint64) api.Position { return api.Position{Epoch: epoch, Index: index} }

// addRecord adds a record that follows all earlier ones in real time.
func (f *fixture) addRecord(name string, record Record) {
	record.Item.Table = EagerTable
	record.Start = f.Duration + time.Millisecond
	record.End = f.Duration + 2*time.Millisecond
	if record.Result == OK && record.Rule == UnknownRule && (record.Kind.IsWrite() || record.Kind == Await) {
		record.Rule = Scopes[record.Scope].Steps[0]
		record.ConfirmedBy = 0b111
	}
	if record.Attempt > 0 {
		record.Flags |= Replayed
	}
	f.records[name] = &record
	f.Duration = record.End
}

func (f *fixture) addMarker(name string, position api.Position) {
	f.records[name+" marker"] = &Record{
		Item: f.records[name].Item, Kind: Marker, ID: f.records[name].ID, Position: position,
	}
}

// addFinal adds the rows that the write called name leaves.
func (f *fixture) addFinal(name string, position api.Position) {
	r := f.records[name]
	f.records[name+" final"] = &Record{
		Item: r.Item, Kind: Final, Position: position, HeadID: r.ID, ShadowID: r.ID, Counter: r.Counter,
	}
}

func setInheritedReceipt(r *Record, leader uint8) {
	r.Scope = AsyncScope
	r.Rule = Async
	r.Flags = AtRisk | Replayed
	r.Leader = leader
}

func newFixture() *fixture {
	f := &fixture{records: map[string]*Record{}}
	f.Nodes = []Node{{Name: "a1", Group: "a"}, {Name: "a2", Group: "a"}, {Name: "b1", Group: "b"}}
	f.addRecord("miss", Record{Kind: Range, ID: 1})
	f.addRecord("add", Record{Kind: Add, ID: 2, Position: newPosition(1, 10), Counter: 1})
	f.addRecord("resend", Record{Kind: Add, ID: 2, Attempt: 1, Position: newPosition(1, 10), Counter: 1})
	f.addRecord("aborted", Record{Kind: Put, ID: 3, Result: Aborted})
	f.addRecord("swap", Record{
		Kind: Swap, ID: 4, Argument: newPosition(1, 10), Position: newPosition(1, 20), Rule: MajorityCluster,
		ConfirmedBy: 0b011, Flags: Degraded | HasReason,
	})
	f.addRecord("conflict", Record{Kind: Swap, ID: 5, Argument: newPosition(1, 10), Result: Conflict})
	f.addRecord("range", Record{Kind: Range, ID: 6, Position: newPosition(1, 20), HeadID: 4, ShadowID: 4, Counter: 1})
	f.addRecord("stale", Record{Kind: Stale, ID: 7, Position: newPosition(1, 10), HeadID: 2, ShadowID: 2, Counter: 1})
	f.addRecord("after", Record{
		Kind: After, ID: 8, Argument: newPosition(1, 10), Position: newPosition(1, 10), HeadID: 2, ShadowID: 2, Counter: 1,
	})
	f.addRecord("other item", Record{Item: Item{Number: 1}, Kind: Put, ID: 9, Position: newPosition(1, 25)})
	f.addRecord("lost", Record{
		Kind: Put, ID: 10, Scope: AsyncScope, Position: newPosition(1, 30), Rule: Async, ConfirmedBy: 0b001, Flags: AtRisk,
	})
	f.addRecord("read of lost", Record{Kind: Get, ID: 11, Position: newPosition(1, 30), HeadID: 10})
	f.Audits = []DiskAudit{{Node: 0, Time: f.Duration, Last: newPosition(1, 30)}}
	f.Wipes = []Interval{{Nodes: 0b001, End: f.Duration}}
	f.Losses = []Loss{{Epoch: 1, AfterIndex: 25, Tables: []string{Tables[EagerTable].Name}}}
	f.DeclaredEpochs = []uint64{1}
	f.addRecord("unknown", Record{Kind: Delete, ID: 12, Result: Unknown})
	f.addRecord("read of unknown", Record{Kind: Range, ID: 13, Position: newPosition(2, 27), HeadID: 12, Counter: 1})
	f.addRecord("inherited", Record{Kind: Add, ID: 2, Attempt: 2, Position: newPosition(1, 10), Counter: 1})
	setInheritedReceipt(f.records["inherited"], 1)
	f.addRecord("last", Record{Kind: Add, ID: 14, Position: newPosition(2, 28), Counter: 2, Leader: 1})
	f.addRecord("await", Record{Kind: Await, ID: 10, Scope: MajorityScope, Argument: newPosition(1, 30), Result: Lost})
	f.addRecord("outcome", Record{
		Kind: Outcome, ID: 2, Position: newPosition(1, 10), Rule: AllCluster, ConfirmedBy: 0b111,
	})
	for _, name := range []string{"add", "swap", "other item", "last"} {
		f.addMarker(name, f.records[name].Position)
	}
	f.addMarker("unknown", newPosition(2, 27))
	f.addFinal("last", newPosition(2, 28))
	f.addFinal("other item", newPosition(1, 25))
	f.Duration = time.Second
	return f
}

func (f *fixture) checkHistory(t *testing.T, directory string) *Report {
	t.Helper()
	recorder, err := NewRecorder(directory)
	require.NoError(t, err)
	for _, record := range f.records {
		recorder.Append(record)
	}
	require.NoError(t, recorder.Close())
	report, err := Check(directory, &f.Environment)
	require.NoError(t, err)
	for promise, result := range report.PromiseResults {
		// Which examples a report omits depends on the order of maps and goroutines.
		require.Len(t, result.Examples, result.ViolationCount, "%s has more violations than maxExampleCount", promise)
	}
	return report
}

func TestValidHistoryPassesEveryCheck(t *testing.T) {
	report := newFixture().checkHistory(t, t.TempDir())
	assert.Empty(t, report.ListViolations())
	assert.ElementsMatch(t, slices.Collect(maps.Keys(report.PromiseResults)), []Promise{
		HonestReceipts, ConfirmedOnDisk, FloorRespected, FailuresInert, SingleLeader, OrderedApply, ExactLosses, Serializable,
		Linearizable, AtMostOnce,
		FinalState, ValidReplies, DeclaredLosses, ReplaysMarked, FinalOutcomes, HonestOutcomes,
	})
	assert.Equal(t, 1, report.Counts["acknowledged and lost under ASYNC"])
}

// mutation changes the named record of a valid history, so that a violation of promise matches message.
type mutation struct {
	promise         Promise
	message, record string
	mutate          func(*fixture, *Record)
}

func checkMutations(t *testing.T, newValidFixture func() *fixture, mutations []mutation) {
	directory := t.TempDir()
	for _, test := range mutations {
		t.Run(test.message, func(t *testing.T) {
			f := newValidFixture()
			test.mutate(f, f.records[test.record])
			assert.Regexp(t, test.message, f.checkHistory(t, directory).PromiseResults[test.promise].Examples)
		})
	}
}

func TestEachViolationIsDetected(t *testing.T) {
	checkMutations(t, newFixture, []mutation{
		{HonestReceipts, "does not meet the rule", "add", func(_ *fixture, r *Record) { r.ConfirmedBy = 0b011 }},
		{HonestReceipts, "does not meet the rule", "swap", func(_ *fixture, r *Record) { r.ConfirmedBy = 0b001 }},
		{HonestReceipts, "does not meet the rule", "add", func(_ *fixture, r *Record) {
			r.Scope = GroupStrictScope
			r.Rule = AllOriginGroup
			r.ConfirmedBy = 0b101
		}},
		{HonestReceipts, "contradicts the rule", "swap", func(_ *fixture, r *Record) { r.Flags = 0 }},
		{ConfirmedOnDisk, "ends before the receipt", "", func(f *fixture, _ *Record) { f.Audits[0].Last.Index-- }},
		{FloorRespected, "no step of scope", "swap", func(_ *fixture, r *Record) { r.Rule = AnyTwoCluster }},
		{
			FailuresInert, "every attempt failed", "", func(f *fixture, _ *Record) {
				f.addMarker("aborted", newPosition(2, 99))
			},
		},
		{FailuresInert, "every attempt failed", "unknown", func(_ *fixture, r *Record) { r.Result = Refused }},
		{FailuresInert, "read of a failed", "range", func(_ *fixture, r *Record) { r.HeadID = 3 }},
		{SingleLeader, "also accepted writes", "swap", func(_ *fixture, r *Record) { r.Leader = 2 }},
		{
			SingleLeader, "without a majority", "lost", func(f *fixture, r *Record) {
				f.Isolations = []Interval{{0b001, r.Start, r.End}}
			},
		},
		{OrderedApply, "partial transaction", "stale", func(_ *fixture, r *Record) { r.ShadowID = 4 }},
		{OrderedApply, "expected counter", "stale", func(_ *fixture, r *Record) { r.Counter = 0 }},
		{OrderedApply, "that AFTER names", "after", func(_ *fixture, r *Record) { r.Argument = newPosition(1, 20) }},
		{ExactLosses, "its rule needs survived", "", func(f *fixture, _ *Record) { delete(f.records, "last marker") }},
		{ExactLosses, "its rule needs survived", "", func(f *fixture, _ *Record) { f.Wipes[0].Nodes = 0b010 }},
		{ExactLosses, "its rule needs survived", "lost", func(f *fixture, r *Record) { f.Wipes[0].Start = r.End + 1 }},
		{SingleLeader, "also accepted writes", "resend", func(_ *fixture, r *Record) { setInheritedReceipt(r, 1) }},
		{SingleLeader, "also accepted writes", "inherited", func(_ *fixture, r *Record) { setInheritedReceipt(r, 2) }},
		{SingleLeader, "also accepted writes", "inherited", func(_ *fixture, r *Record) { r.ConfirmedBy = 0b010 }},
		{Serializable, "a condition failed", "conflict", func(_ *fixture, r *Record) {
			r.Item.Number = 2
			r.Argument = api.Position{}
		}},
		{ExactLosses, "LOSSES omits", "", func(f *fixture, _ *Record) { f.Losses[0].AfterIndex = 30 }},
		{ExactLosses, "a write that survived", "", func(f *fixture, _ *Record) { f.Losses[0].AfterIndex = 24 }},
		{ExactLosses, "a write that survived", "", func(f *fixture, _ *Record) {
			f.PossibleLosses = []Loss{{Epoch: 1, AfterIndex: 24, Tables: f.Losses[0].Tables}}
		}},
		{ExactLosses, "AWAIT confirmed", "await", func(_ *fixture, r *Record) { r.Result = OK }},
		{ExactLosses, "AWAIT reported", "await", func(_ *fixture, r *Record) {
			r.ID = 2
			r.Argument = newPosition(1, 10)
		}},
		{Serializable, "had already ended", "range", func(_ *fixture, r *Record) {
			r.Position = newPosition(1, 10)
			r.HeadID = 2
			r.ShadowID = 2
		}},
		{Serializable, "had already ended", "stale", func(_ *fixture, r *Record) {
			r.Start = 2 * MaxStaleness
			r.End = 3 * MaxStaleness
		}},
		{
			Serializable, "had already ended", "other item", func(f *fixture, r *Record) {
				r.Position.Index = 15
				f.addMarker("other item", r.Position)
			},
		},
		{Serializable, "a condition passed", "swap", func(_ *fixture, r *Record) { r.Argument = api.Position{} }},
		{Serializable, "a condition failed", "conflict", func(_ *fixture, r *Record) { r.Argument = newPosition(2, 28) }},
		{Linearizable, "no linearization", "miss", func(f *fixture, r *Record) {
			r.Item.Number = 1
			r.Start = f.Duration
			r.End = f.Duration
		}},
		{AtMostOnce, "also took effect", "resend", func(_ *fixture, r *Record) { r.Position.Index++ }},
		{AtMostOnce, "expected counter", "last", func(_ *fixture, r *Record) { r.Counter++ }},
		{AtMostOnce, "OUTCOME denies", "outcome", func(_ *fixture, r *Record) { r.Result = NotFound }},
		{AtMostOnce, "OUTCOME is committed", "outcome", func(_ *fixture, r *Record) { r.ID = 3 }},
		{HonestReceipts, "meets an earlier step", "swap", func(_ *fixture, r *Record) { r.ConfirmedBy = 0b111 }},
		{
			ConfirmedOnDisk, "both sides", "add", func(f *fixture, r *Record) {
				f.Partitions = []Interval{{0b100, r.Start, r.End}}
			},
		},
		{FailuresInert, "ABORTED denies", "resend", func(_ *fixture, r *Record) { r.Result = Aborted }},
		{ExactLosses, "every step of its scope", "lost", func(_ *fixture, r *Record) {
			r.Scope = AnyTwoScope
			r.Result = Unknown
		}},
		{OrderedApply, "that AFTER names", "read of unknown", func(_ *fixture, r *Record) {
			r.Kind = After
			r.Argument = newPosition(1, 30)
		}},
		{OrderedApply, "that AFTER names", "after", func(_ *fixture, r *Record) {
			r.Argument = newPosition(1, 20)
			r.Flags = InDoubt
		}},
		{Serializable, "in_doubt read lacks", "stale", func(_ *fixture, r *Record) {
			r.Kind = Range
			r.Flags = InDoubt
		}},
		{Serializable, "no later than 2:0", "read of lost", func(f *fixture, r *Record) {
			r.Start = f.Duration
			r.End = f.Duration
		}},
		{FinalState, "should end with write 14", "last final", func(_ *fixture, r *Record) {
			r.HeadID = 12
			r.Position = newPosition(2, 27)
		}},
		{FinalState, "should end with write 14", "last final", func(_ *fixture, r *Record) { r.ShadowID = 0 }},
		{FinalState, "should end with write 14", "last final", func(_ *fixture, r *Record) { r.Counter++ }},
		{FinalState, "should end with write 9", "", func(f *fixture, _ *Record) { delete(f.records, "other item final") }},
		{DeclaredLosses, "no declare-lost", "", func(f *fixture, _ *Record) { f.DeclaredEpochs = []uint64{2} }},
		{FloorRespected, "until the handover", "other item", func(f *fixture, r *Record) {
			r.Scope = AllScope
			f.Handovers = []Handover{{1, r.Start - 1}}
		}},
		{ValidReplies, "malformed reply", "miss", func(_ *fixture, r *Record) { r.Result = Invalid }},
	})
}

func TestSynchronousWriteIsLostOnlyWithDisksThatMeetItsRule(t *testing.T) {
	f := newFixture()
	r := f.records["lost"]
	r.Scope = AnyTwoScope
	r.Rule = AnyTwoCluster
	r.Flags = 0
	r.ConfirmedBy = 0b011
	for _, destroyed := range []api.NodeSet{0b001, 0b101} {
		f.Wipes[0].Nodes = destroyed
		assert.Regexp(t, "its rule needs survived", f.checkHistory(t, t.TempDir()).ListViolations())
	}
	f.Wipes[0].Nodes = 0b011
	assert.Empty(t, f.checkHistory(t, t.TempDir()).ListViolations())
}

func TestRepetitionIsAViolationOnEveryTable(t *testing.T) {
	f := newFixture()
	f.addMarker("other item", newPosition(2, 26))
	for table, settings := range Tables {
		for _, record := range f.records {
			record.Item.Table = uint8(table)
		}
		assert.Regexp(t, "also took effect at 2:26", f.checkHistory(t, t.TempDir()).PromiseResults[AtMostOnce].Examples,
			settings.Name)
	}
}

func TestOnlyItsOwnEpochConflictsWithALostWrite(t *testing.T) {
	f := newFixture()
	conflict, lostRead, last := f.records["conflict"], f.records["read of lost"], f.records["last"]
	f.addRecord("lost on other item", Record{Item: Item{Number: 1}, Kind: Put, ID: 20, Scope: AsyncScope, Result: Unknown})
	f.records["lost on other item"].Start = lostRead.Start
	f.records["lost on other item"].End = lostRead.End
	conflict.Item.Number = 1
	conflict.Argument = newPosition(1, 25)
	conflict.Start = lostRead.Start
	conflict.End = lostRead.End
	assert.Empty(t, f.checkHistory(t, t.TempDir()).ListViolations())
	conflict.Start = last.End + 1
	conflict.End = last.End + 2
	assert.Regexp(t, "a condition failed that always held", f.checkHistory(t, t.TempDir()).ListViolations())
}

func TestPipelinedCommandsMustUseAnItemInOrder(t *testing.T) {
	f := newFixture()
	write, read := f.records["swap"], f.records["range"]
	read.Start = write.Start
	assert.Equal(t, &PromiseResult{CheckCount: 1}, f.checkHistory(t, t.TempDir()).PromiseResults[PipelineOrder])
	read.Position = newPosition(1, 10)
	read.HeadID = 2
	read.ShadowID = 2
	assert.Regexp(t, "pipeline wrote 1:20", f.checkHistory(t, t.TempDir()).ListViolations())
	read.Connection++
	assert.Empty(t, f.checkHistory(t, t.TempDir()).ListViolations())
}

var savedDirectory = flag.String("history", "",
	"history directory of a fault suite run for TestSavedHistory (default: a fixture)")

func TestSavedHistory(t *testing.T) {
	directory := *savedDirectory
	if f := newFixture(); directory == "" {
		directory = t.TempDir()
		f.checkHistory(t, directory)
		require.NoError(t, f.Save(directory))
	}
	data, err := os.ReadFile(filepath.Join(directory, environmentFileName))
	require.NoError(t, err)
	var environment Environment
	require.NoError(t, json.Unmarshal(data, &environment))
	report, err := Check(directory, &environment)
	require.NoError(t, err)
	data, err = json.MarshalIndent(report, "", "  ")
	require.NoError(t, err)
	t.Logf("%s", data)
	assert.Positive(t, report.Counts["write OK"])
	assert.Empty(t, report.ListViolations())
}

func TestDamagedHistoryIsAnError(t *testing.T) {
	f, directory := newFixture(), t.TempDir()
	f.checkHistory(t, directory)
	require.NoError(t, os.WriteFile(getShardPath(directory, 0), []byte("damaged"), 0o600))
	_, err := Check(directory, &f.Environment)
	require.ErrorContains(t, err, getShardPath(directory, 0))
}

func TestInheritedReceiptNeedsHalfOfThePresentMembers(t *testing.T) {
	threeRemoved := Interval{Nodes: 0b100100100, Start: time.Second, End: 2 * time.Second}
	e := Environment{Nodes: make([]Node, 9), Absences: []Interval{threeRemoved}}
	mayBeInherited := func(confirmedBy api.NodeSet, at time.Duration) bool {
		return e.mayBeInherited(&Record{Scope: AsyncScope, ConfirmedBy: confirmedBy, Start: at, End: at + time.Millisecond})
	}
	assert.True(t, mayBeInherited(0b1011, 1500*time.Millisecond))
	assert.False(t, mayBeInherited(0b11, 1500*time.Millisecond))
	assert.False(t, mayBeInherited(0b1011, 3*time.Second))
	assert.False(t, mayBeInherited(threeRemoved.Nodes, 1500*time.Millisecond))
	e.Absences[0].Nodes = 0b100100
	assert.False(t, mayBeInherited(0b1011, 1500*time.Millisecond))
}
