package respserver

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/metadata"
)

// This file holds the commands that the node answers from its copy of the control state.

const (
	// stateLagTimeout bounds the wait for this node's control state to include the write leader's.
	stateLagTimeout   = 2 * time.Second
	statePollInterval = 2 * time.Millisecond
)

var errStateLag = api.Errorf(api.CodeRefused, "this node is behind the write leader's control state").WithReason(
	api.ErrorBehind)

// localOperations change nothing. They must also work on a node that is cut off, or ask the write leader themselves.
var localOperations = []string{
	api.AdminStatus, api.AdminTableList, api.AdminScopeList, api.AdminScopeExplain, api.AdminUpgradeStatus,
	api.AdminBackupRead, api.AdminBackupEnd, api.AdminArchiveRead, api.AdminScopeAdvise, api.AdminHistory,
}

// Loss is one element of the LOSSES reply.
type Loss struct {
	Epoch      uint64 `json:"epoch"`
	AfterIndex uint64 `json:"after_index"`
	// LastIndex, unless 0, limits the record to the writes up to that index that a backup left suspended.
	LastIndex uint64   `json:"last_index,omitempty"`
	Tables    []string `json:"tables"`
	// State is in_doubt while a fence stands, and lost for a loss record.
	State string `json:"state"`
	// Time, unless it is 0, is the Unix time in milliseconds of the failover that followed these writes.
	Time int64 `json:"time,omitempty"`
}

// fetchState returns a control state that includes the one that the write leader had at some time during the call.
func (a Access) fetchState(ctx context.Context) (*metadata.State, error) {
	response, err := a.Execute(ctx, &api.Request{Kind: api.KindStateVersion}, nil)
	if err != nil {
		return nil, err
	}
	version, _ := strconv.ParseUint(string(response.Value), 10, 64) // The leader has formatted it.
	ctx, cancel := context.WithTimeout(ctx, stateLagTimeout)
	defer cancel()
	for a.server.GetState().Version < version {
		if !sleep.For(ctx, statePollInterval) {
			return nil, errStateLag
		}
	}
	return a.server.GetState(), nil
}

// ListLosses returns the loss records, followed by the standing fences.
func (a Access) ListLosses(ctx context.Context) ([]Loss, error) {
	state, err := a.fetchState(ctx)
	if err != nil {
		return nil, err
	}
	losses := []Loss{}
	for _, loss := range state.Losses {
		losses = append(losses, Loss{
			Epoch: loss.Epoch, AfterIndex: loss.AfterIndex, LastIndex: loss.LastIndex,
			Tables: state.GetTableNames(loss.Tables), State: "lost", Time: loss.UnixMicros / 1000,
		})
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
//
// A node that was paused or cut off has outdated users, and may hold an outdated command. Asking the write leader first
// reveals both. Without a leader the operation runs nevertheless, because it may be the one that restores a leader.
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
	if state != nil && state.Leader != api.NoNode && !slices.Contains(localOperations, name) {
		_, err := a.fetchState(ctx)
		if err == nil {
			// The gateway judges a gap only by a request that it sent after its last contact, and a reply from
			// before the pause may have become that contact after the first request had left.
			_, err = a.fetchState(ctx)
		}
		if err != nil && (errors.Is(err, errStateLag) || ConvertError(err).Code != api.CodeRefused) {
			return nil, err
		}
	}
	if ctx.Err() != nil {
		return nil, errConnectionClosing
	}
	if err := s.authenticator.CheckIdentity(s.GetAdminState(), a.identity); err != nil {
		return nil, err
	}
	return s.admin.Handle(ctx, a.identity.Name, operation, body)
}
