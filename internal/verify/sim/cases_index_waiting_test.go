package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// F966: the build meets the row of a write that waits for a dead node. That row is first, in the middle or last.
func TestBuildDelaysOnlyTheKeyOfAWaitingWrite(t *testing.T) {
	for _, name := range []string{"status", "reference"} {
		for _, key := range []string{"a", "k", "z"} {
			for _, isDelete := range []bool{false, true} {
				for _, isAborted := range []bool{false, true} {
					t.Run(fmt.Sprintf("%s,%s,delete=%t,abort=%t", name, key, isDelete, isAborted), func(t *testing.T) {
						checkBuildBesideWaitingWrite(t, name, key, isDelete, isAborted)
					})
				}
			}
		}
	}
}

func checkBuildBesideWaitingWrite(t *testing.T, name, key string, isDelete, isAborted bool) {
	s := newScenario(t, threeByThree)
	newRowPut := func(key string, number int) api.Operation {
		return newPut("bookings", key, fmt.Sprintf(`{"group":%d,"reference":%[1]d}`, number))
	}
	expiring := newRowPut("e", 3)
	expiring.TTLSeconds = 1
	s.commitWrite("majority", newRowPut("b", 1), newRowPut("y", 2), expiring, newRowPut(key, 4))
	leader, operation, expected := s.findLeader(), newRowPut(key, 5), []string{"b", "y", key}
	if isDelete {
		operation = newDelete("bookings", key)
	}
	leader.setStalled(true, host.QueueBulk)
	s.createIndex("bookings", name)
	waiting := s.startSuspendedWrite("ALL CLUSTER ABORT ON (timeout=8s)", operation)
	leader.setStalled(false, host.QueueBulk)
	s.runFor(200 * time.Millisecond)
	require.Positive(t, s.eventCounts["index_build_row_changed"])

	s.commitWrite("majority", newRowPut("b", 6), newRowPut("y", 7))
	other := newPut("events", "other", "{}")
	other.TTLSeconds = 2
	s.commitWrite("majority", other)
	s.runFor(3 * time.Second)
	require.False(t, s.requireSuccess(s.startCall(leader.name, newGet("bookings", "e"))).Found)
	require.False(t, s.requireSuccess(s.startCall(leader.name, newGet("events", "other"))).Found)
	indexTable := s.state.FindIndex(s.state.FindTable("bookings").ID, name)
	require.Equal(t, key != "a", s.readIndexProgress(leader.process.store, indexTable.ID).RowCount > 0)
	require.False(t, waiting.isCompleted())

	if isAborted {
		s.requireError(api.CodeAborted, waiting)
	} else {
		s.startNodes("c3")
		if s.requireSuccess(waiting); isDelete {
			expected = expected[:2]
		}
	}
	require.ElementsMatch(t, expected, s.queryKeys("bookings", name))
}
