package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/host"
)

// newScenarioWithoutMirrors stays at cluster version 4, where only the leader's own gateway knows its receipts.
func newScenarioWithoutMirrors(t *testing.T, members topology) *scenario {
	config := newScenarioConfig(members)
	config.earlierVersion = api.ClusterVersion4
	return startScenario(t, config)
}

func (s *scenario) listRecordedNodes() (names []string) {
	for _, gateway := range s.state.Gateways {
		names = append(names, gateway.NodeName)
	}
	return names
}

// requireCompleteList requires that list has exactly the writes to keys, in that order.
func (s *scenario) requireCompleteList(list lostlist.List, keys ...string) {
	s.t.Helper()
	require.True(s.t, list.Complete, list.Gaps)
	var listedKeys []string
	for _, write := range list.Writes {
		listedKeys = append(listedKeys, string(write.Operations[0].Key))
	}
	require.Equal(s.t, keys, listedKeys)
}

func TestLostWriteOfTheLeadersOwnClientIsListed(t *testing.T) {
	for _, topology := range []topology{threeByThree, threeNodes, twoByTwo} {
		for _, trustsClocks := range []bool{false, true} {
			t.Run(fmt.Sprint(topology, ",trust_clocks=", trustsClocks), func(t *testing.T) {
				config := newScenarioConfig(topology)
				config.control.TrustClocks = trustsClocks
				s := startScenario(t, config)
				s.confineLog("a1")
				write, _ := s.commitUnsafeWrite("a1", "own", "1")
				mirror := "b1"
				if topology.groupCount == 1 {
					mirror = "a2"
				}
				s.commitUnsafeWrite(mirror, "forwarded", "1")
				require.Equal(t, []string{mirror}, s.listRecordedNodes())
				s.destroyLeader()
				s.requireCompleteList(s.declareLeaderLost(), "own", "forwarded")
				s.requireOutcome(api.OutcomeLost, api.KindOutcome, write)
			})
		}
	}
}

func TestRollbackOfTheOnlyHolderAndGatewayLeavesALossRecord(t *testing.T) {
	s := newScenario(t, threeByThree)
	_, position := s.rollBackAcknowledgedWrite("a1", "a1")
	s.startNodes("a1")
	s.requireLossBefore(position, false)
	s.requireCompleteList(s.readLostWrites(1), "k")
}

func TestWeakWritesContinueAfterAFailureOfTheMirror(t *testing.T) {
	failures := map[string]func(s *scenario){
		"crash":        func(s *scenario) { s.killNodes("b1") },
		"lost_writes":  func(s *scenario) { s.blockDelivery("b1", host.ChannelReply) },
		"whole_group":  func(s *scenario) { s.killNodes("b1,b2,b3") },
		"fast_restart": func(s *scenario) { s.killNodes("b1"); s.startNodes("b1") },
	}
	for name, injectFailure := range failures {
		for _, delay := range []time.Duration{0, 1500 * time.Millisecond} {
			t.Run(fmt.Sprint(name, "/", delay), func(t *testing.T) {
				s := newScenario(t, threeByThree)
				s.confineLog("a1")
				s.commitUnsafeWrite("a1", "before", "1")
				injectFailure(s)
				failedAt := s.now
				s.commitUnsafeWrite("a1", "first", "1")
				require.Less(t, s.now-failedAt, time.Second)
				resumedAt := s.now
				s.commitUnsafeWrite("a1", "second", "1")
				require.Less(t, s.now-resumedAt, 20*time.Millisecond)
				s.runFor(delay)
				s.destroyLeader()
				if list := s.declareLeaderLost(); delay > 0 || name == "lost_writes" || list.Complete {
					s.requireCompleteList(list, "before", "first", "second")
				} else {
					require.GreaterOrEqual(t, len(list.Writes), 2) // The leader has not yet replaced the first mirror.
				}
			})
		}
	}
}

