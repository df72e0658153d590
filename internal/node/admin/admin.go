// Package admin runs the operations of the ADMIN command on a data node. Their names, arguments and
// results are in package api.
package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/strictjson"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/history"
	"github.com/tervola/quorate/internal/storage"
)

// leaderApplyTimeout bounds the wait for the write leader to confirm a catalog change. It spans a failover.
const leaderApplyTimeout = 3 * time.Second

// Cluster is a node's access to its cluster. Its methods are safe for concurrent use.
type Cluster interface {
	// GetName returns the name of this node.
	GetName() string
	// GetState returns the node's latest control state, which is not nil.
	GetState() *metadata.State
	// GetPreferredGroup returns the setting preferred_group.
	GetPreferredGroup() string
	// GetAwaited returns the result of control.Node.GetAwaited.
	GetAwaited() api.NodeSet
	// Propose commits command, with the errors of control.Node.Propose.
	Propose(ctx context.Context, command metadata.Command) error
	// Execute runs request on the write leader, once the leader's control state includes this node's.
	Execute(ctx context.Context, request *api.Request) (api.Response, error)
	// Resubmit, ReadTombstone and GetAppliedIndex implement lostwrites.Cluster.
	Resubmit(ctx context.Context, requests []api.Request) []api.Response
	ReadTombstone(table api.TableID, key []byte) (storage.Tombstone, error)
	GetAppliedIndex() uint64
	// GetBackupSource returns this node's checkpoints.
	GetBackupSource() *backup.Source
	// GetConsumers returns the change feed's named consumers.
	GetConsumers() Consumers
	// ListSlowRequests returns the slowest recent requests of this node's clients, and ListClients their connections.
	ListSlowRequests() []api.SlowRequest
	ListClients() api.ClientList
	// GetHistory returns this node's copy of the history, and FetchRecentHistory adds the leader's newest records to it.
	GetHistory() *history.Store
	FetchRecentHistory(ctx context.Context) error
	// RecordEvent adds an event to the history.
	RecordEvent(event api.ClusterEvent)
	// GetReleases returns the last known release of the members, by name.
	GetReleases() map[string]api.Release
	// GetRoundTrip returns the result of transport.Transport.GetRoundTrip.
	GetRoundTrip() time.Duration
	// ProbeNode succeeds if member's process answers within transport.HandshakeTimeout. It and Execute pass on the
	// api.Author of ctx.
	ProbeNode(ctx context.Context, member *metadata.Member) (Health, error)
	// FetchOldPasswordUses returns respserver.Server.ListOldPasswordUses of member, or nil if that does not answer.
	FetchOldPasswordUses(ctx context.Context, member *metadata.Member) map[string]*api.PasswordUse
	// FetchHotKeys returns nil unless member leads.
	FetchHotKeys(ctx context.Context, member *metadata.Member) (*api.HotKeys, error)
	// EstimateTableSizes is that of this node's kvstore.Store.
	EstimateTableSizes(ctx context.Context, tables []api.TableID) ([]api.TableSize, error)
	// FetchDigest returns the state of member's digest, without waiting for it, or cancels its digests.
	FetchDigest(ctx context.Context, member *metadata.Member, argument api.VerifyArgument) (api.ReplicaDigest, error)
}

// Health is a node's answer to a probe.
type Health struct {
	// Epoch is read from the node's latest control state, or 0 before its disk check.
	Epoch uint64 `json:"epoch,omitempty"`
	// ReachesLeader says that a write leader answers the node's requests. A witness sends none.
	ReachesLeader bool `json:"reaches_leader,omitempty"`
	// NotReadyReason is empty while /readyz succeeds.
	NotReadyReason string `json:"not_ready_reason,omitempty"`
	// IsWithoutRecords says that the node has started without usable control records, and has not joined since.
	IsWithoutRecords bool `json:"without_records,omitempty"`
	// DenialVersion, unless 0, is the version of the node's control state, which denies the probe's api.Author.
	DenialVersion uint64 `json:"denial_version,omitempty"`
	// Release is the node's, and Routers holds those of the routers that are connected to it.
	Release api.Release         `json:"release"`
	Routers []api.RouterRelease `json:"routers,omitempty"`
	// ArchiverRelease is the earliest release among the archivers that read from the node, or zero.
	ArchiverRelease api.Release `json:"archiver_release,omitzero"`
	// UnconvertedBytes is that of api.NodeRelease.
	UnconvertedBytes uint64 `json:"unconverted_bytes,omitempty"`
}

