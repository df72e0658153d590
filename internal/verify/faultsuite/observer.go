package faultsuite

import (
	"slices"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

// maxAtRiskSampleCount bounds the receipts of one epoch that are kept for the final AWAIT.
const maxAtRiskSampleCount = 8192

// Statistics describes what clients saw in a period. Gap and errors count only the requests that should
// stay available while a majority is connected: strict and majority writes to a table that is never fenced.
type Statistics struct {
	ReceiptCount int `json:"receipt_count"`
	AtRiskCount  int `json:"at_risk_count"`
	// LongestGap is the longest time without a receipt on any connection.
	LongestGap time.Duration `json:"longest_gap_ns"`
	// ErrorCounts counts REFUSED, ABORTED and UNKNOWN replies by the node that sent them.
	ErrorCounts map[string]int `json:"error_counts,omitempty"`
	LastError   string         `json:"last_error,omitempty"`
}

type observedVersion struct {
	item    historycheck.Item
	version api.Position
}

type atRiskWrite struct {
	observedVersion
	id uint64
}

// observer keeps what the run needs to know of earlier replies.
type observer struct {
	nodes []historycheck.Node

	mutex           sync.Mutex
	statistics      Statistics
	lastReceiptTime time.Duration
	// latestPosition is the highest of any receipt.
	latestPosition api.Position
	// versions holds the newest version seen of recent items, by getVersionSlot.
	versions []observedVersion
	// atRisk holds a sample of each epoch's receipts with at_risk = 1, which is denser toward its end.
	atRisk map[uint64][]atRiskWrite
}

func newObserver(nodes []historycheck.Node, start api.Position) *observer {
	return &observer{
		nodes: nodes, latestPosition: start,
		versions: make([]observedVersion, len(historycheck.Tables)*activeItemCount), atRisk: map[uint64][]atRiskWrite{},
	}
}

func (o *observer) getLatestPosition() api.Position {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.latestPosition
}

func getVersionSlot(item historycheck.Item) int {
	return int(item.Table)*activeItemCount + int(item.Number%activeItemCount)
}

// getVersion returns a version that item has had; the zero position is its initial absence.
func (o *observer) getVersion(item historycheck.Item) api.Position {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if observed := o.versions[getVersionSlot(item)]; observed.item == item {
		return observed.version
	}
	return api.Position{}
}

func (o *observer) observeReply(r *historycheck.Record, reply resp.Value) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	statistics := &o.statistics
	isAlwaysAvailable := r.Kind.IsWrite() && r.Item.Table == historycheck.StrongTable && r.Scope != historycheck.AllScope
	switch {
	case r.Result == historycheck.OK && r.Kind.IsWrite():
		o.observeReceipt(r)
		if isAlwaysAvailable && !r.Flags.Has(historycheck.Replayed) {
			statistics.LongestGap = max(statistics.LongestGap, r.End-o.lastReceiptTime)
			o.lastReceiptTime = max(r.End, o.lastReceiptTime)
		}
	case r.Result == historycheck.Invalid || (isAlwaysAvailable && isUnavailable(r)):
		if statistics.ErrorCounts == nil {
			statistics.ErrorCounts = map[string]int{}
		}
		statistics.ErrorCounts[o.nodes[r.Gateway].Name]++
		statistics.LastError = reply.GetText()
	}
}

// isUnavailable reports whether a node answered the write r with an error that the request itself did not call for.
func isUnavailable(r *historycheck.Record) bool {
	isLateResend := r.Result == historycheck.StaleSince && r.Attempt > 0
	return !isLateResend && r.Result != historycheck.Conflict && r.Result != historycheck.Cancelled &&
		r.Result != historycheck.Disconnected
}

func (o *observer) observeReceipt(r *historycheck.Record) {
	o.statistics.ReceiptCount++
	if o.latestPosition.Less(r.Position) {
		o.latestPosition = r.Position
	}
	observed := observedVersion{r.Item, r.Position}
	if slot := &o.versions[getVersionSlot(r.Item)]; slot.version.Less(r.Position) {
		*slot = observed
	}
	if !r.Flags.Has(historycheck.AtRisk) {
		return
	}
	o.statistics.AtRiskCount++
	samples := append(o.atRisk[r.Position.Epoch], atRiskWrite{observed, r.ID})
	if len(samples) > maxAtRiskSampleCount {
		isDropped := false
		samples = slices.DeleteFunc(samples, func(atRiskWrite) bool { isDropped = !isDropped; return isDropped })
	}
	o.atRisk[r.Position.Epoch] = samples
}

func (o *observer) takeStatistics(now time.Duration) Statistics {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	statistics := o.statistics
	statistics.LongestGap = max(statistics.LongestGap, now-o.lastReceiptTime)
	o.statistics = Statistics{}
	return statistics
}
