package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/control/filedisk"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/host/eventloop"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/node/wiring"
)

const (
	closeTimeout = 20 * time.Second
	// membershipCheckInterval applies while no controller is known.
	membershipCheckInterval = time.Second
)

var errCloseTimeout = fmt.Errorf("disk operations did not end within %s", closeTimeout)

// instance is one run of the state machines over one set of files.
type instance struct {
	node *node
	// ctx ends when the instance fails or closes. Its cause is the first failure.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	watchers sync.WaitGroup
	// damage receives the scrubber's finding, which leaves time for a handover.
	damage chan error
	// loops is complete before any of them starts.
	loops map[string]*eventloop.Loop
	// closers close the files, in reverse order, after the loops have ended.
	closers []func() error

	machines    *wiring.Machines
	controlLoop *eventloop.Loop
	data        *dataPlane // nil on a witness.
	handler     http.Handler
	// hasControl says that the instance has started from control records, and not as a new incarnation.
	hasControl bool
	// startedEmpty says that it has started without control records, log entries or a lineage.
	startedEmpty      bool
	foreignLogLimiter rate.Sometimes
	// viewLocator belongs to controlLoop.
	viewLocator viewLocator
	// view is nil until the disk check has passed.
	view atomic.Pointer[metadata.View]
	wait atomic.Pointer[memberWait]
}

func newInstance(n *node) *instance {
	i := &instance{node: n, loops: map[string]*eventloop.Loop{}, damage: make(chan error, 1)}
	i.foreignLogLimiter.Interval = time.Minute
	i.ctx, i.cancel = context.WithCancelCause(context.Background())
	return i
}

// run returns nil after a graceful stop.
func (i *instance) run(ctx context.Context) error {
	n := i.node
	disk, err := filedisk.Open(datadir.GetControlPath(n.directory.Path))
	if err != nil {
		return markControlDamage(err)
	}
	i.closers = append(i.closers, disk.Close)
	info, err := control.ReadDisk(disk)
	if err != nil {
		return markControlDamage(err)
	}
	if info != nil {
		// The refusal precedes every write to the directory, so that the earlier release can still open it.
		if err := control.CheckStoredVersion(api.GetRelease(), info.State); err != nil {
			return err
		}
	}
	membership, err := i.findCluster(ctx, disk, info)
	if membership == nil {
		return err
	}
	n.discovery.isJoining.Store(info == nil)
	n.setMembership(*membership)
	i.hasControl = info != nil
	var laterMembership *metadata.Membership
	if info != nil && info.State != nil {
		if laterMembership = n.findLaterMembership(ctx, info.State); ctx.Err() != nil {
			return nil
		}
	}
	if err := i.createMachines(disk, membership); err != nil {
		return err
	}
	if laterMembership != nil {
		i.machines.Control.Node.OfferMembership(*laterMembership)
	}
	i.handler = n.newHandler(i)
	n.instance.Store(i)
	if i.data != nil {
		i.data.start()
	}
	i.controlLoop.Start(i.machines.Control)
	i.watchers.Go(i.checkNotReplaced)
	i.watchers.Go(i.watchMembership)
	i.watchers.Go(i.watchDisk)
	i.watchers.Go(i.watchMemory)
	i.watchers.Go(i.watchSetAside)
	i.watchers.Go(i.reportDivergence)
	i.watchers.Go(i.applyPasswordReset)
	i.watchers.Go(func() { i.scrubFiles(disk) })
	n.logger.Info("started", "cluster_id", membership.ClusterID, "client_address", n.self.ClientAddress,
		"http_address", n.self.HTTPAddress)
	select {
	case <-i.ctx.Done():
		return context.Cause(i.ctx)
	case <-ctx.Done():
		n.logger.Info("shutting down")
	case err = <-i.damage:
	}
	if i.data != nil {
		i.data.shutDown()
	}
	if err = cmp.Or(context.Cause(i.ctx), err); err != nil {
		return err
	}
	return i.prepareCleanStop()
}

// prepareCleanStop makes the instance write its last stamp when it closes.
func (i *instance) prepareCleanStop() error {
	searchEnded := make(chan struct{})
	i.controlLoop.Post(func() { i.machines.Control.Node.FindRecorder(func() { close(searchEnded) }) })
	select {
	case <-i.ctx.Done():
		return context.Cause(i.ctx)
	case <-searchEnded:
	}
	i.closers = append(i.closers, i.machines.Control.RecordCleanStop)
	return nil
}

// findCluster returns the membership to start with, or nil if it fails or ctx ends.
func (i *instance) findCluster(
	ctx context.Context, disk control.Disk, info *control.DiskInfo,
) (*metadata.Membership, error) {
	n := i.node
	origin, err := n.directory.ReadOrigin()
	membership := n.discovery.membership.Load()
	switch {
	case err != nil:
		return nil, err
	case info != nil && info.Name != n.self.Name:
		return nil, fmt.Errorf("%w: %s holds node %q, not %q", control.ErrForeignDisk, n.directory.Path, info.Name,
			n.self.Name)
	case info != nil:
		membership = &info.Membership
	case n.directory.HasData() && origin.ClusterID == "":
		return nil, errUnknownOrigin
	case membership == nil:
		membership = n.waitForCluster(ctx, disk)
		if membership == nil {
			return nil, nil
		}
	}
	if member := membership.FindMember(n.self.Name); member != nil && member.Role.HasData() != n.self.Role.HasData() {
		return nil, fmt.Errorf("node %q has witness=%t in the cluster, but witness=%t in the configuration", member.Name,
			member.Role == metadata.RoleWitness, n.self.Role == metadata.RoleWitness)
	}
	return membership, nil
}

