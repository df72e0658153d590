package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"math"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/transport"
)

var (
	// ErrAlreadyInitialized reports an Initialize of nodes of which one or more belong to a cluster.
	ErrAlreadyInitialized = errors.New("the cluster is already initialized")
	// ErrUserRequired reports an Initialize without users, of nodes that serve no anonymous client.
	ErrUserRequired = errors.New("the nodes require authentication, so the cluster needs an administrator")
)

// InitOptions configures Initialize.
type InitOptions struct {
	// Members get their IDs in order.
	Members []metadata.Member
	Tables  []metadata.Table
	Users   []metadata.User
	// TLS is the result of LoadTLS for the member called Name, or nil. Name defaults to the first member's.
	Name string
	TLS  *tls.Config
}

func (o *InitOptions) getCaller() caller {
	return caller{self: transport.Peer{Name: cmp.Or(o.Name, o.Members[0].Name)}, tls: o.TLS}
}

func (o *InitOptions) getPeerAddresses() map[string]string {
	addresses := map[string]string{}
	for _, member := range o.Members {
		addresses[member.Name] = member.PeerAddress
	}
	return addresses
}

// Initialize forms a new cluster from running, empty nodes, and returns its ID. It waits until every
// member answers or ctx ends, and changes nothing unless all of them are empty. With an error, the ID is
// empty unless some nodes may have been initialized.
func Initialize(ctx context.Context, options InitOptions) (clusterID string, err error) {
	state, err := metadata.NewState(rand.Text(), options.Members, options.Tables, options.Users)
	if err != nil {
		return "", err
	}
	c, addresses := options.getCaller(), options.getPeerAddresses()
	if state.ClusterVersion, err = c.waitUntilEmpty(ctx, addresses, len(state.Users) > 0); err != nil {
		return "", err
	}
	state.Epoch = metadata.DrawFirstEpoch()
	if err := cmp.Or(metadata.CheckLetterCase(nil, options.Members), state.CheckRoles()); err != nil {
		return "", fmt.Errorf("nothing was initialized: %w", err)
	}
	if err := c.reserveNodes(ctx, addresses, state.ClusterID); err != nil {
		return "", fmt.Errorf("nothing was initialized: %w", err)
	}
	if err := joinErrors(c.callNodes(context.WithoutCancel(ctx), addresses, callRequest{Bootstrap: state},
		6*reservationDuration)); err != nil {
		return state.ClusterID, fmt.Errorf(
			"some nodes were not initialized. If a majority was, the others join by themselves; otherwise empty every data directory and repeat: %w", err)
	}
	return state.ClusterID, nil
}

// reserveNodes excludes a concurrent Initialize, and keeps a node from joining through a peer that was bootstrapped a
// moment earlier. If a node does not answer, it calls all again, because their reservations must overlap.
func (c caller) reserveNodes(ctx context.Context, addresses map[string]string, clusterID string) error {
	for {
		err := joinErrors(c.callNodes(ctx, addresses, callRequest{Reserve: clusterID}, reservationDuration-bootstrapMargin))
		if err == nil || errors.Is(err, transport.ErrRefused) || !sleep.For(ctx, probeInterval/4) {
			return err
		}
	}
}

// WaitUntilReady follows a successful Initialize, which returns before the nodes have opened their files and elected a
// leader. It waits until every member has been ready once. If ctx ends first, it returns the reasons of the others.
func WaitUntilReady(ctx context.Context, options InitOptions) error {
	c, addresses := options.getCaller(), options.getPeerAddresses()
	for {
		var pending error
		// A probe outlives ctx, so that the last round reports each node's own error.
		results := c.callNodes(context.WithoutCancel(ctx), addresses, callRequest{Health: true}, probeTimeout)
		for result := range results {
			switch reason := result.Health.NotReadyReason; {
			case result.err != nil:
				pending = errors.Join(pending, result.err)
			case reason != "":
				pending = errors.Join(pending, fmt.Errorf("node %s: %s", result.name, reason))
			default:
				delete(addresses, result.name)
			}
		}
		if pending == nil || !sleep.For(ctx, probeInterval/4) {
			return pending
		}
	}
}

func joinErrors(results <-chan callResult) (err error) {
	for result := range results {
		err = errors.Join(err, result.err)
	}
	return err
}

// waitUntilEmpty returns the latest cluster version that every node supports.
func (c caller) waitUntilEmpty(
	ctx context.Context, addresses map[string]string, hasUsers bool,
) (clusterVersion int, err error) {
	for {
		var pending error
		clusterVersion = math.MaxInt
		// A probe outlives ctx, so that the last round reports each node's own error.
		for result := range c.callNodes(context.WithoutCancel(ctx), addresses, callRequest{}, probeTimeout) {
			_, hasOtherRelease := errors.AsType[*transport.ReleaseError](result.err)
			switch {
			case hasOtherRelease || errors.Is(result.err, transport.ErrRefused):
				return 0, result.err
			case result.Membership != nil:
				return 0, fmt.Errorf("%w: node %s belongs to cluster %s", ErrAlreadyInitialized, result.name,
					result.Membership.ClusterID)
			case !result.IsEmpty:
				pending = errors.Join(pending, cmp.Or(result.err, fmt.Errorf("node %s is still opening its files", result.name)))
			case result.RequiresAuthentication && !hasUsers:
				return 0, ErrUserRequired
			}
			clusterVersion = min(clusterVersion, result.Release.MaxClusterVersion)
		}
		if pending == nil {
			return clusterVersion, nil
		}
		if !sleep.For(ctx, probeInterval/4) {
			return 0, fmt.Errorf("nothing was initialized, because `quorate serve` must be running on every node: %w", pending)
		}
	}
}
