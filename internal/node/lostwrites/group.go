package lostwrites

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/lostlist"
)

// A group ends with the write that reaches either limit.
const maxGroupKeyCount, maxGroupBytes = 512, 1 << 20

// writeGroup holds consecutive lost writes of which no two share a key or an ID. None can affect the plan of another,
// so they share their round trips. The zero value is empty.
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
	g.tasks = append(g.tasks, &task{write: write})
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
		if reason, isSkipped := errors.AsType[skipError](t.err); isSkipped {
			result.State = lostlist.ResultSkipped
			result.Reason = string(reason)
		} else if t.err != nil {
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

// resubmitGroup ends each of tasks.
func (r *resubmitter) resubmitGroup(tasks []*task) {
	tasks = slices.Clone(tasks)
	for attempt := 0; attempt < maxAttemptCount && len(tasks) > 0; attempt++ {
		sleep.For(r.ctx, time.Duration(attempt)*retryInterval)
		r.runAttempt(tasks)
		tasks = slices.DeleteFunc(tasks, func(t *task) bool { return !errors.Is(t.err, errKeyChanged) })
	}
	for _, t := range tasks {
		t.err = newSkipError("%d attempts have conflicted: its keys change too often, this node is behind "+
			"the leader, or a resend by its client has ended in CONFLICT", maxAttemptCount)
	}
}

func (r *resubmitter) runAttempt(tasks []*task) {
	runConcurrently(tasks, r.prepareAttempt)
	sent := slices.DeleteFunc(slices.Clone(tasks), (*task).hasEnded)
	requests := make([]api.Request, len(sent))
	for i, t := range sent {
		requests[i] = *t.request
	}
	for i, response := range r.cluster.Resubmit(r.ctx, requests) {
		sent[i].acceptResponse(&response)
	}
	runConcurrently(tasks, r.reviewAttempt)
	for _, t := range tasks {
		if t.mark.Version != (api.Position{}) {
			r.resubmitted.addRow(&t.mark)
		}
	}
}

func runConcurrently(tasks []*task, run func(*task)) {
	var running sync.WaitGroup
	for _, t := range tasks {
		running.Go(func() { run(t) })
	}
	running.Wait()
}
