package respserver

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file holds the commands that the node answers from its copy of the control state.

// An ADMIN operation runs in a control state that the write leader has just confirmed, unless one of these lists has it.
var (
	// localOperations do not ask for that. They describe an outage, continue a backup, or ask the leader themselves.
	localOperations = []string{
		api.AdminStatus, api.AdminUpgradeStatus, api.AdminHistory,
		api.AdminBackupRead, api.AdminBackupEnd, api.AdminArchiveRead,
	}
	// controlOperations also run without an answer, because they may restore a leader. The control group checks their
	// author.
	controlOperations = []string{
		api.AdminTableCreate, api.AdminTableAlter, api.AdminTableDrop,
		api.AdminScopeCreate, api.AdminScopeAlter, api.AdminScopeDrop, api.AdminScopeDegrade, api.AdminScopeRestore,
		api.AdminUserCreate, api.AdminUserAlter, api.AdminUserDrop,
		api.AdminNodeAdd, api.AdminNodeRemove, api.AdminDeclareLost, api.AdminLossAcknowledge, api.AdminUpgradeFinalize,
	}
	// diagnosticOperations also run without an answer, within Config.AccessTimeout. They do not report the catalog.
	diagnosticOperations = []string{api.AdminPlan, api.AdminSlowWrites, api.AdminSlowRequests, api.AdminClientList}
)

// Loss is one element of the LOSSES reply.
type Loss struct {
	Epoch      uint64 `json:"epoch"`
	AfterIndex uint64 `json:"after_index"`
	// LastIndex, unless 0, is the last index that the record includes.
	LastIndex uint64   `json:"last_index,omitempty"`
	Tables    []string `json:"tables"`
	// State is in_doubt while a fence stands, and lost for a loss record.
	State string `json:"state"`
	// Time, unless it is 0, is the Unix time in milliseconds of the failover that followed these writes.
	Time int64 `json:"time,omitempty"`
	// Possible is metadata.Loss.IsPossible. Undecided and UndecidedCount describe its Undecided.
	Possible       bool           `json:"possible,omitempty"`
	Undecided      []api.Position `json:"undecided,omitempty"`
	UndecidedCount int            `json:"undecided_count,omitempty"`
}

// ListLosses returns the loss records, followed by the standing fences.
func (a Access) ListLosses(ctx context.Context) ([]Loss, error) {
	state, err := a.fetchState(ctx)
	if err != nil {
		return nil, err
	}
	losses := []Loss{}
	for _, loss := range state.Losses {
		var undecided []api.Position
		for _, index := range loss.Undecided.Indexes {
			undecided = append(undecided, api.Position{Epoch: loss.Epoch, Index: index})
		}
		tables := state.GetTableNames(loss.Tables)
		for afterIndex, lastIndex := range loss.ScanRuns {
			losses = append(losses, Loss{
				Epoch: loss.Epoch, AfterIndex: afterIndex, LastIndex: lastIndex,
				Tables: tables, State: "lost", Time: loss.UnixMicros / 1000,
				Possible: loss.IsPossible, Undecided: undecided, UndecidedCount: loss.Undecided.Count,
			})
		}
	}
	for _, fence := range state.Fences {
		losses = append(losses, Loss{
			Epoch: fence.Epoch, AfterIndex: fence.AfterIndex,
			Tables: state.GetTableNames(fence.GetTables()), State: "in_doubt", Time: fence.StartMicros / 1000,
		})
	}
	return losses, nil
}

// RunAdmin runs an administrative operation.
func (a Access) RunAdmin(ctx context.Context, operation string, body []byte) ([]byte, error) {
	s := a.server
	if s.admin == nil {
		return nil, errors.New("this node serves no ADMIN operations")
	}
	state, name := s.GetState(), strings.ToLower(operation)
	if state == nil && !slices.Contains(startupOperations, name) {
		return nil, s.getStartupRefusal()
	}
	release, err := a.admitAdmin(ctx, name, len(body))
	if err != nil {
		return nil, err
	}
	defer release()
	unconfirmed, err := a.confirmOperation(ctx, name)
	if err != nil {
		return nil, err
	}
	if ctx.Err() != nil {
		return nil, errConnectionClosing
	}
	if err := s.authenticator.CheckIdentity(s.GetAdminState(), a.identity); err != nil {
		return nil, err
	}
	var result []byte
	runOperation := func() (err error) {
		result, err = s.admin.Handle(auth.WithAuthor(ctx, a.identity), a.identity.Name, operation, body)
		return err
	}
	switch err = runOperation(); {
	case !hasCode(err, api.CodeNoPerm):
	case unconfirmed != nil:
		err = newUnconfirmedError(unconfirmed, err)
	case slices.Contains(localOperations, name):
		err = a.reviewDenial(ctx, s.readClock(), err, runOperation)
	}
	return result, err
}

// confirmOperation asks the write leader, as far as the operation called name needs that. A node that was paused or cut
// off has outdated users, and may hold an outdated command. The answer reveals both. If the operation may run without
// one, unconfirmed says why there is none.
func (a Access) confirmOperation(ctx context.Context, name string) (unconfirmed, err error) {
	s := a.server
	if slices.Contains(localOperations, name) {
		if slices.Contains(startupOperations, name) {
			return nil, nil
		}
		return nil, a.requireRecentState(ctx)
	}
	needsNoLeader := func() bool {
		return slices.Contains(controlOperations, name) || (slices.Contains(diagnosticOperations, name) && s.isStateRecent())
	}
	switch state := s.GetState(); {
	case state == nil:
		return s.getStartupRefusal(), nil
	case state.Leader == api.NoNode && needsNoLeader():
		return api.NewNoLeaderError("the failover to epoch %d is in progress", state.Epoch), nil
	}
	if _, err = a.fetchState(ctx); err == nil {
		// The gateway judges a gap only by a request that it sent after its last contact, and a reply from
		// before the pause may have become that contact after the first request had left.
		_, err = a.fetchState(ctx)
	}
	if hasCode(err, api.CodeRefused) && !errors.Is(err, errStateLag) && needsNoLeader() {
		return err, nil
	}
	return nil, err
}