// Handler implements nodebackend.Admin.
type Handler struct{ cluster Cluster }

// New returns a Handler. Package service records its operations in the audit log.
func New(cluster Cluster) *Handler { return &Handler{cluster} }

// call is one operation in progress.
type call struct {
	Cluster
	ctx  context.Context
	user string
	// author is the access that requireAdmin has checked.
	author      *metadata.Author
	hasProposed bool
	// denial is another node's answer to the api.Author of ctx.
	denial atomic.Pointer[api.Error]
}

type operation func(c *call, body []byte) (any, error)

var operations = map[string]operation{
	api.AdminStatus:       newOperation((*call).getStatus),
	api.AdminPlan:         newOperation((*call).planOutage),
	api.AdminTableList:    newOperation((*call).listTables),
	api.AdminTableSizes:   newOperation((*call).listTableSizes),
	api.AdminTableCreate:  newOperation((*call).createTable),
	api.AdminTableAlter:   newOperation((*call).alterTable),
	api.AdminTableDrop:    newOperation((*call).dropTable),
	api.AdminIndexList:    newOperation((*call).listIndexes),
	api.AdminIndexCreate:  newOperation((*call).createIndex),
	api.AdminIndexDrop:    newOperation((*call).dropIndex),
	api.AdminScopeList:    newOperation((*call).listScopes),
	api.AdminScopeExplain: newOperation((*call).explainScope),
	api.AdminScopeCreate:  newClusterOperation((*call).createScope),
	api.AdminScopeAlter:   newClusterOperation((*call).alterScope),
	api.AdminScopeDrop:    newClusterOperation((*call).dropScope),
	api.AdminScopeDegrade: newClusterOperation((*call).degradeScope),
	api.AdminScopeRestore: newClusterOperation((*call).restoreScope),
	api.AdminUserList:     newClusterOperation((*call).listUsers),
	api.AdminUserCreate:   newOperation((*call).createUser),
	api.AdminUserAlter:    newOperation((*call).alterUser),
	api.AdminUserDrop:     newClusterOperation((*call).dropUser),
	api.AdminConsumerList: newOperation((*call).listConsumers),
	api.AdminConsumerDrop: newOperation((*call).dropConsumer),
	api.AdminNodeAdd:      newClusterOperation((*call).addNode),
	api.AdminNodePromote:  newClusterOperation((*call).promoteNode),
	api.AdminNodeDemote:   newClusterOperation((*call).demoteNode),
	api.AdminNodeRemove:   newClusterOperation((*call).removeNode),
	api.AdminDeclareLost:  newClusterOperation((*call).declareLost),
	api.AdminSwitchover:   newClusterOperation((*call).switchLeader),
	api.AdminBackupBegin:  newClusterOperation((*call).beginBackup),
	api.AdminBackupRead:   newClusterOperation((*call).readBackup),
	api.AdminBackupEnd:    newClusterOperation((*call).endBackup),
	api.AdminArchiveRead:  newClusterOperation((*call).readArchive),
	api.AdminVerify:       newClusterOperation((*call).verifyReplicas),
	api.AdminSlowWrites:   newClusterOperation((*call).listSlowWrites),
	api.AdminScopeAdvise:  newOperation((*call).adviseScope),
	api.AdminSlowRequests: newClusterOperation((*call).listSlowRequests),
	api.AdminHotKeys:      newClusterOperation((*call).listHotKeys),
	api.AdminClientList:   newClusterOperation((*call).listClients),
	api.AdminHistory:      newOperation((*call).getHistory),

	api.AdminLossAcknowledge: newClusterOperation((*call).acknowledgeLosses),
	api.AdminUpgradeStatus:   newOperation((*call).getUpgradeStatus),
	api.AdminUpgradeFinalize: newClusterOperation((*call).finalizeUpgrade),
	api.AdminLossWrites:      newOperation((*call).listLostWrites),
	api.AdminLossResubmit:    newClusterOperation((*call).resubmitLostWrites),
}

// newOperation returns an operation that any authenticated user may start. An empty body is the zero argument.
func newOperation[Argument, Result any](run func(*call, Argument) (Result, error)) operation {
	return func(c *call, body []byte) (any, error) {
		var argument Argument
		if len(bytes.TrimSpace(body)) > 0 {
			if err := strictjson.Decode(body, &argument); err != nil {
				return nil, fmt.Errorf("invalid JSON argument: %w", err)
			}
		}
		return run(c, argument)
	}
}

