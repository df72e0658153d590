package sim

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/lostwrites"
	"github.com/tervola/quorate/internal/storage"
)

var errRunStopped = api.Errorf(api.CodeUnknown, "the simulation has ended")

// resubmissionRun is one `losses --resubmit` through one process. It runs the production code as a coroutine, which
// yields whenever it waits, and is that code's lostwrites.Cluster and lostwrites.Scheduler.
type resubmissionRun struct {
	process *process
	// number is lostwrite.Resubmission.Run.
	number, epoch uint64
	// endedAt is 0 until results and err are set, and stays 0 if the process ends.
	startedAt, endedAt time.Duration
	results            []lostlist.Result
	err                error
	// isAcknowledged says that the loss was acknowledged when the run ended.
	isAcknowledged bool
	// clusterVersion is the one that its node knew at the start.
	clusterVersion int

	yield func(struct{}) bool
	next  func() (struct{}, bool)
	stop  func()
}

// startResubmission resubmits the lost writes of epoch through n. No run fills a page, but one may outlast it.
func (s *simulation) startResubmission(n *node, epoch uint64) *resubmissionRun {
	o := &s.oracle
	r := &resubmissionRun{process: n.process, number: uint64(len(o.resubmissionRuns) + 1), epoch: epoch, startedAt: s.now}
	if state := r.GetState(); state != nil {
		r.clusterVersion = state.GetClusterVersion()
	}
	o.resubmissionRuns = append(o.resubmissionRuns, r)
	s.tracef("operator: resubmission %d of epoch %d on %s", r.number, epoch, n)
	r.next, r.stop = iter.Pull(func(yield func(struct{}) bool) {
		r.yield = yield
		var results []lostlist.Result
		query := lostlist.ResubmitQuery{Query: lostlist.Query{Epoch: epoch}}
		for isFirst := true; r.err == nil && (isFirst || query.Cursor != ""); isFirst = false {
			var page lostlist.Resubmission
			page, r.err = lostwrites.ResubmitWithScheduler(context.Background(), r, r, query)
			results, query.Cursor = append(results, page.Results...), page.Next
		}
		r.results, r.endedAt, r.isAcknowledged = results, s.now, s.isLossAcknowledged(epoch)
		s.tracef("operator: resubmission %d -> %+v, error %v", r.number, results, r.err)
	})
	s.schedule(0, r.resume)
	return r
}

func (s *simulation) isLossAcknowledged(epoch uint64) bool {
	return slices.ContainsFunc(s.state.Losses, func(loss metadata.Loss) bool { return loss.Epoch == epoch && loss.IsAcknowledged })
}

// stopResubmissions releases the coroutines of the runs whose process has ended.
func (s *simulation) stopResubmissions() {
	for _, r := range s.oracle.resubmissionRuns {
		r.stop()
	}
}

func (r *resubmissionRun) resume() {
	if !r.process.isStopped {
		r.next()
	}
}

// submitCalls bypasses the oracle's calls, like a gateway's report.
func (r *resubmissionRun) submitCalls(requests []api.Request, isResubmission bool) []api.Response {
	p, responses, session := r.process, make([]api.Response, len(requests)), new(gateway.Session)
	remainingCount := len(requests)
	for i, request := range requests {
		c := &gateway.Call{Request: request, IsResubmission: isResubmission, Session: session}
		c.Done = func(*gateway.Call) {
			if responses[i] = c.Response; isResubmission {
				p.simulation.tracef("resubmission %d: %q -> %s", r.number, formatRequest(&request), formatResponse(&c.Response))
			}
			if remainingCount--; remainingCount == 0 {
				p.simulation.schedule(0, r.resume)
			}
		}
		p.gatewayHost.Post(func() { p.gateway.Submit(c) })
	}
	if remainingCount > 0 && !r.yield(struct{}{}) {
		return slices.Repeat([]api.Response{{Error: errRunStopped}}, len(requests))
	}
	return responses
}

// GetState adds the workload's users, which the simulated cluster does not authenticate.
func (r *resubmissionRun) GetState() *metadata.State {
	state := *r.process.engineView.State
	state.Users = nil
	for _, c := range r.process.simulation.oracle.calls {
		if name := c.Request.User; name != "" && state.FindUser(name) == nil {
			state.Users = append(state.Users, metadata.User{Name: name, Rights: map[string]string{"*": "write"}})
		}
	}
	return &state
}

func (r *resubmissionRun) Execute(_ context.Context, request *api.Request) (api.Response, error) {
	response := r.submitCalls([]api.Request{*request}, false)[0]
	if response.Error != nil {
		return response, response.Error
	}
	response.Value = []byte(decodeValue(response.Value))
	return response, nil
}

func (r *resubmissionRun) Resubmit(_ context.Context, requests []api.Request) []api.Response {
	return r.submitCalls(requests, true)
}

func (r *resubmissionRun) ReadTombstone(table api.TableID, key []byte) (storage.Tombstone, error) {
	tombstone, err := r.process.store.ReadTombstone(table, key)
	tombstone.ExpiredValue = []byte(decodeValue(tombstone.ExpiredValue))
	return tombstone, err
}

func (r *resubmissionRun) GetAppliedIndex() uint64 { return r.process.store.GetApplied().Index }

func (r *resubmissionRun) GetTime() time.Time { return wallOrigin.Add(r.process.simulation.now) }

func (r *resubmissionRun) Sleep(_ context.Context, duration time.Duration) {
	r.process.simulation.schedule(duration, r.resume)
	if !r.yield(struct{}{}) {
		r.process.simulation.now += duration // The run has ended, and must reach its timeouts.
	}
}

func (r *resubmissionRun) RunConcurrently(count int, run func(index int)) {
	for _, index := range r.process.simulation.random.Perm(count) {
		run(index)
	}
}

func (r *resubmissionRun) DrawRandom() uint64 { return r.number }
