package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/engine/replication"
)

var comparesFanOuts = flag.Bool("compare-fan-outs", false, "print the latency of each fan-out under each fault")

// TestCompareFanOuts prints the tables of journal/thin-leader.md.
func TestCompareFanOuts(t *testing.T) {
	if !*comparesFanOuts {
		t.Skip("needs -compare-fan-outs")
	}
	modes := append([]replication.FanOut{replication.FanOutAuto, replication.FanOutDirect}, relayedFanOuts...)
	for _, roundTrip := range []time.Duration{nearRoundTrip, distantRoundTrip} {
		for _, linkCopies := range []float64{40, 6} {
			for _, mode := range modes {
				for fault := range replicaFaults {
					name := fmt.Sprintf("%v/link=%v/%v/%s", roundTrip, linkCopies, mode, fault)
					t.Run(name, func(t *testing.T) { printComparison(t, mode, roundTrip, linkCopies, fault) })
				}
			}
		}
	}
}

func printComparison(t *testing.T, mode replication.FanOut, roundTrip time.Duration, linkCopies float64, fault string) {
	s := newStreamScenario(t, threeByThree, mode, roundTrip)
	for _, n := range s.nodes {
		s.network.limitUplink(n, linkCopies*streamRate)
	}
	s.runFor(time.Second)
	offset := len(s.getScopeEvents())
	healthy, faulty, recovering := s.measureFault(fault, "c3")
	require.NotEmpty(t, healthy.calls)
	fmt.Printf("%-60s", t.Name())
	for _, sample := range []streamSample{healthy, faulty, recovering} {
		fmt.Printf(" | p50 %6.1f p99 %6.1f lag %6.1f copies %4.1f messages %3d", sample.getLatency(0.5).Seconds()*1000,
			sample.getLatency(0.99).Seconds()*1000, sample.maxLag.Seconds()*1000,
			sample.getLeaderCopies(), sample.messageCount/len(sample.calls))
	}
	fmt.Printf(" | repairs %d, gaps %d, blamed %v\n",
		s.eventCounts["relay_repaired"], s.eventCounts["replication_gap"], s.listNamedReplicas(offset))
}
