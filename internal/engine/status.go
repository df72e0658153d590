package engine

import (
	"encoding/json"
	"log/slog"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/loglimit"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

const (
	maxStatusEvents = 200
	// Clients' scope texts can make the status so large that encoding it delays commits. It is then reused.
	largeStatusBytes, largeStatusLifetime = 128 << 10, 250 * time.Millisecond
)

// reports is what a leader keeps for its status and its log.
type reports struct {
	events []api.ScopeEvent
	// steps holds the reported step of each scope by its name. It was last compared with the receipts at reviewedAt.
	steps      map[string]*stepReport
	reviewedAt host.Time
	// inlineLogger limits the lines about inline scopes. It is nil until the first.
	inlineLogger *slog.Logger
	// encodedStatus may be reused until encodedUntil.
	encodedStatus []byte
	encodedUntil  host.Time
}

// GetLeaderStatus returns nil unless the node is the write leader.
func (e *Engine) GetLeaderStatus() *api.LeaderStatus {
	status, l := e.GetReplicaStatus(), e.leader
	if status == nil {
		return nil
	}
	now, state := e.host.Now(), e.view.State
	if l.placement.backlogWait == nil && l.handover == nil {
		status.CancelledSuccessor = l.placement.cancelledSuccessor
	}
	l.reviewSteps(now)
	status.Events = slices.Clone(l.reports.events)
	status.Awaited, status.CopyTargets = map[uint64]api.NodeSet{}, map[uint64]api.NodeSet{}
	for i := range state.Fences {
		status.Awaited[state.Fences[i].Epoch] = l.merger.GetAwaited(&state.Fences[i])
		status.CopyTargets[state.Fences[i].Epoch] = l.merger.ListCopyTargets(&state.Fences[i])
		status.AwaitedHolders |= l.merger.ListAwaitedHolders(&state.Fences[i])
	}
	for _, tracked := range l.sequencer.Scopes.List() {
		described := l.describeScope(now, tracked)
		if awaited := tracked.Monitor.GetAwaited(); awaited != 0 {
			described.Replicas = state.ListNodeNames(awaited)
		}
		described.ShortTimeouts = listShortTimeouts(tracked.Telemetry.Definition.Steps, e.sender.GetBaseRoundTrip)
		status.Scopes = append(status.Scopes, described)
	}
	return status
}

// GetReplicaStatus is GetLeaderStatus without the scopes, the events and the fences, whose cost clients can raise.
func (e *Engine) GetReplicaStatus() *api.LeaderStatus {
	l := e.leader
	if l == nil {
		return nil
	}
	now, state := e.host.Now(), e.view.State
	status := &api.LeaderStatus{
		Epoch: state.Epoch, LastIndex: l.batcher.lastIndex, SafeIndex: l.grants.SafeIndex, CommitIndex: l.batcher.commitIndex,
		WaitingCount: l.tracker.WaitingCount, AtRiskCount: l.tracker.GetAtRiskCount(),
		OverlayBytes: int64(l.sequencer.GetOverlayBytes()), WriteOutage: l.outage.cause,
		OldestRequestIDAgeSeconds: int64(e.config.Store.GetRequestHorizon().OldestAge.Seconds()),
		ExpiryBacklogSeconds:      int64(l.expirer.Backlog.Seconds()),
	}
	for node := range state.GetLogRecipients().All() {
		replica := l.progress.GetStatus(now, node)
		replica.SetAsideBytes = l.merger.GetSetAsideBytes(now, node)
		status.Replicas = append(status.Replicas, replica)
	}
	return status
}

// GetLastFrameMillis returns the time of the log's last frame, or 0.
func (e *Engine) GetLastFrameMillis() int64 { return e.log.MaxUnixMillis }

// readEventTime returns the cluster's time, which the history uses too, or else the node's own.
func (e *Engine) readEventTime() time.Time {
	if e.view.Time.MeasuredAt == 0 {
		return e.host.WallTime()
	}
	return e.view.Time.GetUpperBound(e.host.Now())
}

func (l *leader) recordTransition(event *monitor.Event) {
	h, r := l.engine.host, &l.reports
	record := api.ScopeEvent{
		UnixMicros: l.engine.readEventTime().Add(-event.Age).UnixMicro(), Scope: event.Scope,
		Degraded: event.ToStep >= event.FromStep,
		Rule:     event.Rule, Reason: event.Reason.String(), Detail: event.Detail,
	}
	if member := l.engine.view.State.GetMember(event.Node); member != nil {
		record.Replica = member.Name
	}
	name := "scope_restored"
	if event.ToStep == event.FromStep {
		name = "scope_cause_changed"
	} else if record.Degraded {
		name = "scope_degraded"
	}
	h.CountEvent(name)
	logger := h.Logger()
	if !scope.IsName(event.Scope) {
		if r.inlineLogger == nil {
			r.inlineLogger = loglimit.New(logger)
		}
		logger = r.inlineLogger
	}
	logger.Info(name, "scope", record.Scope, "rule", record.Rule, "reason", record.Reason,
		"replica", record.Replica, "age", event.Age, "detail", record.Detail)
	l.engine.config.Telemetry.AddTransition(record)
	r.events = append(r.events[max(len(r.events)+1-maxStatusEvents, 0):], record)
}

// administer answers the requests that concern the leader itself.
func (l *leader) administer(caller commit.Caller, request *api.Request) *api.Error {
	if request.Kind == api.KindSwitchover {
		if err := l.beginSwitchover(string(request.Key)); err != nil {
			return err
		}
		l.reports.encodedUntil = 0 // The cached status may name an earlier switchover's CancelledSuccessor.
		caller.Respond()
		return nil
	}
	if len(request.Table) > 0 {
		caller.Respond().Value = metadata.EncodeJSON(api.LeaderStatus{IndexFailures: l.builder.ListFailureDetails(request.Table)})
		return nil
	}
	r, now := &l.reports, l.engine.host.Now()
	if len(r.encodedStatus) < largeStatusBytes || now >= r.encodedUntil {
		status, err := json.Marshal(l.engine.GetLeaderStatus())
		if err != nil {
			return api.Errorf(api.CodeErr, "encode the leader's status: %v", err)
		}
		r.encodedStatus = status
		r.encodedUntil = now + largeStatusLifetime
	}
	caller.Respond().Value = r.encodedStatus
	return nil
}
