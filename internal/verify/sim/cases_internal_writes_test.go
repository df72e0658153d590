package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
	"github.com/tervola/quorate/internal/host"
)

// slowLinkRate is in bytes per second. The leader's link carries each internal write once per replica.
const slowLinkRate = 400_000

// requireWritesUntil sends small writes until isDone, and requires that all of them succeed.
func (s *scenario) requireWritesUntil(timeout time.Duration, isDone func() bool) {
	s.t.Helper()
	s.output = nil
	s.network.coalescesMessages = true
	for _, n := range s.listMembers((*node).isDataNode) {
		s.network.limitUplink(n, slowLinkRate)
	}
	var writes []*call
	for deadline := s.now + timeout; !isDone(); {
		require.Less(s.t, s.now, deadline)
		require.Nil(s.t, s.failure)
		writes = append(writes, s.runWrites("a3", "majority", 200*time.Millisecond)...)
	}
	for _, write := range writes {
		s.requireSuccess(write)
	}
}

func TestMassExpiryOnSlowLinksEndsAndLeavesWritesWorking(t *testing.T) {
	const rowCount = 250
	s := newScenario(t, threeNodes)
	for index := range rowCount {
		put := newPut("sailings", fmt.Sprint(index), strings.Repeat("v", 10_000))
		put.TTLSeconds = 3
		s.commitWrite("majority", put)
	}
	s.runFor(time.Second)
	expiredAt := s.now + 3*time.Second
	s.requireWritesUntil(time.Minute, func() bool {
		return s.now > expiredAt && s.getLeaderStatus().ExpiryBacklogSeconds == 0
	})
}

// requireRefusalDuringExpiry lets rowCount incompressible rows expire beside small writes, on a slow link of the leader.
func (s *scenario) requireRefusalDuringExpiry(rowCount, valueBytes int) {
	s.t.Helper()
	s.output = nil
	value := make([]byte, valueBytes)
	for i := range value {
		value[i] = byte(s.random.IntN(256))
	}
	for index := range rowCount {
		put := newPut("sailings", fmt.Sprint(index), string(value))
		put.TTLSeconds = 1
		s.commitWrite("majority", put)
	}
	s.network.coalescesMessages = true
	s.network.limitUplink(s.findLeader(), slowLinkRate)
	writes := s.runWrites("a3", "majority", 8*time.Second)
	s.runFor(5 * time.Second)
	require.True(s.t, slices.ContainsFunc(writes, func(write *call) bool { return write.hasError(api.CodeRefused) }))
}

// These expected failures assert the remainder in journal/bugs/f199-expiry-of-large-rows.md. Correct: every write succeeds.
func TestKnownBugF199ExpiryOfVeryLargeRowsRefusesWrites(t *testing.T) {
	newScenario(t, threeNodes).requireRefusalDuringExpiry(4, slowLinkRate/2) // Two copies take the link one second.
}

func TestKnownBugF199ExpiryOfOneVeryLargeRowRefusesWrites(t *testing.T) {
	newScenario(t, threeNodes).requireRefusalDuringExpiry(1, slowLinkRate) // Each copy takes the link one second.
}

func TestReportOfLostWritesOnSlowLinksEndsAndLeavesWritesWorking(t *testing.T) {
	const writeCount = 100
	s := newScenario(t, topology{1, 5, false})
	s.commitUnsafeWrite("a2", "replicated", "1")
	s.confineLog("a1")
	for index := range writeCount {
		s.commitUnsafeWrite("a2", fmt.Sprint(index), strings.Repeat("v", 10_000))
	}
	s.killNodes("a1")
	s.network.removeAllFaults()
	s.requireWritesUntil(time.Minute, func() bool { return s.eventCounts["gateway_report_ended"] > 0 })
	list := s.readLostWrites(1)
	require.Equal(t, lostlist.StateInDoubt, list.State)
	require.Len(t, list.Writes, writeCount)
}

func TestReportOutlastsARowThatTakesLongerThanTheDefaultTimeout(t *testing.T) {
	s := newScenario(t, topology{1, 5, false})
	s.commitUnsafeWrite("a2", "replicated", "1")
	s.confineLog("a1")
	s.commitUnsafeWrite("a2", "large", strings.Repeat("v", api.MaxValueBytes))
	s.killNodes("a1")
	s.network.removeAllFaults()
	s.network.coalescesMessages = true
	for _, n := range s.nodes {
		s.network.limitUplink(n, slowLinkRate)
	}
	require.True(t, s.waitUntil(time.Minute, func() bool { return s.eventCounts["gateway_report_ended"] > 0 }))
}

func TestMassExpiryYieldsToWritesThatHaveATTL(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.output = nil
	newRow := func(key string, ttlSeconds uint32, byteCount int) api.Request {
		put := newPut("sailings", key, strings.Repeat("v", byteCount))
		put.TTLSeconds = ttlSeconds
		return newWrite("majority", put)
	}
	for index := range 250 {
		s.startCall("a1", newRow(fmt.Sprint(index), 3, 10_000))
		s.runFor(2 * time.Millisecond)
	}
	s.runFor(time.Second)
	leader := s.findLeader()
	s.network.coalescesMessages = true
	s.network.limitUplink(leader, slowLinkRate)
	// The clients' writes take 65% of the leader's link.
	var writes []*call
	for index := range 1500 {
		writes = append(writes, s.startCall(leader.name, newRow(fmt.Sprint("new", index), 3600, 2600)))
		s.runFor(20 * time.Millisecond)
	}
	s.runFor(time.Second)
	for _, write := range writes {
		s.requireSuccess(write)
	}
}

func TestExpiryResumesSoonAfterItsBatchHasWaitedThroughAnOutage(t *testing.T) {
	s := newScenario(t, threeNodes)
	for _, ttlSeconds := range []uint32{1, 3, 6} {
		put := newPut("sailings", fmt.Sprint(ttlSeconds), "v")
		put.TTLSeconds = ttlSeconds
		s.commitWrite("majority", put)
	}
	s.runFor(2 * time.Second)
	leader := newNodeSet(s.findLeader())
	isConfirmation := matchChannels(matchOneWay(^leader, leader), host.ChannelReplication)
	outage := &linkFault{matches: isConfirmation, isBuffering: true}
	s.network.addFault(outage)
	s.runFor(8 * time.Second)
	s.network.removeFault(outage)
	s.requireExpiry(s.structureVersion)
	require.Nil(t, s.failure)
}

func TestExpiryKeepsUpWhenCommitsBecomeSlower(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.output = nil
	leader := newNodeSet(s.findLeader())
	for index := range 2000 {
		if index == 400 {
			isConfirmation := matchChannels(matchOneWay(^leader, leader), host.ChannelReplication)
			s.network.addFault(&linkFault{matches: isConfirmation, delay: 110 * time.Millisecond})
		}
		put := newPut("sailings", fmt.Sprint(index), strings.Repeat("v", 2000))
		put.TTLSeconds = 1
		s.startCall("a1", newWrite("majority", put))
		s.runFor(5 * time.Millisecond)
		require.Zero(t, s.getLeaderStatus().ExpiryBacklogSeconds, index)
	}
}
