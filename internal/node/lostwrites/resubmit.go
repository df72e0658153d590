package lostwrites

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
	"github.com/tervola/quorate/internal/metadata/auth"
	"github.com/tervola/quorate/internal/storage"
)

// The invariant: a resubmission gives the rows that the original order would have given, except that it never replaces a
// newer write, and never commits a request that has committed or has had a final error. A write is skipped only for one
// of those causes, or because it fails in that order. Any other obstacle stops the operation, since a later write
// would make the skip permanent. The simulator checks this in check_resubmissions.go.
//
// A resubmission is one transaction under the lost write's user, ID and fingerprint, so it and a resend by the client
// exclude each other. It also creates a row in the lost-write table, which excludes a second resubmission for good.
// plan.go gives it the conditions that protect newer writes, and group.go the one that keeps the order.

const (
	// maxPageDuration ends a page well before a client's timeout.
	maxPageDuration = 2 * time.Second
	// A key may change between its read and the transaction, and this node's tombstones may be behind the leader's.
	maxAttemptCount = 10
	retryInterval   = 20 * time.Millisecond
	// applyTimeout bounds the wait until this node has applied the leader's log.
	applyTimeout, applyPollInterval = time.Second, time.Millisecond
)

// Cluster also writes without checking rights.
type Cluster interface {
	Reader
	// Resubmit pipelines writes whose values are not compressed yet, and whose conflicts are not final for their IDs.
	Resubmit(ctx context.Context, requests []api.Request) []api.Response
	// ReadTombstone and GetAppliedIndex describe this node's store. The ExpiredValue is not compressed.
	ReadTombstone(table api.TableID, key []byte) (storage.Tombstone, error)
	GetAppliedIndex() uint64
}

// skipError is the reason why a write is not resubmitted. The operation continues with the next one.
type skipError string

func (e skipError) Error() string { return string(e) }

func newSkipError(format string, arguments ...any) error {
	return skipError(fmt.Sprintf(format, arguments...))
}

var (
	errNeedsAttempt = errors.New("the write needs a further attempt")
	errBehind       = api.Errorf(api.CodeRefused,
		"this node is behind the leader, or the write's keys change too often").WithReason(api.ErrorBehind)
)

type resubmitter struct {
	*table
	cluster     Cluster
	scheduler   Scheduler
	scope       []byte
	resubmitted *resubmissions
	earlier     earlierLosses
	counters    counterTracker
	// run is lostwrite.Resubmission.Run.
	run uint64
}

// ResubmitWrites repeats a page of lost writes in their original order. After an error it is safe to call again.
func ResubmitWrites(ctx context.Context, cluster Cluster, query lostlist.ResubmitQuery) (lostlist.Resubmission, error) {
	return ResubmitWithScheduler(ctx, cluster, systemScheduler{}, query)
}

// ResubmitWithScheduler is ResubmitWrites for the simulator.
func ResubmitWithScheduler(
	ctx context.Context, cluster Cluster, scheduler Scheduler, query lostlist.ResubmitQuery,
) (lostlist.Resubmission, error) {
	page := lostlist.Resubmission{Results: []lostlist.Result{}}
	t, err := openTable(ctx, cluster, query.Epoch)
	if err == nil {
		err = t.checkResubmission()
	}
	if err != nil {
		return page, err
	}
	r := &resubmitter{table: t, cluster: cluster, scheduler: scheduler, scope: []byte(cmp.Or(query.Scope, "majority"))}
	r.run = scheduler.DrawRandom()
	if r.resubmitted, err = t.readResubmissions(); err != nil {
		return page, err
	}
	var writeErr error
	var pending writeGroup
	flushGroup := func() {
		if writeErr == nil {
			r.resubmitGroup(pending.tasks)
			page.Results, writeErr = pending.appendResults(page.Results)
		}
		pending = writeGroup{}
	}
	deadline := scheduler.GetTime().Add(maxPageDuration)
	page.Next, err = t.scanWrites(query.Cursor, func(write *storedWrite) bool {
		if !pending.accepts(write) {
			flushGroup()
		}
		pending.addWrite(write)
		return writeErr == nil && len(page.Results)+len(pending.tasks) < maxPageWriteCount && scheduler.GetTime().Before(deadline)
	})
	flushGroup()
	// The failure of a write precedes that of the scan, which continues to the next index.
	if err = cmp.Or(writeErr, err); err != nil && lostlist.HasResubmitted(page.Results) {
		err = api.Errorf(api.CodeUnknown, lostlist.PartialResubmissionFormat, err).WithReason(api.GetErrorReason(err))
	}
	return page, err
}

func describeFailure(write *storedWrite, err error) *api.Error {
	cause, isReply := errors.AsType[*api.Error](err)
	if !isReply {
		cause = api.Errorf(api.CodeUnknown, "%v", err) // The write may have been sent before its context ended.
	}
	return api.Errorf(cause.Code, "the resubmission has stopped at %v, and is safe to repeat: %s", write.position,
		cause.Message).
		WithReason(cause.Reason)
}

// checkResubmission requires that the stores have a tombstone for every delete since the loss.
func (t *table) checkResubmission() error {
	switch epoch := t.loss.Epoch; {
	case t.isInDoubt:
		return api.Errorf(api.CodeRefused, "the writes of epoch %d are in doubt, not lost: its fence still stands", epoch)
	case t.loss.IsAcknowledged:
		return fmt.Errorf("the loss of epoch %d is acknowledged, so the deletes that followed it are forgotten", epoch)
	case t.state.IsForeign(api.Position{Epoch: epoch, Index: t.loss.AfterIndex + 1}):
		return fmt.Errorf("a restore has followed the loss of epoch %d, so the deletes in between are forgotten", epoch)
	}
	return nil
}