// The write's mirror fails together with the leader, so the list can have only what the second mirror was given.
func TestMirrorOfAnAwaitListsOnlyThePosition(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	_, position := s.commitUnsafeWrite("a1", "first", "1")
	s.killNodes("b1")
	s.requireSuccess(s.startCall("a1", api.Request{Kind: api.KindAwait, Position: position, Scope: []byte("async")}))
	s.destroyLeader()
	list := s.declareLeaderLost()
	require.False(t, list.Complete)
	require.Len(t, list.Writes, 1)
	require.Equal(t, position, list.Writes[0].Position)
	require.Empty(t, list.Writes[0].Operations)
}

func TestReceiptOfTheLeadersOwnClientWaitsForAMirror(t *testing.T) {
	s := newScenario(t, threeNodes)
	heal := s.confineLog("a1")
	s.commitUnsafeWrite("a1", "first", "1")
	s.blockDelivery("a2", host.ChannelReply)
	s.blockDelivery("a3", host.ChannelReply)
	s.requireErrorText(api.CodeUnknown, "no data node on a second machine has retained it",
		s.startCall("a1", newWrite("async", newPut("events", "second", "1"))))
	heal()
	s.commitUnsafeWrite("a1", "safe", "1")
	s.network.removeAllFaults()
}

func TestReceiptOfTheLeadersOwnClientWaitsUntilTheMirrorIsRecorded(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	s.commitUnsafeWrite("c1", "first", "1")
	s.stallControlDisks(true)
	s.requireError(api.CodeUnknown, s.startCall("a1", newWrite("async", newPut("events", "second", "1"))))
	s.stallControlDisks(false)
}

// The deposed leader would pass the answer on, although the mirror has ended its report without that write.
func TestMirrorIgnoresTheWritesOfAnEndedEpoch(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.confineLog("a1")
	s.commitUnsafeWrite("a1", "first", "1")
	leader := newNodeSet(s.findNode("a1"))
	s.network.addFault(&linkFault{
		matches: matchChannels(matchOneWay(leader, ^leader), host.ChannelReply), delay: 1500 * time.Millisecond,
	})
	late := s.startCall("a1", newWrite("async", newPut("events", "late", "1")))
	s.runFor(10 * time.Millisecond)
	s.dropMessages(matchChannels(matchBothWays(leader, ^leader), host.ChannelControl))
	s.requireError(api.CodeUnknown, late)
	s.destroyLeader()
	s.requireCompleteList(s.declareLeaderLost(), "first")
}

func TestLastDataNodeNeedsNoMirror(t *testing.T) {
	s := newScenario(t, twoNodes)
	s.confineLog("a1")
	s.commitUnsafeWrite("a1", "before", "1")
	s.killNodes("b1")
	killedAt := s.now
	s.commitUnsafeWrite("a1", "alone", "1")
	require.Less(t, s.now-killedAt, time.Second)
	require.Contains(t, s.listRecordedNodes(), "a1")
}

func TestMirrorIsOnAnotherMachineThanTheLeaderAndItsNeighbor(t *testing.T) {
	config := newScenarioConfig(threeByThree)
	config.colocatedNodes = []string{"a1", "a2"}
	s := startScenario(t, config)
	s.confineLog("a1")
	s.commitUnsafeWrite("a1", "leader", "1")
	s.commitUnsafeWrite("a2", "neighbor", "1")
	s.killNodes("a2")
	s.destroyLeader()
	s.requireCompleteList(s.declareLeaderLost(), "leader", "neighbor")
}

func TestLostWriteOfARouterOnTheLeadersMachineIsListed(t *testing.T) {
	config := newScenarioConfig(threeByThree)
	config.colocatedNodes, config.routerNode = []string{"a1"}, "a1"
	s := startScenario(t, config)
	s.confineLog("a1")
	s.commitUnsafeWrite("a1", "k", "1")
	s.destroyLeader()
	s.requireCompleteList(s.declareLeaderLost(), "k")
}

func TestStrictWritesOfTheLeadersOwnClientAreNotMirrored(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.runWrites("a1", "majority", time.Second)
	require.Empty(t, s.oracle.batches)
	require.Zero(t, s.state.GatewaySequence)
}

