package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/flow/pacing"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// One transaction of a report ends with the row that reaches either limit, or that of report.sizer.
	maxReportRowCount, maxReportBytes = 512, 512 << 10
	reportRetryInterval               = 100 * time.Millisecond
	// reportScope outlasts the largest row on a slow link. An aborted row is replicated all the same, and so is its retry.
	reportScope = "MAJORITY CLUSTER ABORT ON (timeout=60s)"
)

// report stores the retained writes of an ended epoch in its lost-write table, with one transaction at a time. It
// starts while the fence stands, so the gateway need not outlive an operator's decision. Its puts are idempotent, and
// its last row is sent only after all others have committed.
//
// A router is a client, so it stores each user's rows under a login of that user, and the last row, which only it may
// write, under none. A write whose user has no login any more counts as omitted.
type report struct {
	// getCredential is Config.GetCredential.
	getCredential func(user string) uint64
	// isReviewDue says that the state may await a report. It is set until that of the last epoch has ended.
	isReviewDue bool
	// router is forward.StreamID.Router, as the leader knows it.
	router uint64
	// rows holds the puts for epoch that have not committed. hasLastRow says that they end the report.
	epoch      uint64
	rows       []api.Operation
	hasLastRow bool
	// user is that of all rows in a router, and lastIndex is then the highest index of that user's converted writes.
	user      string
	lastIndex uint64
	// endedEpoch is the last epoch whose report has ended.
	endedEpoch uint64
	isSending  bool
	// The transaction in progress has sentBytes, and was sent at sentAt. The next one waits for sendAt.
	sentBytes      int
	sentAt, sendAt host.Time
	sizer          pacing.BatchSizer
}

// findDueReport returns the entry of the first epoch for which this gateway must report, or nil.
func (g *Gateway) findDueReport() (awaited *metadata.Gateway) {
	id := metadata.GatewayID{Node: g.view.Self, Run: g.view.Run}
	if g.report.router != 0 {
		id.Node = api.NoNode
		id.Router = g.report.router
	}
	for _, reporter := range append(g.view.State.ListReporters(), g.listUnawaitedReports(id)...) {
		isAwaited := reporter.GatewayID == id && reporter.Epoch > g.report.endedEpoch
		if isAwaited && (awaited == nil || reporter.Epoch < awaited.Epoch) {
			awaited = &reporter
		}
	}
	return awaited
}

// listUnawaitedReports returns an entry for each list that this gateway can add to. A list awaits the mirror in place of
// a gateway on the leader's machine. If that gateway has only been cut off, it still has the values that the mirror may
// lack. A router has no right to a table that does not await it.
func (g *Gateway) listUnawaitedReports(id metadata.GatewayID) (entries []metadata.Gateway) {
	for _, retained := range g.retained {
		hasRows := retained.writes.Len() > 0 || (g.report.epoch == retained.epoch && len(g.report.rows) > 0)
		if hasRows && id.Router == 0 && g.view.State.FindLostWriteTable(retained.epoch) != nil {
			entries = append(entries, metadata.Gateway{Epoch: retained.epoch, GatewayID: id})
		}
	}
	return entries
}

// advanceReport waits for a serving leader, since no earlier epoch can get a fence after that.
func (g *Gateway) advanceReport(now host.Time) {
	r := &g.report
	if !r.isReviewDue || r.isSending || now < r.sendAt || !g.stream.confirmed || !g.leaderHealth.IsServing {
		return
	}
	reporter := g.findDueReport()
	if reporter == nil {
		g.discardRetained(g.view.State.Epoch)
		r.isReviewDue = false
		r.rows = nil
		return
	}
	g.discardRetained(reporter.Epoch)
	if r.epoch != reporter.Epoch {
		r.epoch = reporter.Epoch
		r.rows = nil
		r.hasLastRow = false
		r.lastIndex = 0
		if r.getCredential != nil {
			g.findRetained(r.epoch).sortByUser()
		}
	}
	call := &Call{Done: g.finishReportCall}
	call.Request.Operations = g.selectReportRows(reporter)
	if r.getCredential != nil && r.hasLastRow {
		call.Request.User = reporter.User
	} else if r.getCredential != nil {
		// Without a login, the node denies the rows.
		call.Request.User, call.Request.Credential = r.user, r.getCredential(r.user)
	}
	call.Request.Fingerprint = api.ComputeFingerprint(call.Request.Operations)
	call.Request.Scope = []byte(reportScope)
	r.isSending = true
	r.sentAt = now
	g.Submit(call)
}

