package sim

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

func TestSeedsWithResubmissionsPass(t *testing.T) {
	summary := RunSeeds(SeedRange{First: firstResubmissionSeed, Count: 5 * resubmissionSeedInterval, WorkerCount: runtime.GOMAXPROCS(0)})
	requireCheckedSeeds(t, &summary)
	for _, name := range []string{"resubmission_checked", "resubmission_skipped_for_newer_write"} {
		assert.Positive(t, summary.Events[name].SeedCount, name)
	}
}

// runResubmission resubmits the writes of epoch 1 through the named node.
func (s *scenario) runResubmission(name string) *resubmissionRun {
	run := s.startResubmission(s.findNode(name), 1)
	s.requireCondition(func() bool { return run.endedAt != 0 })
	return run
}

func (s *scenario) requireResubmission(name string, expectedStates ...string) {
	s.t.Helper()
	run := s.runResubmission(name)
	require.NoError(s.t, run.err)
	var states []string
	for _, result := range run.results {
		states = append(states, result.State)
	}
	require.Equal(s.t, expectedStates, states, "%+v", run.results)
}

// loseTransactions has b1 acknowledge each of transactions, and loses them with a1 after fenceDuration.
func (s *scenario) loseTransactions(fenceDuration time.Duration, transactions ...[]api.Operation) {
	s.confineLog("a1")
	for _, operations := range transactions {
		s.requireSuccess(s.startCall("b1", newWrite("async", operations...)))
	}
	s.destroyLeader()
	s.runFor(fenceDuration)
	s.declareLeaderLost()
}

func newDelete(table, key string) api.Operation {
	return api.Operation{Kind: api.OpDelete, Table: []byte(table), Key: []byte(key)}
}

func newPatch(table, key, patch string) api.Operation {
	return api.Operation{Kind: api.OpPatch, Table: []byte(table), Key: []byte(key), Value: []byte(patch)}
}

// loseUniqueValueMove loses four writes. The guard of the second needs the tombstone of the first, and the third takes
// the value that the second frees. The fourth depends on none.
func (s *scenario) loseUniqueValueMove() {
	s.createIndex("events", "reference")
	s.commitWrite("all", newPut("events", "draft", "{}"), newPut("events", "first", `{"reference":1}`))
	s.loseTransactions(0,
		[]api.Operation{newDelete("events", "draft")},
		[]api.Operation{newPut("events", "draft", "{}"), newDelete("events", "first")},
		[]api.Operation{newPut("events", "second", `{"reference":1}`)},
		[]api.Operation{newIncrement("events", "count")})
	s.queryKeys("events", "reference")
}

// F904.
func TestResubmissionThroughALaggingNodeKeepsTheOrderOfAUniqueValue(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.loseUniqueValueMove()
	s.findNode("c3").extraDiskDelay = 30 * time.Millisecond
	const resubmitted = lostlist.ResultResubmitted
	s.requireResubmission("c3", resubmitted, resubmitted, resubmitted, resubmitted)
	s.requireValue("events", "second", `{"reference":1}`)
}

// F1052: a skip would be permanent once a later write has changed one of its keys.
func TestResubmissionStopsOnANodeThatStaysBehind(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.loseUniqueValueMove()
	s.blockDelivery("c3", host.ChannelReplication)
	require.Equal(t, api.ErrorBehind, api.GetErrorReason(s.runResubmission("c3").err))
	s.network.removeAllFaults()
	const resubmitted = lostlist.ResultResubmitted
	s.requireResubmission("b1", lostlist.ResultCommitted, resubmitted, resubmitted, resubmitted)
}

// F905.
func TestExpiryAfterTheLossIsNoNewerWrite(t *testing.T) {
	const held, confirmed = `{"n":1,"s":"a"}`, `{"n":1,"s":"b"}`
	confirm, extend := newPut("events", "hold", confirmed), newPatch("events", "hold", `{"s":"b"}`)
	extend.TTLSeconds = 600
	requireVersion := func(operation api.Operation) api.Operation {
		operation.Condition = api.IfVersion
		return operation
	}
	for name, test := range map[string]struct {
		operation     api.Operation
		expectedValue string
	}{
		"put":                 {confirm, confirmed},
		"put with a version":  {requireVersion(confirm), confirmed},
		"delete":              {requireVersion(newDelete("events", "hold")), ""},
		"check":               {newVersionCheck("events", "hold", api.Position{}), ""},
		"patch with a TTL":    {requireVersion(extend), confirmed},
		"patch without a TTL": {newPatch("events", "hold", `{"s":"b"}`), ""},
	} {
		t.Run(name, func(t *testing.T) {
			s, hold := newScenario(t, threeByThree), newPut("events", "hold", held)
			hold.TTLSeconds = 2
			if version := s.commitWrite("all", hold).Position; test.operation.Condition == api.IfVersion {
				test.operation.Version = version
			}
			s.loseTransactions(2*time.Second, []api.Operation{test.operation, newPut("events", "booking", "1")})
			s.runFor(time.Second)
			s.requireValue("events", "hold", "")
			s.requireResubmission("b1", lostlist.ResultResubmitted)
			s.runFor(2 * time.Second)
			s.requireValue("events", "hold", test.expectedValue)
			s.requireValue("events", "booking", "1")
		})
	}
}

