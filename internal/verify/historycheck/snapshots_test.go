package historycheck

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// newSnapshotFixture adds a snapshot that precedes the write "last", and a read of it that follows that write.
func newSnapshotFixture() *fixture {
	f := newFixture()
	concurrent, position := f.records["inherited"], newPosition(2, 28)
	for _, name := range []string{"last", "last marker", "last final"} {
		f.records[name].Position = newPosition(2, 29)
	}
	f.records["snapshot"] = &Record{
		Kind: Snapshot, ID: 100, Position: position, Start: concurrent.Start, End: concurrent.End,
	}
	f.addRecord("at", Record{Kind: At, ID: 101, Argument: position, Position: newPosition(2, 27), HeadID: 12, Counter: 1})
	f.addRecord("expired", Record{Kind: At, ID: 102, Argument: position, Result: Lost})
	f.Duration += time.Second
	return f
}

func TestEachSnapshotViolationIsDetected(t *testing.T) {
	assert.Empty(t, newSnapshotFixture().checkHistory(t, t.TempDir()).ListViolations())
	checkMutations(t, newSnapshotFixture, []mutation{
		{Serializable, "operation 100 started", "snapshot", func(_ *fixture, r *Record) { r.Position = newPosition(2, 26) }},
		{
			Serializable, "operation 100 had already ended", "snapshot", func(_ *fixture, r *Record) {
				r.Position = newPosition(2, 30)
			},
		},
		{ExactSnapshots, "not the state at 2:26", "at", func(_ *fixture, r *Record) { r.Argument = newPosition(2, 26) }},
		{ExactSnapshots, "not the state at 2:30", "at", func(_ *fixture, r *Record) { r.Argument = newPosition(2, 30) }},
	})
}