// selectReportRows returns a prefix of report.rows, which it extends as needed.
func (g *Gateway) selectReportRows(reporter *metadata.Gateway) []api.Operation {
	r, retained := &g.report, g.findRetained(reporter.Epoch)
	table := []byte(metadata.FormatLostWriteTableName(reporter.Epoch))
	count := 0
	hasCapacity := func() bool { return count < maxReportRowCount && r.sentBytes < min(r.sizer.GetLimit(), maxReportBytes) }
	// The leader flags an ID by the tables of its record, whose first row follows it.
	for r.sentBytes = 0; hasCapacity() || (count > 0 && r.rows[count-1].Key[0] == metadata.LostKindID); count++ {
		for count == len(r.rows) && retained.writes.Len() > 0 && r.mayAppend(retained.writes.Front().User) {
			g.appendReportRows(retained)
		}
		if count == len(r.rows) && (r.hasLastRow || (count > 0 && r.getCredential != nil)) {
			break
		}
		if count == len(r.rows) {
			last := api.Operation{Key: reporter.EncodeReportKey(), Value: lostwrite.EncodeIndex(retained.omittedIndex)}
			r.rows = append(r.rows, last)
			r.hasLastRow = true
		}
		r.rows[count].Table = table
		r.sentBytes += len(r.rows[count].Key) + len(r.rows[count].Value)
	}
	return r.rows[:count:count]
}

// mayAppend reports whether rows of user may share a transaction with r.rows.
func (r *report) mayAppend(user string) bool {
	return r.getCredential == nil || len(r.rows) == 0 || user == r.user
}

// sortByUser lets a router report many writes in each transaction.
func (r *retainedWrites) sortByUser() {
	writes := slices.SortedStableFunc(r.writes.Iter(), func(a, b retainedWrite) int { return cmp.Compare(a.User, b.User) })
	for i, write := range writes {
		r.writes.Set(i, write)
	}
}

// appendReportRows converts the first retained write. It decompresses the values, which may outlive their dictionary.
func (g *Gateway) appendReportRows(retained *retainedWrites) {
	write := retained.popWrite()
	if r := &g.report; write.User != r.user {
		r.user, r.lastIndex = write.User, write.Index
	} else {
		r.lastIndex = max(r.lastIndex, write.Index)
	}
	if write.Record == nil {
		g.report.rows = append(g.report.rows, lostwrite.NewReceiptRow(write.Index, write.User))
		return
	}
	record, err := lostwrite.DecodeRecord(write.Record)
	for i := 0; err == nil && g.decodeValue != nil && i < len(record.Operations); i++ {
		value, decodeErr := g.decodeValue(record.Operations[i].Value)
		record.Operations[i].Value = value
		if decodeErr != nil {
			err = decodeErr
		}
	}
	if err != nil {
		g.host.Logger().Error("cannot report a write that may be lost",
			"position", api.Position{Epoch: retained.epoch, Index: write.Index}, "error", err)
		retained.recordOmission(write.Index)
		return
	}
	g.report.rows = lostwrite.AppendRows(g.report.rows, write.Index, write.User, &record)
}

func (g *Gateway) finishReportCall(call *Call) {
	r := &g.report
	r.isSending = false
	now := g.host.Now()
	if err := call.Response.Error; err != nil && err.Code == api.CodeNoAuth && r.getCredential != nil && !r.hasLastRow {
		g.findRetained(r.epoch).recordOmission(r.lastIndex)
		r.rows = nil
		return
	}
	if call.Response.Error != nil {
		g.host.CountEvent("gateway_report_retry")
		r.sizer.RecordFailure()
		r.sendAt = now + reportRetryInterval
		return
	}
	r.sendAt = now + r.sizer.RecordBatch(r.sentBytes, now-r.sentAt)
	r.rows = r.rows[len(call.Request.Operations):]
	if len(r.rows) == 0 && r.hasLastRow {
		g.host.CountEvent("gateway_report_ended")
		r.endedEpoch = r.epoch
	}
}
