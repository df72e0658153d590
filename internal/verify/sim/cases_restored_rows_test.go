package sim

import (
	"testing"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
)

// F1171: another row has taken the unique value of an expired row that the lost write reads.
func TestRestoredRowIsADuplicateOnlyIfItKeepsItsValue(t *testing.T) {
	const held, moved = `{"n":1,"s":"a"}`, `{"n":2,"s":"a"}`
	move, extend := newPatch("events", "hold", `{"n":2}`), newPatch("events", "hold", `{"s":"b"}`)
	move.TTLSeconds, extend.TTLSeconds = 600, 600
	for name, test := range map[string]struct {
		operations                   []api.Operation
		expectedState, expectedValue string
	}{
		"moved":      {[]api.Operation{move}, lostlist.ResultResubmitted, moved},
		"deleted":    {[]api.Operation{extend, newDelete("events", "hold")}, lostlist.ResultResubmitted, ""},
		"kept":       {[]api.Operation{extend}, lostlist.ResultSkipped, ""},
		"moved back": {[]api.Operation{move, newPatch("events", "hold", `{"n":1}`)}, lostlist.ResultSkipped, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s, hold := newScenario(t, threeByThree), newPut("events", "hold", held)
			s.createIndex("events", "unique_n")
			hold.TTLSeconds = 2
			s.commitWrite("all", hold)
			s.loseTransactions(2*time.Second, test.operations)
			s.runFor(time.Second)
			s.commitWrite("majority", newPut("events", "newer", held))
			s.requireResubmission("b1", test.expectedState)
			s.requireValue("events", "hold", test.expectedValue)
			s.requireError(api.CodeConflict, s.startCall("b1", newWrite("majority", newPut("events", "third", held))))
		})
	}
}
