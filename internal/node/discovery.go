package node

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/admin"
	"github.com/tervola/quorate/internal/node/history"
	"github.com/tervola/quorate/internal/transport"
)

const (
	probeInterval = 200 * time.Millisecond
	// probeTimeout lets every node answer a call that is near enough for a link. Both take three round trips with TLS.
	probeTimeout = transport.HandshakeTimeout
	// bootstrapMargin is the part of reservationDuration that is left for a bootstrap to reach waitForCluster.
	bootstrapMargin = time.Second
	// reservationDuration is how long a reserved node waits for its bootstrap, and joins no cluster.
	reservationDuration = 5 * time.Second
)

// callRequest is a transport call. Without a field set it only asks for the node's Membership.
type callRequest struct {
	// Reserve is the ID of a cluster that is about to be bootstrapped.
	Reserve   string          `json:"reserve,omitempty"`
	Bootstrap *metadata.State `json:"bootstrap,omitempty"`
	// Digest asks for the store's digest at a position.
	Digest *api.Position `json:"digest,omitempty"`
	// CancelDigests, with Digest, ends the store's digests instead.
	CancelDigests bool `json:"cancel_digests,omitempty"`
	// Health asks for the node's admin.Health, on behalf of Author unless that is nil.
	Health bool        `json:"health,omitempty"`
	Author *api.Author `json:"author,omitempty"`
	// History is one step of an exchange of history records.
	History *history.Message `json:"history_v1,omitempty"`
	// OldPasswordUses asks which old passwords the node's clients use.
	OldPasswordUses bool `json:"old_password_uses,omitempty"`
	// HotKeys asks the write leader for its busiest rows.
	HotKeys bool `json:"hot_keys,omitempty"`
}

type callResponse struct {
	// Membership is nil if the node belongs to no cluster.
	Membership *metadata.Membership `json:"roster,omitempty"`
	// Release accompanies Membership. ClusterVersion is 0 before the node's disk check has passed.
	Release        api.Release `json:"release,omitzero"`
	ClusterVersion int         `json:"cluster_version,omitempty"`
	// IsEmpty is set once the node has found its disk empty, and until it belongs to a cluster.
	IsEmpty bool `json:"empty,omitempty"`
	// IsJoining says that the node has only heard of Membership, and has never taken part in that cluster.
	IsJoining bool `json:"joining,omitempty"`
	// RequiresAuthentication is set if the node serves no anonymous client.
	RequiresAuthentication bool `json:"requires_authentication,omitempty"`
	// Digest answers callRequest.Digest.
	Digest api.ReplicaDigest `json:"digest,omitzero"`
	// Health answers callRequest.Health.
	Health admin.Health `json:"health,omitzero"`
	// History answers callRequest.History. It is nil if the node keeps no history.
	History *history.Message `json:"history_v1,omitempty"`
	// OldPasswordUses answers callRequest.OldPasswordUses.
	OldPasswordUses map[string]*api.PasswordUse `json:"old_password_uses,omitempty"`
	// HotKeys answers callRequest.HotKeys. It is nil unless the node leads.
	HotKeys *api.HotKeys `json:"hot_keys,omitempty"`
}

type bootstrapRequest struct {
	state  *metadata.State
	result chan error
}

// discovery is the state by which an empty node comes to belong to a cluster.
type discovery struct {
	membership atomic.Pointer[metadata.Membership]
	isEmpty    atomic.Bool
	isJoining  atomic.Bool
	bootstraps chan bootstrapRequest
	// startWait explains the wait of findLaterMembership. It is nil outside that.
	startWait atomic.Pointer[error]
	// abandonedID names the cluster that the next round of waitForCluster skips.
	abandonedID string

	mutex         sync.Mutex
	reservedID    string
	reservedUntil time.Time
}

// reserveCluster fails while another cluster ID holds the reservation.
func (d *discovery) reserveCluster(clusterID string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if clusterID != d.reservedID && time.Now().Before(d.reservedUntil) {
		return fmt.Errorf("another initialization is in progress; retry in %s", reservationDuration)
	}
	d.reservedID = clusterID
	d.reservedUntil = time.Now().Add(reservationDuration)
	return nil
}

func (d *discovery) isReserved() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return time.Now().Before(d.reservedUntil)
}

// caller makes calls under one node's name and certificate.
type caller struct {
	self transport.Peer
	tls  *tls.Config
	// clusterID is empty if a node of any cluster may answer.
	clusterID string
}

type callResult struct {
	callResponse
	name string
	err  error
}

// callNodes calls the nodes at addresses in parallel. The channel yields one result for each, and closes.
func (c caller) callNodes(
	ctx context.Context, addresses map[string]string, request callRequest, timeout time.Duration,
) <-chan callResult {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	results := make(chan callResult, len(addresses))
	var calls sync.WaitGroup
	for name, address := range addresses {
		calls.Go(func() {
			result := callResult{name: name}
			data, err := json.Marshal(request)
			if err == nil {
				target := transport.Peer{Name: name, Address: address}
				data, err = transport.Call(ctx, c.tls, c.clusterID, c.self, target, data)
			}
			if result.err = err; err == nil {
				result.err = json.Unmarshal(data, &result.callResponse)
			}
			results <- result
		})
	}
	go func() {
		calls.Wait()
		cancel()
		close(results)
	}()
	return results
}

