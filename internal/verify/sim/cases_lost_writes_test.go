package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// commitUnsafeWrite commits an ASYNC write through a gateway. The caller has confined the log to a1.
func (s *scenario) commitUnsafeWrite(gateway, id, value string) (api.Request, api.Position) {
	write := newIDWrite("alice", id, "async", newPut("events", id, value))
	return write, s.requireSuccess(s.startCall(gateway, write)).Receipt.Position
}

// destroyLeader replaces the disk of a1, and waits until the gateways have had time to report behind the fence.
func (s *scenario) destroyLeader() {
	s.killNodes("a1")
	s.findNode("a1").wipeDisk()
	s.network.removeAllFaults()
	s.waitForLeader(2)
	s.runFor(time.Second)
}

func (s *scenario) declareLeaderLost() lostlist.List {
	s.declareLost(s.findNode("a1"))
	s.requireCondition(func() bool { return len(s.state.Losses) == 1 })
	s.runFor(100 * time.Millisecond)
	return s.readLostWrites(1)
}

func TestLostWritesAreListedAlthoughTheirGatewaysEndBehindTheFence(t *testing.T) {
	for _, hasRouters := range []bool{false, true} {
		t.Run(fmt.Sprint("routers=", hasRouters), func(t *testing.T) {
			config := newScenarioConfig(threeByThree)
			config.hasRouters = hasRouters
			s := startScenario(t, config)
			s.commitUnsafeWrite("b1", "replicated", "1")
			s.runFor(50 * time.Millisecond)
			s.confineLog("a1")
			first, firstPosition := s.commitUnsafeWrite("b1", "first", "1")
			s.commitUnsafeWrite("c1", "first", "1") // A resend, which both gateways retain.
			_, lastPosition := s.commitUnsafeWrite("c1", "large", strings.Repeat("x", api.MaxValueBytes))
			s.destroyLeader()
			require.Equal(t, lostlist.StateInDoubt, s.readLostWrites(1).State)
			s.requireOutcome(api.OutcomeInDoubt, api.KindOutcome, first)
			s.killNodes("b1,c1")
			s.startNodes("b1,c1")
			s.runFor(2 * time.Second)

			list := s.declareLeaderLost()
			require.True(t, list.Complete, list.Gaps)
			require.Len(t, list.Writes, 2)
			require.Equal(t, firstPosition, list.Writes[0].Position)
			require.Equal(t, lastPosition, list.Writes[1].Position)
			s.requireOutcome(api.OutcomeLost, api.KindOutcome, first)
			first.User = "bob"
			s.requireOutcome(api.OutcomeNotFound, api.KindOutcome, first)
		})
	}
}

func TestLostWriteListNamesTheGatewayThatEndedWithTheLeader(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	s.commitUnsafeWrite("c1", "unlisted", "1")
	s.commitUnsafeWrite("b1", "listed", "1")
	s.killNodes("c1")
	s.destroyLeader()
	list := s.declareLeaderLost()
	require.False(t, list.Complete)
	require.Len(t, list.Gaps, 1)
	require.Contains(t, list.Gaps[0], "node c1 has not reported")
	require.Len(t, list.Writes, 1)
}

func TestIdleGatewayIsForgottenOnlyOnceItsWritesAreSafe(t *testing.T) {
	s := newScenario(t, threeByThree)
	heal := s.confineLog("a1")
	s.commitUnsafeWrite("b1", "k", "1")
	s.runFor(15 * time.Second)
	require.Len(t, s.state.Gateways, 1)
	require.True(t, s.findNode("b1").process.gateway.MayHavePendingReport())
	heal()
	s.requireCondition(func() bool { return len(s.state.Gateways) == 0 })
	s.runFor(time.Second)
	require.False(t, s.findNode("b1").process.gateway.MayHavePendingReport())
}

func TestUnsafeReceiptWaitsUntilItsGatewayIsRecorded(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	s.commitUnsafeWrite("b1", "first", "1")
	s.stallControlDisks(true)
	unrecorded := s.startCall("c1", newWrite("async", newPut("events", "second", "1")))
	s.commitUnsafeWrite("b1", "third", "1")
	s.requireErrorText(api.CodeUnknown, "has not recorded its gateway", unrecorded)
	s.stallControlDisks(false)
}

