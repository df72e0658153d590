package bench

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/base/transitions"
)

const (
	// IntervalLength is the resolution of the timeline, and the step by which the window slides.
	IntervalLength  = 100 * time.Millisecond
	intervalMillis  = int(IntervalLength / time.Millisecond)
	windowLength    = time.Second
	windowIntervals = int(windowLength / IntervalLength)
	// maxViolationExamples bounds Check.Examples.
	maxViolationExamples = 10
)

// Interval holds the writes whose intended send time lies in one IntervalLength of a run.
type Interval struct {
	// Surviving and Faulted partition the latencies by whether a fault named the request's gateway.
	Surviving      Histogram `json:"surviving,omitempty"`
	Faulted        Histogram `json:"faulted,omitempty"`
	FirstStepCount int64     `json:"first_step_count,omitempty"`
	DegradedCount  int64     `json:"degraded_count,omitempty"`
	// TimeoutCount is the part of DegradedCount with the reason "timeout".
	TimeoutCount int64 `json:"timeout_count,omitempty"`
	// Halves splits FirstStepCount and DegradedCount by halfIntervalLength.
	Halves [2]transitions.Bucket `json:"halves"`
	// ReceiptMask has one bit for each millisecond of the interval in which a receipt arrived,
	// whenever its write was sent.
	ReceiptMask [2]uint64 `json:"receipt_mask"`
}

func (i *Interval) addInterval(other *Interval) {
	i.Surviving.addHistogram(other.Surviving)
	i.Faulted.addHistogram(other.Faulted)
	i.FirstStepCount += other.FirstStepCount
	i.DegradedCount += other.DegradedCount
	i.TimeoutCount += other.TimeoutCount
	i.Halves[0].Add(other.Halves[0])
	i.Halves[1].Add(other.Halves[1])
	i.ReceiptMask[0] |= other.ReceiptMask[0]
	i.ReceiptMask[1] |= other.ReceiptMask[1]
}

// combineLatencies returns the latencies on all gateways.
func (i *Interval) combineLatencies() Histogram {
	var all Histogram
	all.addHistogram(i.Surviving)
	all.addHistogram(i.Faulted)
	return all
}

func sumIntervals(intervals []Interval) *Interval {
	var sum Interval
	for i := range intervals {
		sum.addInterval(&intervals[i])
	}
	return &sum
}

// ReceiptCount counts the receipts with one rule and reason.
type ReceiptCount struct {
	Rule   string `json:"rule"`
	Reason string `json:"reason"`
	Count  int64  `json:"count"`
}

// ErrorCount counts the failed operations with one error prefix.
type ErrorCount struct {
	Prefix  string `json:"prefix"`
	Count   int64  `json:"count"`
	Example string `json:"example"`
}

// Check is the outcome of one kind of answer check.
type Check struct {
	Name           string   `json:"name"`
	CheckedCount   int64    `json:"checked_count"`
	ViolationCount int64    `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
	// Error says why the check could not finish.
	Error string `json:"error,omitempty"`
}

// HasPassed reports whether the check finished and found no violation.
func (c *Check) HasPassed() bool { return c.ViolationCount == 0 && c.Error == "" }

func (c *Check) addViolation(format string, arguments ...any) {
	c.ViolationCount++
	if len(c.Examples) < maxViolationExamples {
		c.Examples = append(c.Examples, fmt.Sprintf(format, arguments...))
	}
}

// runCheck returns the Check that perform fills in, with perform's error.
func runCheck(name string, perform func(*Check) error) Check {
	check := Check{Name: name}
	err := perform(&check)
	if err != nil {
		check.Error = err.Error()
	}
	if errors.Is(err, errCommandRejected) {
		check.addViolation("%v", err) // A valid read has failed permanently, as that of a corrupt value does.
	}
	return check
}

// Measurements is the raw record of one or more generators. Merging it loses no precision.
type Measurements struct {
	Intervals []Interval `json:"intervals"`
	// SingleWrites counts again the writes that are no amendment, and so take one request.
	SingleWrites    Histogram      `json:"single_writes"`
	Reads           Histogram      `json:"reads"`
	Queries         Histogram      `json:"queries,omitempty"`
	SchedulingDelay Histogram      `json:"scheduling_delay"`
	FailureDelay    Histogram      `json:"failure_delay,omitempty"`
	Stages          StageSamples   `json:"stages"`
	Receipts        []ReceiptCount `json:"receipts"`
	Errors          []ErrorCount   `json:"errors"`
	Checks          []Check        `json:"checks"`
	ConflictCount   int64          `json:"conflict_count"`
	ReconnectCount  int64          `json:"reconnect_count"`
	ResendCount     int64          `json:"resend_count"`
}

func newMeasurements(duration time.Duration) Measurements {
	return Measurements{
		Intervals: make([]Interval, duration/IntervalLength), Receipts: []ReceiptCount{}, Errors: []ErrorCount{},
	}
}

// addMeasurements merges other, which has at most as many Intervals, into m.
func (m *Measurements) addMeasurements(other *Measurements) {
	for i := range other.Intervals {
		m.Intervals[i].addInterval(&other.Intervals[i])
	}
	m.Reads.addHistogram(other.Reads)
	m.Queries.addHistogram(other.Queries)
	m.SingleWrites.addHistogram(other.SingleWrites)
	m.SchedulingDelay.addHistogram(other.SchedulingDelay)
	m.FailureDelay.addHistogram(other.FailureDelay)
	m.Stages.addSamples(&other.Stages)
	for _, receipts := range other.Receipts {
		m.addReceipts([]byte(receipts.Rule), []byte(receipts.Reason), receipts.Count)
	}
	for _, failures := range other.Errors {
		m.addErrors(failures)
	}
	for _, check := range other.Checks {
		m.addCheck(check)
	}
	m.ConflictCount += other.ConflictCount
	m.ReconnectCount += other.ReconnectCount
	m.ResendCount += other.ResendCount
}

func (m *Measurements) addReceipts(rule, reason []byte, count int64) {
	for i := range m.Receipts {
		if existing := &m.Receipts[i]; existing.Rule == string(rule) && existing.Reason == string(reason) {
			existing.Count += count
			return
		}
	}
	m.Receipts = append(m.Receipts, ReceiptCount{string(rule), string(reason), count})
}

func (m *Measurements) addErrors(failures ErrorCount) {
	index := slices.IndexFunc(m.Errors, func(existing ErrorCount) bool { return existing.Prefix == failures.Prefix })
	if index < 0 {
		m.Errors = append(m.Errors, failures)
		return
	}
	m.Errors[index].Count += failures.Count
}

func (m *Measurements) addCheck(check Check) {
	index := slices.IndexFunc(m.Checks, func(existing Check) bool { return existing.Name == check.Name })
	if index < 0 {
		index = len(m.Checks)
		m.Checks = append(m.Checks, Check{Name: check.Name})
	}
	sum := &m.Checks[index]
	sum.CheckedCount += check.CheckedCount
	sum.ViolationCount += check.ViolationCount
	sum.Examples = append(sum.Examples, check.Examples...)
	sum.Examples = sum.Examples[:min(len(sum.Examples), maxViolationExamples)]
	if sum.Error == "" {
		sum.Error = check.Error
	}
}
