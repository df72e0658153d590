package faultsuite

import (
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

const (
	maxAttemptCount = 4
	minResendDelay  = 500 * time.Millisecond
)

// followUp is a request about an earlier write, to be sent at due.
type followUp struct {
	request historycheck.Record
	due     time.Duration
}

func (c *loadClient) schedule(request historycheck.Record, due time.Duration) {
	c.followUps = append(c.followUps, followUp{request, due})
}

// appendFollowUps moves the requests that are due to batch. It drops those that the cluster need not recognize any
// more.
func (c *loadClient) appendFollowUps(batch []historycheck.Record) []historycheck.Record {
	now := c.run.getElapsed()
	c.followUps = slices.DeleteFunc(c.followUps, func(scheduled followUp) bool {
		request := &scheduled.request
		if scheduled.due <= now && (isValidAtAnyAge(request) || now-request.IssuedAt < c.run.getMaxResendAge()) {
			batch = append(batch, *request)
		}
		return scheduled.due <= now
	})
	return batch
}

func isValidAtAnyAge(request *historycheck.Record) bool {
	hasSince := request.Since != api.Position{} && (request.Kind.IsWrite() || request.Kind == historycheck.Cancel)
	return hasSince || request.Kind == historycheck.ExpiringGet
}

// getMaxResendAge leaves a margin for the time between the choice of a request and its arrival.
func (r *Run) getMaxResendAge() time.Duration { return r.requestIDRetention * 9 / 10 }

// newFollowUp returns a request of that kind with the identity and the operations of previous.
func newFollowUp(previous *historycheck.Record, kind historycheck.Kind) historycheck.Record {
	return historycheck.Record{
		Item: previous.Item, Kind: kind, Scope: previous.Scope, Attempt: previous.Attempt + 1, ID: previous.ID,
		Argument: previous.Argument, RequestNumber: previous.RequestNumber, Since: previous.Since,
		IssuedAt: previous.IssuedAt, TTL: previous.TTL,
	}
}

// drawResend asks for less than the table's minimum rule in half of the resends to a table that has one.
func (c *loadClient) drawResend(previous *historycheck.Record) historycheck.Record {
	request := newFollowUp(previous, previous.Kind)
	if previous.Item.Table == historycheck.MinimumTable {
		request.Scope = drawElement(c.random, historycheck.AllScope, historycheck.AsyncScope)
	}
	return request
}

func (c *loadClient) drawFollowUps(previous *historycheck.Record) {
	if previous.Kind == historycheck.ExpiringPut && previous.Result == historycheck.OK {
		for _, share := range []float64{c.random.Float64(), 0.9} {
			c.schedule(newFollowUp(previous, historycheck.ExpiringGet),
				previous.IssuedAt+time.Duration(share*float64(previous.TTL)))
		}
	}
	if !previous.Kind.IsWrite() || previous.RequestNumber == 0 || previous.Attempt+1 >= maxAttemptCount {
		return
	}
	c.drawPromptFollowUp(previous)
	if previous.Attempt == 0 {
		c.drawLateResend(previous)
	}
}

// drawPromptFollowUp resends or cancels most writes with an unknown outcome. It follows up a few of the others.
func (c *loadClient) drawPromptFollowUp(previous *historycheck.Record) {
	isUnknown := previous.Result == historycheck.Unknown || previous.Result == historycheck.Disconnected
	hasFailed := previous.Flags.Has(historycheck.FinalError) || previous.Result == historycheck.Conflict
	isAcknowledged := previous.Result == historycheck.OK
	switch percentile := c.random.IntN(100); {
	case percentile < 2:
		c.schedule(newFollowUp(previous, historycheck.Outcome), 0)
	case percentile < 4 && isAcknowledged:
		request := newFollowUp(previous, historycheck.Await)
		request.Scope = historycheck.MajorityScope
		request.Argument = previous.Position
		c.schedule(request, 0)
	case percentile < 5 || (isUnknown && percentile < 20):
		c.schedule(newFollowUp(previous, historycheck.Cancel), 0)
		c.schedule(c.drawResend(previous), 0)
	case percentile < 6 && isAcknowledged && previous.Rule <= historycheck.MajorityCluster:
		// The ID of a lost write is free again.
		c.schedule(newFollowUp(previous, historycheck.Reuse), 0)
	case percentile < 8 || (hasFailed && percentile < 30) || (isUnknown && percentile < 85):
		c.schedule(c.drawResend(previous), 0)
	}
}

// drawLateResend selects writes for a last attempt, which tests request IDs across fences, restarts and rebuilds.
// With SINCE, that attempt may come after the cluster has forgotten the ID.
func (c *loadClient) drawLateResend(first *historycheck.Record) {
	percent := 1
	if first.Result == historycheck.Conflict || first.ConfirmedBy.Count() == 1 {
		percent = 30 // The condition may hold by then, or the write may be an orphan.
	}
	if c.random.IntN(100) >= percent {
		return
	}
	maxDelay := c.run.getMaxResendAge()
	if isValidAtAnyAge(first) {
		maxDelay *= 5
	}
	delay := float64(minResendDelay) * math.Pow(float64(maxDelay)/float64(minResendDelay), c.random.Float64())
	request := c.drawResend(first)
	request.Attempt = maxAttemptCount - 1
	c.schedule(request, first.IssuedAt+time.Duration(delay))
}
