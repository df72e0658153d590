// Command longtail reads a trace of /debug/confirmations from its standard input. It prints how long the writes waited
// for half of the nodes, for 90% of them and for the last one, and which nodes were last. The leader counts as a node.
package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
)

// frame is one append of the leader.
type frame struct {
	appendedAt            time.Duration
	lastIndex, entryCount uint64
	// confirmations are in the order of their arrival.
	confirmations []confirmation
}

type confirmation struct {
	node  api.NodeID
	delay time.Duration
}

func main() {
	if err := printReport(os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "longtail:", err)
		os.Exit(1)
	}
}

func printReport(input io.Reader, output io.Writer) error {
	trace, err := io.ReadAll(input)
	if err != nil {
		return err
	}
	observations, err := replicastate.DecodeTrace(trace)
	if err != nil {
		return err
	}
	frames, nodes := listCompleteFrames(observations)
	if len(frames) == 0 {
		return errors.New("the trace has no frame that all nodes have confirmed")
	}
	selectRank := func(rank int) func(frame) time.Duration {
		return func(f frame) time.Duration { return f.confirmations[rank-1].delay }
	}
	report := fmt.Sprintf("%d frames of %.0f entries on average. Times are p50; p99 in ms, weighted by entries.\n",
		len(frames), countEntries(frames)/float64(len(frames)))
	for _, rank := range []int{1, len(nodes)/2 + 1, max(len(nodes)*9/10, 1), len(nodes)} {
		report += fmt.Sprintf("%d of %d nodes: %s\n", rank, len(nodes), formatQuantiles(frames, selectRank(rank)))
	}
	getLastDelay := selectRank(len(nodes))
	tailStart := findQuantile(frames, getLastDelay, 0.99)
	tail := slices.DeleteFunc(slices.Clone(frames), func(f frame) bool { return getLastDelay(f) < tailStart })
	for _, node := range nodes {
		getDelay := func(f frame) time.Duration {
			return f.confirmations[slices.IndexFunc(f.confirmations, func(c confirmation) bool { return c.node == node })].delay
		}
		report += fmt.Sprintf("node %d: %s, last for %.0f%% of all entries and %.0f%% of the slowest 1%%\n", node,
			formatQuantiles(frames, getDelay), 100*findLastShare(frames, node), 100*findLastShare(tail, node))
	}
	_, err = io.WriteString(output, report)
	return err
}

// listCompleteFrames omits the first frame, whose size is unknown, and those that a node had not confirmed at the end.
func listCompleteFrames(observations []replicastate.Observation) (frames []frame, nodes []api.NodeID) {
	confirmedCounts := map[api.NodeID]int{}
	var appendedIndex uint64
	for _, o := range observations {
		if o.Node == api.NoNode {
			if appendedIndex != 0 && o.Index > appendedIndex {
				frames = append(frames, frame{appendedAt: o.Time, lastIndex: o.Index, entryCount: o.Index - appendedIndex})
			}
			appendedIndex = max(appendedIndex, o.Index)
			continue
		}
		count := confirmedCounts[o.Node]
		for ; count < len(frames) && frames[count].lastIndex <= o.Index; count++ {
			f := &frames[count]
			f.confirmations = append(f.confirmations, confirmation{o.Node, o.Time - f.appendedAt})
		}
		confirmedCounts[o.Node] = count
	}
	nodes = slices.Sorted(maps.Keys(confirmedCounts))
	return slices.DeleteFunc(frames, func(f frame) bool { return len(f.confirmations) < max(len(nodes), 1) }), nodes
}

func countEntries(frames []frame) (count float64) {
	for _, f := range frames {
		count += float64(f.entryCount)
	}
	return count
}

func findQuantile(frames []frame, getDelay func(frame) time.Duration, quantile float64) (delay time.Duration) {
	remainingCount := quantile * countEntries(frames)
	for _, f := range slices.SortedFunc(slices.Values(frames), func(a, b frame) int { return cmp.Compare(getDelay(a), getDelay(b)) }) {
		delay = getDelay(f)
		if remainingCount -= float64(f.entryCount); remainingCount <= 0 {
			break
		}
	}
	return delay
}

func formatQuantiles(frames []frame, getDelay func(frame) time.Duration) string {
	return fmt.Sprintf("%.1f; %.1f", 1e3*findQuantile(frames, getDelay, 0.5).Seconds(),
		1e3*findQuantile(frames, getDelay, 0.99).Seconds())
}

// findLastShare returns the share of the entries that node was the last to confirm.
func findLastShare(frames []frame, node api.NodeID) float64 {
	lastFrames := slices.DeleteFunc(slices.Clone(frames), func(f frame) bool {
		return f.confirmations[len(f.confirmations)-1].node != node
	})
	return countEntries(lastFrames) / countEntries(frames)
}
