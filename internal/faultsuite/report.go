package faultsuite

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tervola/quorate/internal/history"
)

// Episode is one run of a scenario, from its first fault until the cluster had recovered.
type Episode struct {
	Scenario string        `json:"scenario"`
	Start    time.Duration `json:"start_ns"`
	Duration time.Duration `json:"duration_ns"`
	Statistics
}

// Report is the result of a Run.
type Report struct {
	Seed     uint64         `json:"seed"`
	Duration time.Duration  `json:"duration_ns"`
	Episodes []Episode      `json:"episodes"`
	Losses   []history.Loss `json:"losses"`
	*history.Report
}

// FormatText returns the report as tables.
func (r *Report) FormatText() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	gaps, errorCounts := map[string][]time.Duration{}, map[string]int{}
	for _, episode := range r.Episodes {
		gaps[episode.Scenario] = append(gaps[episode.Scenario], episode.LongestGap.Round(time.Millisecond))
		for _, count := range episode.ErrorCounts {
			errorCounts[episode.Scenario] += count
		}
	}
	fmt.Fprintln(table, "SCENARIO\tRUNS\tMEDIAN GAP\tLONGEST GAP\tERROR REPLIES")
	for _, name := range slices.Sorted(maps.Keys(gaps)) {
		sorted := slices.Sorted(slices.Values(gaps[name]))
		fmt.Fprintf(table, "%s\t%d\t%v\t%v\t%d\n", name, len(sorted), sorted[len(sorted)/2], sorted[len(sorted)-1], errorCounts[name])
	}
	fmt.Fprintln(table, "\nOBSERVED\tCOUNT")
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(table, "%s\t%d\n", name, r.Counts[name])
	}
	fmt.Fprintln(table, "\nPROMISE\tCHECKS\tVIOLATIONS")
	for _, promise := range slices.Sorted(maps.Keys(r.Verdicts)) {
		fmt.Fprintf(table, "%s\t%d\t%d\n", promise, r.Verdicts[promise].CheckCount, r.Verdicts[promise].ViolationCount)
	}
	fmt.Fprintf(table, "\nSeed %d, %v, %.0f receipts/s.\n", r.Seed, r.Duration.Round(time.Second), float64(r.Counts["write OK"])/r.Duration.Seconds())
	for _, violation := range r.ListViolations() {
		fmt.Fprintln(table, "VIOLATION", violation)
	}
	_ = table.Flush() // A strings.Builder never fails.
	return text.String()
}