func TestMirrorGetsNoValuesOverAScarceLink(t *testing.T) {
	s := newScenario(t, threeByThree, func(options *engine.Options) {
		options.Replication.FanOut = replication.FanOutStripe
	})
	s.confineLog("a1")
	s.commitUnsafeWrite("a1", "k", "1")
	s.destroyLeader()
	list := s.declareLeaderLost()
	s.requireCompleteList(list, "k")
	require.True(t, list.Writes[0].Abridged)
}

// The mirror gets no value of a write that a3 has stored.
func TestLeaderThatWasOnlyCutOffCompletesTheMirrorsRecords(t *testing.T) {
	config := newScenarioConfig(threeByThree)
	config.tables[2].DeclareLostAfter = time.Second
	s := startScenario(t, config)
	s.confineLog("a1,a3")
	s.commitWrite("async", newPut("events", "k", "1"))
	s.isolateNodes("a1,a3")
	s.requireCondition(func() bool { return len(s.state.Losses) == 1 })
	s.requireCompleteList(s.readLostWrites(1), "k")
	require.True(t, s.readLostWrites(1).Writes[0].Abridged)
	s.network.removeAllFaults()
	s.runFor(2 * time.Second)
	s.requireCompleteList(s.readLostWrites(1), "k")
	require.False(t, s.readLostWrites(1).Writes[0].Abridged)
}

func startScenarioWithLittleMemory(t *testing.T) *scenario {
	config := newScenarioConfig(threeByThree)
	config.gateway.MaxRetainedBytes = 4096
	return startScenario(t, config)
}

func TestLostWriteBeyondTheMemoryLimitIsListedWithoutItsValue(t *testing.T) {
	for _, gateway := range []string{"a1", "b1"} {
		t.Run(gateway, func(t *testing.T) {
			s := startScenarioWithLittleMemory(t)
			s.confineLog("a1")
			s.commitUnsafeWrite(gateway, "small", "1")
			large, _ := s.commitUnsafeWrite(gateway, "large", strings.Repeat("x", 4096))
			s.destroyLeader()
			list := s.declareLeaderLost()
			s.requireCompleteList(list, "small", "large")
			require.False(t, list.Writes[0].Abridged)
			require.True(t, list.Writes[1].Abridged)
			require.Nil(t, list.Writes[1].Operations[0].Value)
			s.requireOutcome(api.OutcomeLost, api.KindOutcome, large)
		})
	}
}

func TestReceiptWaitsWhileNotEvenItsKeysFitInMemory(t *testing.T) {
	s := startScenarioWithLittleMemory(t)
	s.confineLog("a1")
	var keys []string
	for len(keys) < 100 {
		key := fmt.Sprint(len(keys))
		c := s.startCall("b1", newWrite("async", newPut("events", key, strings.Repeat("x", 500))))
		s.requireCondition(func() bool { return c.completedAt != 0 })
		if c.Response.Error != nil {
			s.requireErrorText(api.CodeUnknown, "no memory to retain it", c)
			break
		}
		keys = append(keys, key)
	}
	require.Less(t, len(keys), 100)
	require.LessOrEqual(t, s.findNode("b1").process.gateway.GetStats().RetainedBytes, 2*4096)
	s.destroyLeader()
	s.requireCompleteList(s.declareLeaderLost(), keys...)
}

// No majority stores the log, but one replica does. Its writes then make room for those that only the leader has.
func TestWritesOnASecondDiskUseNoMemoryThatOthersNeed(t *testing.T) {
	s := startScenarioWithLittleMemory(t)
	s.confineLog("a1,a2")
	for i := range 100 {
		s.commitUnsafeWrite("b1", fmt.Sprint(i), strings.Repeat("x", 500))
	}
	s.runFor(100 * time.Millisecond)
	s.confineLog("a1")
	s.commitUnsafeWrite("b1", "last", strings.Repeat("x", 500))
	s.destroyLeader()
	list := s.declareLeaderLost()
	s.requireCompleteList(list, "last")
	require.False(t, list.Writes[0].Abridged)
}