func TestMergeDropsTheLostWriteTable(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	write, _ := s.commitUnsafeWrite("b1", "k", "1")
	s.killNodes("a1")
	s.network.removeAllFaults()
	s.waitForLeader(2)
	s.runFor(time.Second)
	require.Len(t, s.readLostWrites(1).Writes, 1)
	s.restartUntilLifted("a1")
	require.Nil(t, s.state.FindLostWriteTable(1))
	require.Empty(t, s.state.Gateways)
	s.requireOutcome(api.OutcomeCommitted, api.KindOutcome, write)
}

func TestStrictWritesRecordNoGateway(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.killNodes("c3")
	s.runWrites("b1", "strict", time.Second)
	require.Equal(t, []metadata.Gateway(nil), s.state.Gateways)
	require.Zero(t, s.state.GatewaySequence)
}

func TestLostWriteListNamesAWriteThatOnlyAQueryHasAcknowledged(t *testing.T) {
	for _, kind := range []api.RequestKind{api.KindAwait, api.KindOutcome, api.KindCancel} {
		t.Run(fmt.Sprint(kind), func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.confineLog("a1")
			acknowledgeWrite := func(write api.Request, position api.Position) {
				query := newIDQuery(kind, write)
				if kind == api.KindAwait {
					query = api.Request{Kind: kind, User: "bob", Position: position, Scope: []byte("async")}
				}
				require.Equal(t, position, s.requireSuccess(s.startCall("c1", query)).GetAcknowledged())
			}
			acknowledgeWrite(s.commitUnsafeWrite("b1", "listed", "1"))
			s.blockDelivery("b1", host.ChannelReply)
			unanswered := newIDWrite("alice", "unanswered", "async", newPut("events", "k", "1"))
			s.startCall("b1", unanswered)
			s.runFor(10 * time.Millisecond)
			position := s.requireSuccess(s.startCall("c1", newGet("events", "k"))).Version
			acknowledgeWrite(unanswered, position)
			s.destroyLeader()

			list := s.declareLeaderLost()
			require.True(t, list.Complete, list.Gaps)
			require.Len(t, list.Writes, 2)
			require.False(t, list.Writes[0].Abridged)
			require.Equal(t, position, list.Writes[1].Position)
			require.True(t, list.Writes[1].Abridged)
			require.Empty(t, list.Writes[1].Operations)
			if kind != api.KindAwait {
				s.requireOutcome(api.OutcomeLost, api.KindOutcome, unanswered)
			}
		})
	}
}

// A fence refuses every resend of a lost write, but admits a write with the same ID to another table. Once that is
// forgotten, OUTCOME must not turn from committed to lost.
func TestForgottenIDIsLostUnlessItWasReusedDuringTheFence(t *testing.T) {
	config := newScenarioConfig(threeByThree)
	config.requestIDRetention = time.Second
	s := startScenario(t, config)
	s.confineLog("a1")
	resent, _ := s.commitUnsafeWrite("b1", "resent", "1")
	reused, _ := s.commitUnsafeWrite("b1", "reused", "1")
	s.destroyLeader()
	require.Len(t, s.readLostWrites(1).Writes, 2)

	s.requireError(api.CodeRefused, s.startCall("b1", resent))
	s.requireSuccess(s.startCall("b1", newIDWrite("alice", "reused", "majority", newPut("bookings", "k", "1"))))
	require.Len(t, s.declareLeaderLost().Writes, 2)
	s.requireOutcome(api.OutcomeCommitted, api.KindOutcome, reused)

	for range 5 {
		s.runFor(config.requestIDRetention)
		s.commitWrite("majority", newPut("bookings", "other", "1"))
	}
	s.requireOutcome(api.OutcomeLost, api.KindOutcome, resent)
	s.requireOutcome(api.OutcomeNotFound, api.KindOutcome, reused)
}
