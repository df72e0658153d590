package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
	"github.com/tervola/quorate/internal/node/admin"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/history"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// adminCluster implements admin.Cluster.
type adminCluster struct {
	feedCluster
	backups *backup.Source
}

func (c adminCluster) GetBackupSource() *backup.Source { return c.backups }

func (c adminCluster) ReadTombstone(table api.TableID, key []byte) (storage.Tombstone, error) {
	tombstone, err := c.instance.data.store.ReadTombstone(table, key)
	if err != nil {
		return tombstone, err
	}
	value, decodeErr := c.GetCodec().Decode(tombstone.ExpiredValue)
	if tombstone.ExpiredValue = value; decodeErr != nil {
		return tombstone, decodeErr
	}
	return tombstone, nil
}

func (c adminCluster) ListSlowRequests() []api.SlowRequest {
	return c.instance.node.metrics.stages.ListSlowRequests()
}

func (c adminCluster) GetHistory() *history.Store { return c.instance.data.history.store }

func (c adminCluster) FetchRecentHistory(ctx context.Context) error {
	return c.instance.data.history.fetchRecent(ctx)
}

func (c adminCluster) RecordEvent(event api.ClusterEvent) { c.instance.data.history.recordEvent(event) }

func (c adminCluster) GetName() string { return c.instance.node.self.Name }

func (c adminCluster) GetPreferredGroup() string {
	return c.instance.node.options.Control.PreferredGroup
}

func (c adminCluster) GetState() *metadata.State { return c.GetAdminState() }

func (c adminCluster) GetAwaited() api.NodeSet { return c.instance.getWait().nodes }

func (c adminCluster) GetReleases() map[string]api.Release { return c.instance.node.getReleases() }

func (c adminCluster) GetRoundTrip() time.Duration { return c.instance.node.transport.GetRoundTrip() }

func (c adminCluster) ProbeNode(ctx context.Context, member *metadata.Member) (admin.Health, error) {
	result := c.instance.node.callMember(ctx, member, callRequest{Health: true, Author: auth.GetAuthor(ctx)})
	return result.Health, result.err
}

func (c adminCluster) FetchDigest(
	ctx context.Context, member *metadata.Member, argument api.VerifyArgument,
) (api.ReplicaDigest, error) {
	result := c.instance.node.callMember(ctx, member, callRequest{
		Digest: &argument.Position, CancelDigests: argument.Cancel,
	})
	return result.Digest, result.err
}

func (c adminCluster) FetchOldPasswordUses(ctx context.Context, member *metadata.Member) map[string]*api.PasswordUse {
	return c.instance.node.callMember(ctx, member, callRequest{OldPasswordUses: true}).OldPasswordUses
}

func (c adminCluster) FetchHotKeys(ctx context.Context, member *metadata.Member) (*api.HotKeys, error) {
	result := c.instance.node.callMember(ctx, member, callRequest{HotKeys: true})
	return result.HotKeys, result.err
}

func (c adminCluster) EstimateTableSizes(ctx context.Context, tables []api.TableID) ([]api.TableSize, error) {
	return c.instance.data.store.EstimateTableSizes(ctx, tables)
}

// rankHotKeys returns nil unless the node leads, and the caller is a member.
func (n *node) rankHotKeys(callerName string) *api.HotKeys {
	current := n.instance.Load()
	if current == nil || current.data == nil || n.discovery.membership.Load().FindMember(callerName) == nil {
		return nil
	}
	return current.data.history.hotKeys.RankKeys()
}

// findDenialVersion returns admin.Health.DenialVersion. A node that waits for its disk check uses the state on its disk.
func (n *node) findDenialVersion(author *api.Author) uint64 {
	current := n.instance.Load()
	if current == nil {
		return 0
	}
	if state := cmp.Or(current.getState(), current.getWait().state); state != nil && auth.CheckAuthor(state, author) != nil {
		return state.Version
	}
	return 0
}

func (n *node) listOldPasswordUses() map[string]*api.PasswordUse {
	if current := n.instance.Load(); current != nil && current.data != nil {
		return current.data.frontend.RESP.ListOldPasswordUses()
	}
	return nil
}

func (n *node) callMember(ctx context.Context, member *metadata.Member, request callRequest) callResult {
	addresses := map[string]string{member.Name: cmp.Or(n.getDialAddresses()[member.Name], member.PeerAddress)}
	if member.Name == n.self.Name {
		addresses[member.Name] = n.self.PeerAddress
	}
	c := n.newCaller()
	c.self, c.clusterID = n.transport.GetSelf(), n.discovery.membership.Load().ClusterID
	return <-c.callNodes(ctx, addresses, request, probeTimeout)
}

func (n *node) answerDigestCall(request *callRequest) api.ReplicaDigest {
	current := n.instance.Load()
	if current == nil || current.data == nil {
		return api.ReplicaDigest{State: api.DigestPending}
	}
	if request.CancelDigests {
		current.data.store.CancelDigests()
		return api.ReplicaDigest{State: api.DigestCancelled}
	}
	digest, err := current.data.store.GetDigest(*request.Digest)
	switch {
	case errors.Is(err, kvstore.ErrDigestCancelled):
		return api.ReplicaDigest{State: api.DigestCancelled}
	case err != nil:
		return api.ReplicaDigest{State: api.DigestMissing, Error: err.Error()}
	case digest.Ready:
		return api.ReplicaDigest{State: api.DigestReady, RowCount: digest.RowCount, Hash: digest.Hash, Indexes: digest.Indexes}
	}
	return api.ReplicaDigest{
		State: api.DigestPending, RowCount: digest.RowCount, ProgressPercent: int(100 * digest.Progress),
	}
}

func (c adminCluster) ListClients() api.ClientList {
	return api.NewClientList(append(c.instance.data.frontend.RESP.ListConnections(), c.instance.node.httpClients.ListConnections()...))
}
