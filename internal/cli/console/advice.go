package console

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tervola/quorate/client"
)

// printedTimeouts selects the rows of the curve, in milliseconds.
var printedTimeouts = []float64{1, 2, 5, 10, 15, 20, 30, 40, 50, 70, 100, 150, 200, 300, 500, 1000, 2000, 5000, 10000}

// formatShare rounds down, so that only a share of 1 reads as 100%.
func formatShare(share float64) string {
	return strconv.FormatFloat(math.Floor(share*1e5+1e-6)/1e3, 'f', -1, 64) + "%"
}

// PrintAdvice prints the advised timeout, the curve and the nodes' costs.
func (c *Console) PrintAdvice(advice client.ScopeAdvice) error {
	return c.printResult(advice, func(r report) {
		longest := advice.Curve[len(advice.Curve)-1]
		if advice.TimeoutMillis == nil {
			r.addLine("No timeout would have given %s strict receipts: %g ms gives %s.",
				formatShare(advice.TargetStrictShare), longest.TimeoutMillis, formatShare(longest.StrictShare))
		} else {
			r.addLine("timeout=%gms is the lowest that would have given %s strict receipts: %s, with a p99 of %g ms.",
				*advice.TimeoutMillis, formatShare(advice.TargetStrictShare), formatShare(*advice.StrictShare), *advice.P99Millis)
		}
		r.addLine("Scope %s, first step %s. Writes: %d, leaders: %d, from %s to %s.", advice.Scope, advice.Rule,
			advice.WriteCount, advice.EpochCount, advice.From.UTC().Format(time.RFC3339), advice.To.UTC().Format(time.RFC3339))
		for _, warning := range advice.Warnings {
			r.addLine("WARNING: %s", warning)
		}
		r.addCurve(advice)
		r.addTable("NODE", "CONFIRMED LAST", fmt.Sprintf("COST AT %g MS", advice.Current.TimeoutMillis))
		for _, node := range advice.Nodes {
			r.addRow(node.Name, formatShare(node.LastShare), formatShare(node.DegradedShare))
		}
	})
}

// addCurve ends with the first row that no longer timeout improves on.
func (r report) addCurve(advice client.ScopeAdvice) {
	r.addTable("TIMEOUT", "STRICT", "P99")
	current, isComplete := advice.Current, false
	isCurrentPrinted := false
	addPoint := func(point client.AdvicePoint, note string) {
		r.addRow(fmt.Sprintf("%g ms", point.TimeoutMillis), formatShare(point.StrictShare),
			fmt.Sprintf("%g ms%s", point.P99Millis, note))
	}
	for _, point := range advice.Curve {
		isCurrent := point.TimeoutMillis == current.TimeoutMillis
		if !isCurrentPrinted && point.TimeoutMillis > current.TimeoutMillis {
			addPoint(current, "  (present)")
		}
		isCurrentPrinted = point.TimeoutMillis >= current.TimeoutMillis
		switch isAdvised := advice.TimeoutMillis != nil && point.TimeoutMillis == *advice.TimeoutMillis; {
		case isAdvised && isCurrent:
			addPoint(point, "  (advised, present)")
		case isAdvised:
			addPoint(point, "  (advised)")
		case isCurrent:
			addPoint(point, "  (present)")
		case !isComplete && slices.Contains(printedTimeouts, point.TimeoutMillis):
			addPoint(point, "")
		default:
			continue
		}
		isComplete = point.StrictShare == advice.Curve[len(advice.Curve)-1].StrictShare
	}
	if !isCurrentPrinted {
		addPoint(current, "  (present)")
	}
}
