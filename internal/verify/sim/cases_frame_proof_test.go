package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// deposeFrozenNodes freezes the named nodes, of which a1 is the last, while the others elect a successor and overwrite the key k. The
// frozen nodes then resume in epoch 1, and stay isolated until heal.
func (s *scenario) deposeFrozenNodes(names string) (position api.Position, heal func()) {
	s.commitWrite("all", newPut("bookings", "k", "1"))
	s.runFor(200 * time.Millisecond)
	var resumeFunctions []func()
	for name := range strings.SplitSeq(names, ",") {
		resumeFunctions = append(resumeFunctions, s.freezeNode(name))
	}
	heal = s.isolateNodes(names)
	s.waitForLeader(2)
	position = s.commitWrite("async", newPut("bookings", "k", "2")).Position
	for _, resume := range resumeFunctions {
		resume()
	}
	return position, heal
}

// requireNoAnswerBetweenFrames sends requests that a1 could answer only wrongly, and writes that cause later frames.
func (s *scenario) requireNoAnswerBetweenFrames(position api.Position) {
	s.t.Helper()
	calls := []*call{
		s.startCall("a1", newGet("bookings", "k")),
		s.startCall("a1", newWrite("majority", newVersionCheck("bookings", "k", position))),
	}
	writeCount := len(s.oracle.writeList)
	for i := range 10 {
		s.runFor(2 * time.Millisecond)
		s.startCall("a1", newWrite("majority", newPut("sailings", fmt.Sprint(i), "1")))
	}
	require.Greater(s.t, len(s.oracle.writeList), writeCount, "expected the deposed leader to send frames")
	s.requireNoAnswer(calls...)
}

// Each set of frozen nodes is the largest that lets the others elect a successor. It receives and reports every frame.
func TestFramesOfADeposedLeaderConfirmNoEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		members           topology
		readReplicaGroups []string
		frozen            string
	}{
		"nine data nodes":    {members: threeByThree, frozen: "b1,a3,a2,a1"},
		"two data nodes":     {members: twoDataNodes, frozen: "a1"},
		"four data nodes":    {members: topology{2, 2, true}, frozen: "a2,a1"},
		"five data nodes":    {members: topology{1, 5, false}, frozen: "a2,a1"},
		"with read replicas": {members: threeNodesAndWitness, readReplicaGroups: []string{"a", "a"}, frozen: "r1,r2,a1"},
	} {
		t.Run(name, func(t *testing.T) {
			config := newScenarioConfig(test.members)
			config.readReplicaGroups = test.readReplicaGroups
			s := startScenario(t, config)
			position, _ := s.deposeFrozenNodes(test.frozen)
			s.requireNoAnswerBetweenFrames(position)
		})
	}
}

// The frames reach every node, and only the control plane and the gateways stay partitioned.
func TestSealedNodeReportsNoFrameOfADeposedLeader(t *testing.T) {
	for _, fault := range []string{"none", "restart", "rollback"} {
		t.Run(fault, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			const frozen = "b1,a3,a2,a1"
			images := map[*node]*disk{}
			for _, n := range s.getNodes("c2,c3") {
				images[n] = s.takeImage(n)
			}
			position, heal := s.deposeFrozenNodes(frozen)
			heal()
			side := newNodeSet(s.getNodes(frozen)...)
			s.dropMessages(func(m *message) bool { return m.channel != host.ChannelReplication && matchBothWays(side, ^side)(m) })
			restarted := s.findNode("c3")
			if restarted == s.findLeader() {
				restarted = s.findNode("c2")
			}
			if fault != "none" {
				restarted.kill()
				if fault == "rollback" {
					restarted.rollBackDisk(images[restarted])
					// The node then hears only of epoch 1.
					s.network.removeAllFaults()
					s.isolateNodes(frozen + "," + restarted.name)
				}
				restarted.start()
			}
			s.requireNoAnswerBetweenFrames(position)
		})
	}
}