func TestLostWriteListStatesItsOmissionsAfterTheLossOfTwoDisks(t *testing.T) {
	s := startScenarioWithLittleMemory(t)
	s.confineLog("a1,a2")
	for i := range 20 {
		s.commitUnsafeWrite("b1", fmt.Sprint(i), strings.Repeat("x", 500))
	}
	s.killNodes("a2")
	s.findNode("a2").wipeDisk()
	s.destroyLeader()
	s.declareLost(s.findNode("a2"))
	list := s.declareLeaderLost()
	require.Len(t, list.Gaps, 1)
	require.Contains(t, list.Gaps[0], "node b1 could not retain")
}

// F926.
func TestWritesOfAMirrorThatHasEndedAreMirroredAgain(t *testing.T) {
	failures := map[string]func(s *scenario){
		"restart":      func(s *scenario) { s.findNode("b1").stopCleanly(); s.startNodes("b1") },
		"crash":        func(s *scenario) { s.killNodes("b1") },
		"two in a row": func(s *scenario) { s.killNodes("b1"); s.runFor(2 * time.Second); s.killNodes("b2") },
	}
	for name, injectFailure := range failures {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.confineLog("a1")
			keys := []string{"first", "second", "third"}
			for _, key := range keys {
				s.commitUnsafeWrite("a1", key, strings.Repeat("x", 100<<10))
			}
			require.Equal(t, []string{"b1"}, s.listRecordedNodes())
			injectFailure(s)
			s.runFor(2 * time.Second)
			s.startNodes("b1,b2")
			s.destroyLeader()
			list := s.declareLeaderLost()
			s.requireCompleteList(list, keys...)
			for _, write := range list.Writes {
				require.False(t, write.Abridged)
			}
		})
	}
}

func TestListAwaitsAnEndedMirrorThatHadClientsOfItsOwn(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	s.commitUnsafeWrite("a1", "mirrored", "1")
	s.commitUnsafeWrite("b1", "own", "1")
	s.killNodes("b1")
	s.startNodes("b1")
	s.runFor(2 * time.Second)
	s.destroyLeader()
	list := s.declareLeaderLost()
	require.False(t, list.Complete)
	require.Len(t, list.Writes, 1)
}

// F926.
func TestListOutlastsTheLossOfTheLeadersGroup(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	s.commitUnsafeWrite("a1", "k", "1")
	s.killNodes("a2,a3")
	s.destroyLeader()
	s.requireCompleteList(s.declareLeaderLost(), "k")
}

func TestMirrorIsInTheLeadersGroupOnlyIfTrustedClocksAvoidADistantOne(t *testing.T) {
	for trustsClocks, expected := range map[bool]string{false: "b1", true: "a2"} {
		t.Run(expected, func(t *testing.T) {
			s := startDistantScenario(t, trustsClocks)
			s.measureMedianLatency("majority")
			s.confineLog("a1")
			s.commitUnsafeWrite("a1", "k", "1")
			require.Equal(t, []string{expected}, s.listRecordedNodes())
		})
	}
}

// F1180.
func TestLeadersCopiesStayWithinTheirMemory(t *testing.T) {
	for name, writeCount := range map[string]int{"abridged": 8, "omitted": 100} {
		t.Run(name, func(t *testing.T) {
			config := newScenarioConfig(threeByThree)
			config.engine.MaxMirrorCopyBytes = 4096
			s := startScenario(t, config)
			s.confineLog("a1")
			var keys []string
			for i := range writeCount {
				keys = append(keys, fmt.Sprint(i))
				s.commitUnsafeWrite("a1", keys[i], strings.Repeat("x", 1500))
			}
			s.killNodes("b1")
			s.startNodes("b1")
			s.runFor(2 * time.Second)
			s.destroyLeader()
			list := s.declareLeaderLost()
			if name == "omitted" {
				require.False(t, list.Complete)
				require.Less(t, len(list.Writes), len(keys))
				return
			}
			s.requireCompleteList(list, keys...)
			for i, write := range list.Writes {
				require.Equal(t, i > 0, write.Abridged, "write %d", i)
			}
		})
	}
}