func TestExpiryOfANewerRowKeepsALostWriteOut(t *testing.T) {
	s, newer := newScenario(t, threeByThree), newPut("events", "k", "2")
	s.loseTransactions(0, []api.Operation{newPut("events", "k", "1")})
	newer.TTLSeconds = 1
	s.commitWrite("majority", newer)
	s.runFor(2 * time.Second)
	s.requireResubmission("b1", lostlist.ResultSkipped)
}

// forgetfulRetention outlasts a failover and a fence.
const forgetfulRetention = 10 * time.Second

func newForgetfulScenario(t *testing.T, members topology, colocatedNodes ...string) *scenario {
	config := newScenarioConfig(members)
	config.requestIDRetention, config.colocatedNodes = forgetfulRetention, colocatedNodes
	return startScenario(t, config)
}

func (s *scenario) forgetRequestIDs() {
	for range 10 {
		s.commitWrite("majority", newPut("sailings", "tick", "1"))
		s.runFor(forgetfulRetention / 4)
	}
}

// mirrorWithoutReceipt loses a write under a generated ID, which the mirror lists while its gateway a2 delays the receipt
// and is then paused.
func (s *scenario) mirrorWithoutReceipt(operation api.Operation) (write *call, resume func()) {
	s.confineLog("a1")
	s.commitUnsafeWrite("a2", "first", "1")
	others := ^newNodeSet(s.getNodes("a1,a2")...)
	s.dropMessages(matchChannels(matchOneWay(others, ^others), host.ChannelRequest))
	write = s.startCall("a2", newWrite("async", operation))
	s.runFor(20 * time.Millisecond)
	require.False(s.t, write.isCompleted())
	gatewayHost := s.findNode("a2").process.gatewayHost
	gatewayHost.setPaused(true)
	s.destroyLeader()
	s.declareLeaderLost()
	return write, func() { gatewayHost.setPaused(false) }
}

// F925.
func TestMirroredWriteUnderAGeneratedIDGetsNoFinalError(t *testing.T) {
	s := newForgetfulScenario(t, threeByThree, "a1", "a2")
	insert := newPut("events", "k", "1")
	insert.Condition = api.IfAbsent
	write, resume := s.mirrorWithoutReceipt(insert)
	s.requireSuccess(s.startCall("c1", newWrite("majority", newPut("events", "k", "2"))))
	resume()
	s.requireErrorText(api.CodeUnknown, "expected no value", write)
}

// F1053.
func TestMirroredWriteIsNotResubmittedAfterItsGatewaysResend(t *testing.T) {
	s := newForgetfulScenario(t, threeByThree, "a1", "a2")
	write, resume := s.mirrorWithoutReceipt(newIncrement("events", "k"))
	resume()
	s.requireSuccess(write)
	s.forgetRequestIDs()
	s.requireResubmission("b1", lostlist.ResultResubmitted, lostlist.ResultSkipped)
	s.requireValue("events", "k", "1")
}

// F1051: the tombstones and the flags of IDs end with the acknowledgement.
func TestResubmissionStopsOnceItsLossIsAcknowledged(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("all", newPut("events", "k", "1"))
	s.loseTransactions(0, []api.Operation{newPut("events", "k", "2")})
	outdated := newNodeSet(s.findNode("c3"))
	s.dropMessages(matchChannels(matchOneWay(^outdated, outdated), host.ChannelControl))
	s.proposeOn(s.findLeader(), metadata.Command{AcknowledgeLosses: 1}, nil)
	s.runFor(50 * time.Millisecond)
	require.ErrorContains(t, s.runResubmission("c3").err, "is acknowledged")
	s.requireValue("events", "k", "1")
}

func TestResubmissionOfAWriteWhoseResendHasConflictedIsSkipped(t *testing.T) {
	s, insert := newScenario(t, threeByThree), newPut("events", "k", "1")
	insert.Condition = api.IfExists
	s.commitWrite("all", newPut("events", "k", "0"))
	check := api.Operation{Kind: api.OpCheck, Condition: api.IfAbsent, Table: []byte("events"), Key: []byte("other")}
	write := newIDWrite("alice", "x", "async", check, insert)
	s.confineLog("a1")
	s.requireSuccess(s.startCall("b1", write))
	s.destroyLeader()
	s.declareLeaderLost()
	s.commitWrite("majority", newPut("events", "other", "1"))
	s.requireError(api.CodeConflict, s.startCall("b1", write))
	s.commitWrite("majority", newDelete("events", "other"))
	run := s.runResubmission("b1")
	require.NoError(t, run.err)
	require.Contains(t, fmt.Sprint(run.results), "has ended in CONFLICT")
}

func TestEveryConditionOnAnExpiredRowNamesItsVersion(t *testing.T) {
	s, hold, confirm := newScenario(t, threeByThree), newPut("events", "hold", "1"), newPut("events", "hold", "2")
	hold.TTLSeconds = 2
	confirm.Condition, confirm.Version = api.IfVersion, s.commitWrite("all", hold).Position
	s.loseTransactions(2*time.Second, []api.Operation{newVersionCheck("events", "hold", confirm.Version), confirm})
	s.runFor(time.Second)
	s.requireResubmission("b1", lostlist.ResultResubmitted)
	s.requireValue("events", "hold", "2")
}