// findCommitted sets the task's position if the write's ID has committed since the loss.
func (r *resubmitter) findCommitted(t *task) error {
	if t.write.ID == (api.RequestID{}) {
		return nil
	}
	if known := r.findMark(t.write, r.resubmitted); known != nil {
		t.state = lostlist.ResultCommitted
		t.position = known.position
		return nil
	}
	if r.isOfFormerUser(t.write) {
		return newSkipError("user %q was dropped, and its name belongs to another", t.write.user)
	}
	outcome, err := r.cluster.Execute(r.ctx, &api.Request{Kind: api.KindOutcome, ID: t.write.ID, User: t.write.user})
	if err != nil || outcome.Outcome == api.OutcomeLost {
		return err
	}
	// A concurrent operation may have resubmitted it, and later writes then build on that. A fence hides it from OUTCOME.
	if err := r.readMark(t); err != nil {
		return err
	}
	if outcome.Outcome == api.OutcomeCommitted {
		t.state, t.position = lostlist.ResultCommitted, outcome.Version
	} else if t.mark.Version != (api.Position{}) {
		t.state, t.position = lostlist.ResultCommitted, t.mark.Version
	}
	return nil
}

func (r *resubmitter) readMark(t *task) error {
	key := t.write.encodeResubmissionKey()
	row, err := r.cluster.Execute(r.ctx, &api.Request{Kind: api.KindGet, Table: r.name, Key: key})
	t.mark = api.Row{Key: key, Value: row.Value, Version: row.Version}
	return err
}

// prepareAttempt either ends t or gives it a request. It changes nothing else, so tasks can run it concurrently.
func (r *resubmitter) prepareAttempt(t *task) {
	if t.write.err != nil {
		t.err = skipError(t.write.err.Error())
		return
	}
	t.err = r.findCommitted(t)
	switch {
	case t.hasEnded():
	case t.write.IsOfQuery():
		t.err = skipError("AWAIT, OUTCOME or CANCEL has acknowledged it, but no gateway has reported its operations")
	case t.write.IsAbridged:
		t.err = skipError("no gateway has reported its values")
	default:
		t.err = r.buildRequest(t)
	}
}

// reviewAttempt looks for a concurrent operation's resubmission. A receipt may be its, with another plan. And a newer
// version may be this very write, from that operation or from its client.
func (r *resubmitter) reviewAttempt(t *task) {
	switch {
	case t.state == lostlist.ResultResubmitted:
		if err := r.readMark(t); err != nil {
			t.err = api.Errorf(api.CodeUnknown, "cannot read its resubmission: %v", err).WithReason(api.GetErrorReason(err))
		} else if !bytes.Equal(t.mark.Value, t.plan.Encode()) {
			t.state = lostlist.ResultCommitted
		}
	case t.isSkipped() && t.write.err == nil:
		if err := r.findCommitted(t); err != nil || t.state != "" {
			t.err = err
		}
	}
}

func (r *resubmitter) buildRequest(t *task) error {
	write := t.write
	request := &api.Request{
		Kind: api.KindWrite, ID: write.ID, User: write.user, Fingerprint: write.Fingerprint, Scope: r.scope,
		Operations: write.Operations,
	}
	// A router could report any operations, so they need the rights that their user has now.
	if write.user != "" {
		if err := auth.AuthorizeRequest(r.cluster.GetState(), write.user, request); err != nil {
			return newSkipError("user %q may not make this write now: %v", write.user, err)
		}
	}
	plan, err := r.planWrite(write)
	if err != nil {
		return err
	}
	// The client may have repeated or cancelled the write. The leader waives Since if it knows that the ID is unused.
	// That includes a generated ID, because the list shows it.
	request.Since = write.position
	mark := api.Operation{Condition: api.IfAbsent, Table: r.name, Key: write.encodeResubmissionKey(), Value: plan.Encode()}
	request.Operations = append(plan.operations, mark)
	if err := request.ValidateStored(); err != nil {
		return newSkipError("it exceeds a limit together with its expired rows: %s", err.Message)
	}
	t.request = request
	t.plan = plan
	return nil
}

func (t *task) acceptResponse(response *api.Response) {
	switch {
	case response.Error != nil:
		t.err = t.plan.classifyError(response.Error)
	case response.Receipt.Replayed:
		t.err = errNeedsAttempt // The next attempt finds the client's own write.
	default:
		t.state = lostlist.ResultResubmitted
		t.position = response.Receipt.Position
	}
}

// classifyError returns errNeedsAttempt, a skipError, or else reply.
func (p *writePlan) classifyError(reply *api.Error) error {
	switch {
	case reply.Code == api.CodeConflict:
		offset, isCondition := reply.Conflict.Operation-1, reply.Conflict.Reason <= api.ConflictVersion
		if offset >= len(p.operations) || (isCondition && slices.Contains(p.guardedOffsets, offset)) {
			return errNeedsAttempt
		}
		return newSkipError("a condition fails now: %s", reply.Message)
	case reply.Reason == api.ErrorUnindexable, reply.Reason == api.ErrorEarlierConflict:
		return skipError(reply.Message)
	case reply.Reason == api.ErrorStaleSince:
		return newSkipError("its ID may be forgotten, so its client may have repeated it or cancelled it")
	case reply.Reason == api.ErrorReusedID:
		return errNeedsAttempt // The next attempt finds the write that has taken the ID.
	case reply.Reason == api.ErrorCancelled:
		return newSkipError("its request ID was cancelled")
	default:
		return reply
	}
}
