package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
)

// F1201: the last ADD has found a stored 0 with a TTL, although the expired row has another value.
func TestLostAddToAStoredZeroExpiresWithItsCounter(t *testing.T) {
	s, counter := newScenario(t, threeByThree), newPut("events", "count", "-1")
	counter.TTLSeconds = 2
	s.commitWrite("all", counter)
	add := newIncrement("events", "count")
	s.loseTransactions(2*time.Second, []api.Operation{add, newPut("events", "other", "1")}, []api.Operation{add})
	s.commitWrite("majority", newPut("events", "other", "newer"))
	s.runFor(time.Second)
	s.requireResubmission("b1", lostlist.ResultSkipped, lostlist.ResultResubmitted)
	s.runFor(2 * time.Second)
	s.requireValue("events", "count", "")
}

// A gateway may retain a write from the receipt of a resend.
func TestEveryReceiptHasTheZeroBasesFromClusterVersion6On(t *testing.T) {
	for _, isBeforeUpgrade := range []bool{false, true} {
		t.Run(fmt.Sprint("isBeforeUpgrade=", isBeforeUpgrade), func(t *testing.T) {
			config := newScenarioConfig(threeNodes)
			expected := api.ZeroBases("").AppendBase(1, api.ZeroBaseStored).AppendBase(2, api.ZeroBaseAbsent)
			if isBeforeUpgrade {
				config.earlierVersion, expected = api.ClusterVersion5, ""
			}
			s := startScenario(t, config)
			s.commitWrite("all", newPut("events", "five", "5"), newPut("events", "zero", "0"))
			write := newIDWrite("", "x", "all", newIncrement("events", "five"), newIncrement("events", "zero"), newIncrement("events", "new"))
			for _, c := range []*call{s.startCall("a2", write), s.startCall("a3", write)} {
				require.Equal(t, expected, s.requireSuccess(c).Receipt.ZeroBases)
			}
			s.runFor(5 * time.Second)
			require.Equal(t, expected, s.requireSuccess(s.startCall("a1", write)).Receipt.ZeroBases, "the store answers")
		})
	}
}