func (n *node) probePeers(ctx context.Context) <-chan callResult {
	return n.newCaller().callNodes(ctx, n.getDialAddresses(), callRequest{}, probeTimeout)
}

func (n *node) handleCall(callerName string, data []byte) ([]byte, error) {
	var request callRequest
	if err := json.Unmarshal(data, &request); err != nil {
		return nil, fmt.Errorf("invalid call: %w", err)
	}
	if request.Digest != nil {
		return json.Marshal(callResponse{Digest: n.answerDigestCall(&request)})
	}
	if request.History != nil {
		return json.Marshal(callResponse{History: n.answerHistoryCall(callerName, request.History)})
	}
	if request.OldPasswordUses {
		return json.Marshal(callResponse{OldPasswordUses: n.listOldPasswordUses()})
	}
	if request.HotKeys {
		return json.Marshal(callResponse{HotKeys: n.rankHotKeys(callerName)})
	}
	if request.Health {
		health := n.getHealth()
		health.DenialVersion = n.findDenialVersion(request.Author)
		return json.Marshal(callResponse{Health: health})
	}
	if request != (callRequest{}) {
		if err := n.handleInitialization(callerName, request); err != nil {
			return nil, err
		}
	}
	response := callResponse{
		Membership: n.discovery.membership.Load(), Release: api.GetRelease(), IsEmpty: n.discovery.isEmpty.Load(),
		IsJoining: n.discovery.isJoining.Load(), RequiresAuthentication: n.requiresAuthentication(),
	}
	if current := n.instance.Load(); current != nil {
		response.ClusterVersion = current.getState().GetClusterVersion()
	}
	return json.Marshal(response)
}

func (n *node) handleInitialization(callerName string, request callRequest) error {
	rejected, err := n.directory.ListRejected()
	switch {
	case err != nil:
		return err
	case n.findConfiguredMember(callerName) == nil:
		return fmt.Errorf("caller %.64q is not a configured node", callerName)
	case !n.discovery.isEmpty.Load():
		return control.ErrInitialized
	case len(rejected) > 0:
		return fmt.Errorf("%s holds the data of an earlier cluster; move it out of the data directory first",
			rejected[0].Path)
	case n.directory.HasData():
		return fmt.Errorf("%s holds the data of an earlier cluster; move it away first", n.directory.Path)
	case request.Bootstrap == nil:
		return n.discovery.reserveCluster(request.Reserve)
	}
	if err := n.discovery.reserveCluster(request.Bootstrap.ClusterID); err != nil {
		return err
	}
	// Rebuilding the state validates it.
	state, err := metadata.NewState(request.Bootstrap.ClusterID, request.Bootstrap.Members, request.Bootstrap.Tables,
		request.Bootstrap.Users)
	if err != nil {
		return err
	}
	state.ClusterVersion, state.Epoch = request.Bootstrap.ClusterVersion, max(state.Epoch, request.Bootstrap.Epoch)
	if err := api.GetRelease().CheckClusterVersion(state.GetClusterVersion()); err != nil {
		return err
	}
	result := make(chan error, 1)
	select {
	case n.discovery.bootstraps <- bootstrapRequest{state, result}:
		return <-result
	case <-time.After(bootstrapMargin):
		return errors.New("the node is no longer waiting for initialization")
	}
}

// waitForCluster returns the membership of the cluster that this empty node belongs to, once a peer names
// one or Initialize has bootstrapped disk. It returns nil if ctx ends first.
func (n *node) waitForCluster(ctx context.Context, disk control.Disk) *metadata.Membership {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	n.discovery.isEmpty.Store(true)
	defer n.discovery.isEmpty.Store(false)
	n.logger.Info("the node has no control records; waiting for `quorate init` or for a running cluster")
	logLimiter := rate.Sometimes{Interval: time.Minute}
	var results <-chan callResult
	for nextProbe := time.After(0); ; {
		select {
		case <-ctx.Done():
			return nil
		case request := <-n.discovery.bootstraps:
			err := control.Bootstrap(disk, request.state, n.self.Name)
			request.result <- err
			if err == nil {
				return new(request.state.GetMembership())
			}
		case <-nextProbe:
			results = n.probePeers(ctx)
		case result, isOpen := <-results:
			if isOpen {
				n.releases.observeCall(&result)
			}
			switch {
			case !isOpen:
				results = nil
				n.discovery.abandonedID = ""
				nextProbe = time.After(probeInterval)
			case result.Membership == nil || n.discovery.isReserved():
			case result.Membership.ClusterID == n.discovery.abandonedID:
			case result.Membership.FindMember(n.self.Name) != nil:
				return result.Membership
			default:
				logLimiter.Do(func() {
					n.logger.Warn("the running cluster does not list this node; waiting for `quorate node add`", "peer", result.name)
				})
			}
		}
	}
}
