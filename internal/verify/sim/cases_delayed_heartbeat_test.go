package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// splitWithDelayedMessages cuts every link for 20 s. It then delivers the messages of the first second, as a socket's
// full buffer does. The links stay cut for a1 until heal.
func (s *scenario) splitWithDelayedMessages(beforeDelivery func()) (heal func()) {
	matchAll := func(*message) bool { return true }
	deliver := s.network.addFault(&linkFault{matches: matchAll, isBuffering: true})
	s.runFor(time.Second)
	buffering := s.network.faults[len(s.network.faults)-1]
	buffering.matches = func(*message) bool { return false }
	endSplit := s.dropMessages(matchAll)
	s.runFor(19 * time.Second)
	beforeDelivery()
	endSplit()
	deliver()
	return s.dropMessages(matchOneWay(api.NodeSet(0).With(s.findNode("a1").index), ^api.NodeSet(0)))
}

// measureTimeErrors runs for duration, and returns the extreme differences of any node's cluster time from the true time.
func (s *scenario) measureTimeErrors(duration time.Duration) (earliest, latest time.Duration) {
	for end := s.now + duration; s.now < end; s.runFor(time.Millisecond) {
		for _, n := range s.nodes {
			timeError := n.process.view.Time.GetUpperBound(n.clock.read(s.now)).Sub(wallOrigin.Add(s.now))
			earliest, latest = min(earliest, timeError), max(latest, timeError)
		}
	}
	return earliest, latest
}

func (s *scenario) assertCorrectTimeFor(duration time.Duration) {
	s.t.Helper()
	earliest, latest := s.measureTimeErrors(duration)
	assert.Greater(s.t, earliest, -10*time.Millisecond)
	assert.Less(s.t, latest, 10*time.Millisecond)
}

func TestDelayedHeartbeatsMoveNoClusterTime(t *testing.T) {
	for _, members := range []topology{threeNodes, twoNodesAlone} {
		t.Run(members.String(), func(t *testing.T) {
			s := newScenario(t, members)
			heal := s.splitWithDelayedMessages(func() {})
			s.assertCorrectTimeFor(2 * time.Second)
			heal()
			s.assertCorrectTimeFor(time.Second)
		})
	}
}

func TestTTLAfterDelayedHeartbeatsStartsAtTheTrueTime(t *testing.T) {
	s := newScenario(t, threeNodes)
	var writes []*call
	s.splitWithDelayedMessages(func() {
		for _, name := range []string{"a2", "a3"} {
			writes = append(writes, s.startCall(name, newWrite("majority", newExpiringPut(name, "1", 10))))
		}
	})
	for _, write := range writes {
		s.requireSuccess(write)
		row := s.requireSuccess(s.startCall("a2", newGet("bookings", string(write.Request.Operations[0].Key))))
		start := time.UnixMilli(row.ExpiresAt).Add(-10 * time.Second)
		require.WithinRange(t, start, wallOrigin.Add(write.invokedAt-time.Millisecond), wallOrigin.Add(write.completedAt))
	}
}

// A heartbeat that is behind a member's own time looks delayed, so only the leader's measurement can correct the member.
func TestMemberWhoseClocksJumpReturnsToTheClusterTime(t *testing.T) {
	s := newScenario(t, threeNodes)
	member := s.findNode("a3")
	s.oracle.clockFaults.jumpEpoch = s.state.Epoch
	member.clock.offset += time.Hour
	member.setWallError(time.Hour)
	s.runFor(200 * time.Millisecond)
	s.assertCorrectTimeFor(time.Second)

	s.killNodes("a3")
	s.startNodes("a3")
	s.requireCondition(func() bool { return member.process.view.Time.MeasuredAt != 0 })
	s.assertCorrectTimeFor(time.Second)
}

// Each answer's round trip is 2 s, so its reading may be that old, or new. Two nodes cannot fail over, and a1 resigns
// only after 3 s.
func TestAnswersToDelayedHeartbeatsMoveNoClusterTime(t *testing.T) {
	s := newScenario(t, twoNodesAlone)
	fromLeader := matchOneWay(api.NodeSet(0).With(s.findNode("a1").index), ^api.NodeSet(0))
	buffering := &linkFault{matches: fromLeader, isBuffering: true}
	deliver := s.network.addFault(buffering)
	s.runFor(2 * time.Second)
	buffering.buffered = buffering.buffered[:len(buffering.buffered)/20]
	deliver()
	s.dropMessages(fromLeader)
	s.assertCorrectTimeFor(time.Second)
}

// The leader takes the age of a reading that agrees best with its own clock, which is the least if that clock is behind.
func TestTTLDoesNotStartEarlyWithASlowLeaderClockAndDelayedMessages(t *testing.T) {
	for _, members := range []topology{threeNodes, twoNodesAlone} {
		for _, wallError := range []time.Duration{-60 * time.Millisecond, -time.Hour} {
			for _, direction := range []string{"heartbeats", "answers"} {
				t.Run(fmt.Sprint(members, " ", wallError, " ", direction), func(t *testing.T) {
					s := newScenario(t, members)
					leader := s.findNode("a1")
					leader.setWallError(wallError)
					senders := api.NodeSet(0).With(leader.index)
					if direction == "answers" {
						senders = ^senders
					}
					s.network.addFault(&linkFault{matches: matchOneWay(senders, ^senders), delay: 120 * time.Millisecond})
					for i := range 10 {
						write := s.startCall("a1", newWrite("majority", newExpiringPut(fmt.Sprint(i), "1", 10)))
						s.requireSuccess(write)
						row := s.requireSuccess(s.startCall("a1", newGet("bookings", fmt.Sprint(i))))
						start := time.UnixMilli(row.ExpiresAt).Add(-10 * time.Second)
						require.WithinRange(t, start, wallOrigin.Add(write.invokedAt-time.Millisecond),
							wallOrigin.Add(write.completedAt))
					}
				})
			}
		}
	}
}
