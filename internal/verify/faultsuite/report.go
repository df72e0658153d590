package faultsuite

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tervola/quorate/internal/verify/historycheck"
)

// Episode is one run of a scenario, from its first fault until the cluster had recovered.
type Episode struct {
	Scenario string        `json:"scenario"`
	Start    time.Duration `json:"start_ns"`
	Duration time.Duration `json:"duration_ns"`
	Extent   Extent        `json:"extent"`
	// ElectionCount is the number of epochs that began. CauseCount is the number of faults and commands that can have
	// reached a leader.
	ElectionCount int `json:"election_count"`
	CauseCount    int `json:"cause_count"`
	// Limits is nil if none apply.
	Limits *EpisodeLimits `json:"limits"`
	Statistics
}

// Report is the result of a Run.
type Report struct {
	Seed       uint64              `json:"seed"`
	Duration   time.Duration       `json:"duration_ns"`
	Episodes   []Episode           `json:"episodes"`
	Losses     []historycheck.Loss `json:"losses"`
	LostWrites []LostWriteCheck    `json:"lost_writes,omitempty"`
	*historycheck.Report
}

// FormatText returns the report as tables.
func (r *Report) FormatText() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	r.writeScenarios(table)
	fmt.Fprintln(table, "\nOBSERVED\tCOUNT")
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(table, "%s\t%d\n", name, r.Counts[name])
	}
	if len(r.LostWrites) > 0 {
		fmt.Fprintln(table, "\nLOSS IN EPOCH\tRECEIPTS\tFROM SURVIVING GATEWAYS\tLISTED\tCOMPLETE")
	}
	for _, check := range r.LostWrites {
		fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%t\n", check.Epoch, check.ReceiptCount, check.SurvivorCount, check.ListedCount,
			check.Complete)
	}
	fmt.Fprintln(table, "\nPROMISE\tCHECKS\tVIOLATIONS")
	for _, promise := range slices.Sorted(maps.Keys(r.PromiseResults)) {
		fmt.Fprintf(table, "%s\t%d\t%d\n", promise, r.PromiseResults[promise].CheckCount,
			r.PromiseResults[promise].ViolationCount)
	}
	fmt.Fprintf(table, "\nSeed %d, %v, %.0f receipts/s.\n", r.Seed, r.Duration.Round(time.Second),
		float64(r.Counts["write OK"])/r.Duration.Seconds())
	for _, violation := range r.ListViolations() {
		fmt.Fprintln(table, "VIOLATION", violation)
	}
	for _, description := range r.ListExceededLimits() {
		fmt.Fprintln(table, "LIMIT EXCEEDED", description)
	}
	_ = table.Flush() // A strings.Builder never fails.
	return text.String()
}

// writeScenarios writes one row for the episodes of each scenario and extent. Elections are their sums.
func (r *Report) writeScenarios(table io.Writer) {
	rows := map[string][]Episode{}
	for _, episode := range r.Episodes {
		name := episode.Scenario + "\t" + string(episode.Extent)
		rows[name] = append(rows[name], episode)
	}
	fmt.Fprintln(table, "SCENARIO\tEXTENT\tRUNS\tMEDIAN GAP\tLONGEST GAP\tLIMIT\tELECTIONS\tLIMIT\tERROR REPLIES")
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		var gaps []time.Duration
		var electionCount, electionLimit, errorCount int
		gapLimitText, electionLimitText := "none", "none"
		for _, episode := range rows[name] {
			gaps = append(gaps, episode.LongestGap.Round(time.Millisecond))
			electionCount += episode.ElectionCount
			for _, count := range episode.ErrorCounts {
				errorCount += count
			}
			if episode.Limits != nil {
				electionLimit += episode.Limits.ElectionCount
				gapLimitText = episode.Limits.LongestGap.String()
				electionLimitText = strconv.Itoa(electionLimit)
			}
		}
		slices.Sort(gaps)
		fmt.Fprintf(table, "%s\t%d\t%v\t%v\t%s\t%d\t%s\t%d\n", name, len(gaps),
			gaps[len(gaps)/2], gaps[len(gaps)-1], gapLimitText, electionCount, electionLimitText, errorCount)
	}
}
