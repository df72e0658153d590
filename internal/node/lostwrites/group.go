package lostwrites

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
)

// A group ends with the write that reaches either limit.
const maxGroupKeyCount, maxGroupBytes = 512, 1 << 20

// writeGroup holds consecutive lost writes of which no two share a key or an ID. None can affect the plan of another,
// so they share their round trips. A unique index can still make one depend on another, so each transaction of a pipeline
// checks that the previous one has committed. The zero value is empty.
type writeGroup struct {
	tasks     []*task
	keys      map[groupKey]bool
	byteCount int
}

// groupKey has no table for the row that marks a resubmission.
type groupKey struct{ table, key string }

// task is the resubmission of one write.
type task struct {
	write *storedWrite
	// request and plan belong to the present attempt.
	request *api.Request
	plan    *writePlan
	// mark is the resubmission's row. It has a Version once it is known to exist.
	mark api.Row
	// An attempt ends either with state and position, or with err.
	state    string
	position api.Position
	err      error
}

func (t *task) hasEnded() bool { return t.state != "" || t.err != nil }

func (t *task) needsAttempt() bool { return errors.Is(t.err, errNeedsAttempt) }

func (t *task) isSkipped() bool {
	_, isSkipped := errors.AsType[skipError](t.err)
	return isSkipped
}

// hasFailed reports whether t stops the operation.
func (t *task) hasFailed() bool { return t.err != nil && !t.needsAttempt() && !t.isSkipped() }

func listGroupKeys(write *storedWrite) []groupKey {
	keys := []groupKey{{key: string(write.encodeResubmissionKey())}}
	for _, operation := range write.Operations {
		keys = append(keys, groupKey{string(operation.Table), string(operation.Key)})
	}
	return keys
}

func (g *writeGroup) accepts(write *storedWrite) bool {
	hasCapacity := len(g.keys) < maxGroupKeyCount && g.byteCount < maxGroupBytes
	return hasCapacity && !slices.ContainsFunc(listGroupKeys(write), func(key groupKey) bool { return g.keys[key] })
}

func (g *writeGroup) addWrite(write *storedWrite) {
	if g.keys == nil {
		g.keys = map[groupKey]bool{}
	}
	for _, key := range listGroupKeys(write) {
		g.keys[key] = true
	}
	g.tasks = append(g.tasks, &task{write: write, err: errNeedsAttempt})
	g.byteCount += write.size
}

// appendResults follows resubmitGroup. Its error is that of the first write that may have committed unnoticed, or else
// of the first that has failed.
func (g *writeGroup) appendResults(results []lostlist.Result) ([]lostlist.Result, error) {
	var firstUnknown, firstFailure error
	for _, t := range g.tasks {
		result := lostlist.Result{
			Position: t.write.position, User: t.write.user, ID: t.write.IDText, State: t.state, NewPosition: t.position,
		}
		switch {
		case t.isSkipped():
			result.State = lostlist.ResultSkipped
			result.Reason = t.err.Error()
		case t.needsAttempt():
			continue
		case t.err != nil:
			failure := describeFailure(t.write, t.err)
			firstFailure = cmp.Or[error](firstFailure, failure)
			if failure.Code == api.CodeUnknown {
				firstUnknown = cmp.Or[error](firstUnknown, failure)
			}
			continue
		}
		results = append(results, result)
	}
	return results, cmp.Or(firstUnknown, firstFailure)
}

// resubmitGroup ends each of tasks, or stops after one has failed.
func (r *resubmitter) resubmitGroup(tasks []*task) {
	remaining, windowSize := slices.Clone(tasks), len(tasks)
	for attemptCount := 0; len(remaining) > 0 && !slices.ContainsFunc(tasks, (*task).hasFailed); {
		first, previousCount := remaining[0], len(remaining)
		if attemptCount == maxAttemptCount {
			first.err = errBehind
			return
		}
		r.scheduler.Sleep(r.ctx, time.Duration(attemptCount)*retryInterval)
		r.runAttempt(remaining[:min(windowSize, len(remaining))])
		remaining = slices.DeleteFunc(remaining, func(t *task) bool { return !t.needsAttempt() })
		// A conflict voids the rest of its pipeline, so a constant window would make many conflicts take quadratic work.
		windowSize = 2*(previousCount-len(remaining)) + 1
		if attemptCount++; !first.needsAttempt() {
			attemptCount = 0
		}
	}
}

func (r *resubmitter) runAttempt(tasks []*task) {
	r.scheduler.RunConcurrently(len(tasks), func(i int) { r.prepareAttempt(tasks[i]) })
	sent, requests := buildPipeline(tasks)
	isInterrupted := false
	for i, response := range r.cluster.Resubmit(r.ctx, requests) {
		t := sent[i]
		if t.acceptResponse(&response); isInterrupted && t.isSkipped() {
			t.err = errNeedsAttempt // Its conflict may be for lack of an earlier write.
		}
		isInterrupted = isInterrupted || t.err != nil
	}
	r.scheduler.RunConcurrently(len(tasks), func(i int) { r.reviewAttempt(tasks[i]) })
	for _, t := range tasks {
		if t.mark.Version != (api.Position{}) {
			r.resubmitted.addRow(&t.mark)
		}
	}
}

// buildPipeline returns the first of tasks that have a request, with their transactions. The others need an attempt.
func buildPipeline(tasks []*task) (sent []*task, requests []api.Request) {
	isComplete := false
	for _, t := range tasks {
		if isComplete = isComplete || t.hasFailed(); t.hasEnded() {
			continue
		}
		request := *t.request
		if len(sent) > 0 {
			markOffset := len(request.Operations) - 1
			request.Operations = slices.Insert(slices.Clone(request.Operations), markOffset, api.Operation{
				Kind: api.OpCheck, Condition: api.IfExists, Table: request.Operations[markOffset].Table,
				Key: sent[len(sent)-1].write.encodeResubmissionKey(),
			})
		}
		// A transaction at the limits begins the next pipeline.
		if isComplete = isComplete || request.ValidateStored() != nil; isComplete {
			t.err = errNeedsAttempt
			continue
		}
		sent, requests = append(sent, t), append(requests, request)
	}
	return sent, requests
}
