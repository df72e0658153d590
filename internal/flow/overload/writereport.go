package overload

import (
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// writePeriod divides the writes by their arrival. One is late unless it is answered in its own period or the next.
const writePeriod = 100 * time.Millisecond

// WriteReport tells the leader what has become of the writes that have reached one server since its last report. The
// leader cannot see those that wait there or are refused, and refusals remove the load that it could measure instead.
type WriteReport struct {
	WriteCount uint64
	// RefusedCount of them were refused on arrival. LateCount others have failed, or had no answer in time.
	RefusedCount, LateCount uint64
}

// Add adds the counts of other to r.
func (r *WriteReport) Add(other WriteReport) {
	r.WriteCount += other.WriteCount
	r.RefusedCount += other.RefusedCount
	r.LateCount += other.LateCount
}

// WriteMeter produces a server's reports. It counts a write as late without waiting for its answer, which may never come.
// The zero value is ready to use. CountRefusal is safe on any goroutine; the other methods belong to the server's loop.
type WriteMeter struct {
	refusedCount atomic.Uint64
	// open holds the period with periodIndex and the one before, whose unanswered writes count as late so far.
	open        [2]WriteReport
	periodIndex int64
	// closed sums the earlier periods since the last report.
	closed WriteReport
}

// CountRefusal counts a request that is refused on arrival.
func (m *WriteMeter) CountRefusal(request *api.Request) {
	if request.Kind == api.KindWrite {
		m.refusedCount.Add(1)
	}
}

// CountStart counts an admitted request, before any wait for credit.
func (m *WriteMeter) CountStart(ticket *Ticket) {
	if ticket.isWrite {
		m.findPeriod(ticket).Add(WriteReport{WriteCount: 1, LateCount: 1})
	}
}

// CountAnswer follows CountStart. err is nil for a success.
func (m *WriteMeter) CountAnswer(ticket *Ticket, err *api.Error) {
	hasFailed := err != nil && (err.Code == api.CodeRefused || err.Code == api.CodeAborted || err.Code == api.CodeUnknown)
	if !ticket.isWrite || hasFailed {
		return
	}
	if period := m.findPeriod(ticket); period != &m.closed && period.LateCount > 0 {
		period.LateCount--
	}
}

func (m *WriteMeter) findPeriod(ticket *Ticket) *WriteReport {
	if age := m.periodIndex - int64(ticket.StartedAt/writePeriod); age < int64(len(m.open)) {
		return &m.open[max(age, 0)]
	}
	return &m.closed
}

// Advance closes the periods that have ended. It precedes each group of calls of CountStart.
func (m *WriteMeter) Advance(now host.Time) {
	periodIndex := int64(now / writePeriod)
	for range min(periodIndex-m.periodIndex, int64(len(m.open))) {
		refusedCount := m.refusedCount.Swap(0)
		m.closed.Add(m.open[1])
		m.closed.Add(WriteReport{WriteCount: refusedCount, RefusedCount: refusedCount})
		m.open = [2]WriteReport{1: m.open[0]}
	}
	m.periodIndex = max(m.periodIndex, periodIndex)
}

// TakeReport returns the periods that have closed since its last call.
func (m *WriteMeter) TakeReport(now host.Time) WriteReport {
	m.Advance(now)
	report := m.closed
	m.closed = WriteReport{}
	return report
}