func (i *instance) createMachines(disk control.Disk, membership *metadata.Membership) error {
	n := i.node
	lineage, err := n.checkOrigin(membership.ClusterID, i.hasControl)
	if err != nil {
		return err
	}
	if i.controlLoop, err = i.createLoop("control"); err != nil {
		return err
	}
	i.machines = wiring.New(i.controlLoop, lineage)
	config := control.Config{
		Disk: disk, Name: n.self.Name, Join: membership, Options: n.options.Control,
		Seed:   rand.Uint64(),
		OnView: i.publishView, OnMembership: n.setMembership, OnAwaited: i.publishWait,
		ReadCPUTimes:   new(cpuReader).readCPUTimes,
		OnDiskRejected: func(reason error) { i.fail(fmt.Errorf("%w: %w", errDiskRejected, reason)) },
	}
	var extent metadata.Extent
	if n.self.Role.HasData() {
		if i.data, err = openDataPlane(i); err != nil {
			return err
		}
		extent = i.data.engine.GetExtent()
	}
	hasLineage := len(lineage.Stamps) > 0 || lineage.DamagedIncarnation != 0
	i.startedEmpty = !i.hasControl && !hasLineage && extent.FindEnd() == api.Position{}
	config.WallClockStep = i.measureWallClockStep(membership)
	if err := extent.CheckCovers(lineage.Extent); err != nil && !i.hasControl {
		return fmt.Errorf("%w: %w", errDiskRejected, err)
	}
	return markControlDamage(i.machines.OpenControl(config))
}

func (i *instance) createLoop(name string) (*eventloop.Loop, error) {
	n := i.node
	loop, err := eventloop.New(eventloop.Config{
		Send: n.transport.Send, Fail: i.fail, CountEvent: n.metrics.countEvent, RunWork: n.runWork, Logger: n.logger,
		Clock: &n.clock, SendDirectly: n.transport.SendDirectly, GetNetworkBacklog: n.transport.GetNetworkBacklog,
	})
	if err == nil {
		i.loops[name] = loop
	}
	return loop, err
}

// fail silences every state machine at once. It is safe on any goroutine.
func (i *instance) fail(err error) {
	i.cancel(err)
	for _, loop := range i.loops {
		loop.Stop()
	}
}

func (i *instance) publishView(view metadata.View) {
	view = i.viewLocator.locateView(i.node, view)
	if view.LatestState != i.getState() {
		view.LatestState.RetainScopeTexts()
	}
	if i.data != nil {
		i.data.setView(view)
	}
	if i.view.Swap(&view) == nil {
		i.node.discovery.isJoining.Store(false)
		i.node.logger.Info("passed the disk check", "incarnation", view.Incarnation)
	}
}

// getState returns the latest control state, or nil before the disk check has passed.
func (i *instance) getState() *metadata.State {
	if view := i.view.Load(); view != nil {
		return view.LatestState
	}
	return nil
}

// isCaughtUp reports whether this incarnation holds what the cluster held when it joined.
func (i *instance) isCaughtUp() bool {
	view := i.view.Load()
	if view == nil {
		return false
	}
	member := view.State.GetMember(view.Self)
	return member != nil && (member.CaughtUp || !member.Role.HasData())
}

// getReceivingLoop returns nil if this node has no machine for channel.
func (i *instance) getReceivingLoop(channel host.Channel) *eventloop.Loop {
	switch {
	case i == nil:
		return nil
	case i.data == nil:
		return wiring.SelectReceiver(channel, i.controlLoop, nil, nil)
	default:
		return wiring.SelectReceiver(channel, i.controlLoop, i.data.engineLoop, i.data.gatewayLoop)
	}
}

func (i *instance) watchMembership() {
	plane := i.machines.Control
	offerMembership := func(membership metadata.Membership) {
		plane.Loop.Post(func() { plane.Node.OfferMembership(membership) })
	}
	for isDue := true; isDue; isDue = sleep.For(i.ctx, membershipCheckInterval) {
		controller, err := callOnLoop(i.ctx, i, i.controlLoop, func(done func(api.NodeID)) {
			done(plane.Node.GetController())
		})
		if err != nil || controller != api.NoNode {
			continue
		}
		if err := i.checkMembership(i.ctx, offerMembership); err != nil {
			i.fail(err)
		}
	}
}

func (i *instance) close() error {
	i.node.instance.Store(nil)
	i.fail(nil)
	result := make(chan error, 1)
	go func() {
		if i.data != nil {
			i.data.closeClients()
		}
		for _, loop := range i.loops {
			loop.Close()
		}
		i.watchers.Wait()
		var err error
		for _, closeFiles := range slices.Backward(i.closers) {
			err = errors.Join(err, closeFiles())
		}
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(closeTimeout):
		return errCloseTimeout
	}
}

// callOnLoop runs start inside loop's machine, and waits for the value that it passes to done.
func callOnLoop[T any](
	ctx context.Context, i *instance, loop *eventloop.Loop, start func(done func(T)),
) (value T, err error) {
	results := make(chan T, 1)
	loop.Post(func() { start(func(result T) { results <- result }) })
	select {
	case value = <-results:
	case <-ctx.Done():
		err = ctx.Err()
	case <-i.ctx.Done():
		err = errors.New("the node is stopping")
	}
	return value, err
}

// proposeCommand commits command, and waits for its result.
func (i *instance) proposeCommand(ctx context.Context, command metadata.Command) error {
	result, err := callOnLoop(ctx, i, i.controlLoop, func(done func(error)) {
		i.machines.Control.Node.Propose(command, done)
	})
	if err != nil {
		return fmt.Errorf("%w: %w", control.ErrTimeout, err)
	}
	return result
}
