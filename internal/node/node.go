// Package node is the server: it connects the protocol state machines to sockets, files and clocks.
//
// The listeners, the transport and the metrics last as long as the process. The files and the state
// machines form an instance, which is replaced when its files need a repair.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/httpapi"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/host/eventloop"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage/diskio"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/transport"
)

// repairBurst repairs may follow each other at once, and further ones come at most once a second.
const repairBurst = 3

type node struct {
	options   Options
	self      *metadata.Member
	logger    *slog.Logger
	directory *datadir.Directory
	transport *transport.Transport
	metrics   *metrics
	discovery discovery
	releases  peerReleases
	// clientTLS is Options.TLS with a limit on handshakes, which RESP and HTTP share.
	clientTLS       *tls.Config
	clientListeners []*clientlistener.Listener
	httpClients     httpapi.Clients
	scrub           scrubCounters
	ioBudget        diskio.Budget
	// setAsideBytes is the size of the rejected-* directories.
	setAsideBytes atomic.Uint64
	// isRestart says that the data directory held data when the process started.
	isRestart bool
	// instance is nil while the node has no cluster, or opens or closes its files.
	instance atomic.Pointer[instance]
	// diskDelay, a time.Duration, and clock follow Options.FaultFile.
	diskDelay atomic.Int64
	clock     eventloop.Clock
}

// Run serves as one node until ctx ends, and then hands over and stops. It returns early after an error
// that a rebuild cannot repair, such as a failed fsync.
func Run(ctx context.Context, options Options) (err error) {
	n := &node{options: options, logger: cmp.Or(options.Logger, slog.Default())}
	n.self = (metadata.Membership{Members: options.Members}).FindMember(options.Name)
	if n.self == nil {
		return fmt.Errorf("the configuration has no node %.64q", options.Name)
	}
	if options.TLS == nil && !options.Insecure {
		if err := CheckPlainText(n.self, options.DialAddresses[options.Name]); err != nil {
			return err
		}
	}
	if n.directory, err = datadir.LockWithLog(options.DataDirectory, options.LogDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.directory.Close()) }()
	if err := n.directory.CheckNoRecovery(); err != nil {
		return err
	}
	stopFaults := n.followFaultFile()
	defer stopFaults()
	n.metrics = newMetrics(n)
	n.discovery.bootstraps = make(chan bootstrapRequest)
	n.isRestart = n.directory.HasData()
	stopServers, err := n.startServers(ctx)
	if err != nil {
		return err
	}
	defer stopServers()
	return n.runInstances(ctx)
}

// runInstances repairs the files and starts again whenever they turn out to be damaged or outdated.
func (n *node) runInstances(ctx context.Context) error {
	starts := rate.NewLimiter(1, repairBurst)
	for starts.Wait(ctx) == nil {
		current := newInstance(n)
		err := current.run(ctx)
		closeErr := current.close()
		if hasStarted := current.handler != nil; !hasStarted && diskio.IsOutOfSpace(err) && closeErr == nil {
			n.logger.Warn("the disk is full: waiting for free space to create the node's files", "error", err)
			continue
		}
		if errors.Is(err, control.ErrForeignDisk) && current.canLeaveCluster() && closeErr == nil {
			if err := n.leaveCluster(err); err != nil {
				return err
			}
			continue
		}
		if err == nil && isOnlyDiskFull(closeErr) {
			n.logger.Warn("stopped on a full disk; the next start replays the log", "error", closeErr)
			return nil
		}
		if !needsRepair(err) {
			return cmp.Or(err, closeErr)
		}
		if repairErr := n.repairFiles(err); repairErr != nil {
			return fmt.Errorf("%w; the repair failed: %w", err, repairErr)
		}
		if errors.Is(closeErr, errCloseTimeout) || errors.Is(closeErr, kvstore.ErrStillOpen) {
			return fmt.Errorf("the files are repaired, but the node needs a restart: %w", closeErr)
		}
	}
	return nil
}

func (n *node) receiveMessage(from api.NodeID, channel host.Channel, payload []byte) {
	if loop := n.instance.Load().getReceivingLoop(channel); loop != nil {
		loop.QueueMessage(from, channel, payload)
	}
}

func (n *node) flushReceived(channel host.Channel) {
	if loop := n.instance.Load().getReceivingLoop(channel); loop != nil {
		loop.RunPending()
	}
}

func (n *node) setMembership(membership metadata.Membership) {
	n.transport.SetPeers(membership.ClusterID, n.listPeers(membership.Members))
	n.discovery.membership.Store(&membership)
}