// newClusterOperation returns an operation that needs the admin right on every table.
func newClusterOperation[Argument, Result any](run func(*call, Argument) (Result, error)) operation {
	return newOperation(func(c *call, argument Argument) (any, error) {
		if err := c.requireAdmin(auth.AllTables); err != nil {
			return nil, err
		}
		return run(c, argument)
	})
}

// Handle implements nodebackend.Admin.
func (h *Handler) Handle(ctx context.Context, user, name string, body []byte) ([]byte, error) {
	name = strings.ToLower(name)
	run := operations[name]
	if run == nil {
		return nil, fmt.Errorf("unknown ADMIN operation %.64q: expected one of %s", name,
			strings.Join(slices.Sorted(maps.Keys(operations)), ", "))
	}
	c := &call{Cluster: h.cluster, ctx: ctx, user: user}
	result, err := run(c, body)
	if err == nil {
		err = c.checkResult(name)
	}
	if failure, isReply := errors.AsType[*api.Error](err); err == nil || (isReply && failure.Code == api.CodeUnknown) {
		c.recordAction(name, body, err)
	}
	if err != nil {
		return nil, err
	}
	if data, isBinary := result.([]byte); isBinary {
		return data, nil
	}
	return json.Marshal(result)
}

func (c *call) getVisibility() auth.Visibility { return auth.NewVisibility(c.GetState(), c.user) }

// requireAdmin checks the admin right on table.
func (c *call) requireAdmin(table string) error {
	state := c.GetState()
	c.author = state.NewAuthor(c.user, table)
	c.ctx = auth.WithRight(c.ctx, auth.Admin, table)
	// c.author has the passwords of state, which must still include the caller's.
	if denial := auth.CheckAuthor(state, auth.GetAuthor(c.ctx)); denial != nil {
		return denial
	}
	return auth.Authorize(state, c.user, auth.Admin, table)
}

// commitCommand commits the command that changes the object called name, and waits for the write leader to apply it.
func (c *call) commitCommand(name string, command metadata.Command) (api.CatalogChange, error) {
	if name == "" {
		return api.CatalogChange{}, errors.New("name is required")
	}
	// A declaration ends disk checks before the control group can check its author.
	if err := cmp.Or(c.checkAuthor(), c.checkContext()); err != nil {
		return api.CatalogChange{}, err
	}
	command.Author = c.author
	switch err := c.Propose(c.ctx, command); {
	case errors.Is(err, control.ErrTimeout):
		return api.CatalogChange{}, api.Errorf(api.CodeUnknown, "%v", err)
	case errors.Is(err, control.ErrUnavailable):
		return api.CatalogChange{}, api.Errorf(api.CodeRefused, "%v", err)
	case err != nil:
		return api.CatalogChange{}, err
	}
	c.ctx = auth.WithoutAuthor(c.ctx) // The command may have ended its own access.
	_, err := c.fetchLeaderStatus(leaderApplyTimeout)
	return api.CatalogChange{LeaderApplied: err == nil}, nil
}

// checkContext refuses a call whose context has ended. Its probes have then failed, which says nothing about the members.
func (c *call) checkContext() error {
	if err := c.ctx.Err(); err != nil {
		return api.Errorf(api.CodeRefused, "the operation has ended without effect: %v", err).WithReason(api.ErrorClosing)
	}
	return nil
}

// fetchLeaderStatus waits for timeout beyond the network's round trip.
func (c *call) fetchLeaderStatus(timeout time.Duration) (status api.LeaderStatus, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, timeout+c.GetRoundTrip())
	defer cancel()
	response, err := c.Execute(ctx, &api.Request{Kind: api.KindStatus})
	if err == nil {
		err = json.Unmarshal(response.Value, &status)
	}
	return status, err
}

// waitUntil polls condition, and returns false if timeout passes or the call ends before it holds.
func (c *call) waitUntil(timeout, pollInterval time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if c.ctx.Err() != nil || time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// convertAll returns a slice that is never nil, so that its JSON form is an array.
func convertAll[From, To any](values []From, convert func(From) To) []To {
	results := make([]To, len(values))
	for i, value := range values {
		results[i] = convert(value)
	}
	return results
}
