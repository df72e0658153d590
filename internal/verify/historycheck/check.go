package historycheck

import (
	"fmt"
	"sync"

	"github.com/tervola/quorate/internal/api"
)

// Promise names a property that Check verifies.
type Promise string

// Promises.
const (
	HonestReceipts   Promise = "P1 receipts state the rule met"
	HonestOutcomes   Promise = "P1 outcomes state the rule met"
	ConfirmedOnDisk  Promise = "P1 confirming nodes hold the write"
	FloorRespected   Promise = "P2 no commit below the floor"
	MinimumRespected Promise = "P2 no receipt below the minimum rule"
	FailuresInert    Promise = "P2 failed writes have no effect"
	SingleLeader     Promise = "P3 one write leader"
	OrderedApply     Promise = "P4 replicas apply a prefix"
	ExactLosses      Promise = "P5 losses are permitted and reported"
	DeclaredLosses   Promise = "P5 no loss without declare-lost"
	Serializable     Promise = "strict serializability"
	Linearizable     Promise = "linearizability without positions"
	ExactSnapshots   Promise = "a snapshot is the state at its position"
	AtMostOnce       Promise = "at most once"
	FinalOutcomes    Promise = "conflicts, cancellations and errors are final"
	DistinctRequests Promise = "an ID names one request"
	ReplaysMarked    Promise = "replayed marks each later receipt"
	TimelyExpiry     Promise = "no row expires early"
	PipelineOrder    Promise = "pipeline order"
	FinalState       Promise = "final rows follow from the writes"
	ValidReplies     Promise = "valid replies"
)

const (
	maxExampleCount       = 16
	maxParallelShardCount = 16
)

// PromiseResult is the result for one Promise.
type PromiseResult struct {
	CheckCount     int `json:"check_count"`
	ViolationCount int `json:"violation_count"`
	// Examples describes the first few violations.
	Examples []string `json:"examples,omitempty"`
}

// Report is the result of Check.
type Report struct {
	PromiseResults map[Promise]*PromiseResult `json:"verdicts"`
	// Counts says how often each reply and each rare path occurred.
	Counts map[string]int `json:"counts"`
}

func newReport() *Report { return &Report{map[Promise]*PromiseResult{}, map[string]int{}} }

func (r *Report) getPromiseResult(promise Promise) *PromiseResult {
	promiseResult := r.PromiseResults[promise]
	if promiseResult == nil {
		promiseResult = new(PromiseResult)
		r.PromiseResults[promise] = promiseResult
	}
	return promiseResult
}

// expect counts one check of promise, and a violation unless holds. It returns holds.
func (r *Report) expect(promise Promise, holds bool, format string, arguments ...any) bool {
	promiseResult := r.getPromiseResult(promise)
	promiseResult.CheckCount++
	if !holds {
		promiseResult.ViolationCount++
		if len(promiseResult.Examples) < maxExampleCount {
			promiseResult.Examples = append(promiseResult.Examples, fmt.Sprintf(format, arguments...))
		}
	}
	return holds
}

func (r *Report) addReport(other *Report) {
	for promise, added := range other.PromiseResults {
		promiseResult := r.getPromiseResult(promise)
		promiseResult.CheckCount += added.CheckCount
		promiseResult.ViolationCount += added.ViolationCount
		promiseResult.Examples = append(promiseResult.Examples,
			added.Examples[:min(len(added.Examples), maxExampleCount-len(promiseResult.Examples))]...)
	}
	for name, count := range other.Counts {
		r.Counts[name] += count
	}
}

// ListViolations returns the examples of every violated promise.
func (r *Report) ListViolations() (violations []string) {
	for promise, promiseResult := range r.PromiseResults {
		for _, example := range promiseResult.Examples {
			violations = append(violations, fmt.Sprintf("%s: %s", promise, example))
		}
	}
	return violations
}

// checker checks one shard. All but its Report is shared between shards.
type checker struct {
	*Environment
	*Report
	order  *realTimeOrder
	groups []api.NodeSet // By node index.
	epochs epochSpans
}

// Check verifies the history in directory, which must include the final scan's Marker and Final records.
func Check(directory string, environment *Environment) (*Report, error) {
	epochs, err := readEpochSpans(directory, environment)
	if err != nil {
		return nil, err
	}
	total := checker{
		Environment: environment, Report: newReport(), order: newRealTimeOrder(environment.Duration), epochs: epochs,
	}
	for i := range environment.Nodes {
		total.groups = append(total.groups, environment.GetGroup(uint8(i)))
	}
	for _, span := range epochs {
		if span.startedBy != 0 {
			total.Counts["epochs"]++
		}
	}
	var mutex sync.Mutex
	err = visitShards(func(shard int) error {
		items, err := readShard(directory, shard)
		c := total
		c.Report = newReport()
		for item, records := range items {
			c.checkItem(item, records)
		}
		mutex.Lock()
		defer mutex.Unlock()
		total.addReport(c.Report)
		return err
	})
	if err != nil {
		return nil, err
	}
	total.order.checkOrder(total.Report)
	total.checkDeclarations()
	return total.Report, nil
}

func (c *checker) checkItem(item Item, records []*Record) {
	t := buildTimeline(item, records)
	for i := range t.applied {
		c.checkAppliedWrite(t, i)
	}
	for _, record := range records {
		if record.Kind == Marker || record.Kind == Final {
			continue
		}
		c.expect(ValidReplies, record.Result != Invalid, "unexpected error or malformed reply: %v", record)
		switch {
		case record.Kind.IsWrite():
			c.Counts["write "+record.Result.String()]++
			c.checkAttempt(t, record)
		case record.Kind.IsRead():
			c.Counts["read "+record.Result.String()]++
			c.checkRead(t, record)
		case record.Kind == Snapshot:
			c.checkSnapshot(record)
		default:
			c.Counts[record.Kind.String()+" "+record.Result.String()]++
			c.checkQuery(t, record)
		}
	}
	c.checkFinalState(t)
	c.checkPipelineOrder(records)
	c.checkLinearizable(t, records)
}
