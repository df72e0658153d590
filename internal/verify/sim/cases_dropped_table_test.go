package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// Every node holds an acknowledged write, and only a1 its decision. Some of its tables are dropped before a1 fails.
func TestFencedIntentOutlivesTheDropOfItsTables(t *testing.T) {
	for name, dropped := range map[string][]string{
		"first": {"bookings"}, "last": {"sailings"}, "both": {"bookings", "sailings"},
	} {
		t.Run(name, func(t *testing.T) {
			config := newScenarioConfig(topology{3, 1, true})
			config.tables = []metadata.Table{{Name: "bookings"}, {Name: "sailings"}, {Name: "events"}}
			s := startScenario(t, config)
			holder := s.findNode("a1")
			s.commitWrite("group_strict", newPut("bookings", "k", "1"), newPut("sailings", "k", "1"))
			s.runFor(150 * time.Millisecond)
			holder.setStalled(true, host.QueueLog)
			request := newWrite("group_strict", newPut("bookings", "k", "2"), newPut("sailings", "k", "2"))
			write := s.startCall("a1", request)
			s.runFor(5 * time.Millisecond)
			s.confineLog("a1")
			holder.setStalled(false, host.QueueLog)
			position := s.requireSuccess(write).Receipt.Position
			for _, table := range dropped {
				s.proposeOn(holder, metadata.Command{DropTable: table}, nil)
				s.requireCondition(func() bool { return s.state.FindTable(table) == nil })
			}
			holder.kill()
			leader := s.waitForLeader(2)
			require.Positive(t, s.eventCounts["inherited_write_suspended"])
			s.restartUntilLifted("a1")
			s.requireSuccess(s.startCall(leader, api.Request{Kind: api.KindAwait, Position: position}))
			for _, table := range s.state.Tables {
				if table.Name != "events" {
					s.requireValue(table.Name, "k", "2")
				}
			}
		})
	}
}

// The final requests begin when only the controller knows that a drop has committed, as in seed 13488975 at c59d2b9.
func TestFinalCheckAwaitsADropThatTheLeaderHasNotSeen(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	s.commitWrite("strict", newPut("events", "k", "1"))
	s.proposeOn(s.findNode("w1"), metadata.Command{DropTable: "events"}, nil)
	s.runFor(s.config.linkDelay / 2) // The entry is sent, but not its commit.
	s.schedule(100*time.Millisecond, s.blockChannel("w1", host.ChannelControl))
	s.requireCondition(func() bool { return s.state.FindTable("events") == nil })
	s.runFinalRequests(s.structureVersion)
	s.oracle.checkHistory()
	require.Nil(t, s.failure)
}
