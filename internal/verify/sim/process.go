package sim

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/wiring"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// process is one run of a node: the production state machines, connected by the production wiring.
type process struct {
	// certainAt is when the process had made up for any rollback, or 0.
	certainAt time.Duration
	// hasOmittedWrite says that the gateway had no memory to retain an acknowledged write.
	hasOmittedWrite bool
	workQueues
	simulation *simulation
	node       *node
	release    api.Release
	// view is the last one that the control plane has published.
	view metadata.View
	// peers maps the slots of this process's membership to nodes.
	peers         [api.MaxMembers]*node
	transmissions deque.Deque[transmission]

	hosts                                []*machineHost
	controlHost, engineHost, gatewayHost *machineHost
	machines                             *wiring.Machines
	control                              *control.Node
	// engine, gateway and store are nil on a witness.
	engine  *engine.Engine
	gateway *gateway.Gateway
	store   *kvstore.Store
	// telemetry is nil unless clusterConfig.recordsTelemetry is set.
	telemetry  *telemetry.Recorder
	admission  admission
	routerPath routerPath
	// preparedAt is when the last request batch reaches the engine.
	preparedAt time.Duration

	// engineView is the engine's last view, and engineStates holds each State that it has had.
	engineView   metadata.View
	engineStates []timedState
	offers       offerLog
	// calls holds the unanswered client calls.
	calls   []*call
	sockets sockets

	isStopped, hasLostSendBuffers bool
	// nonLogBytes is the result of engine.Config.GetNonLogBytes.
	nonLogBytes int64
}

type timedState struct {
	since time.Duration
	state *metadata.State
}

func startProcess(n *node) (p *process, err error) {
	s := n.simulation
	p = &process{simulation: s, node: n, release: n.getInstalledRelease()}
	p.controlHost = p.addHost()
	p.machines = wiring.New(p.controlHost, n.disk.lineage)
	config := control.Config{
		Disk: n.disk.control, Name: n.name, Join: new(s.state.GetMembership()), Seed: s.random.Uint64(),
		OnView: p.publishView, OnMembership: p.setMembership, OnDiskRejected: n.handleDiskRejection,
		Options: s.config.control, Release: p.release, ReadCPUTimes: n.readCPUTimes,
	}
	if n.isDataNode() {
		if err = p.openDataPlane(); err != nil {
			return nil, err
		}
	}
	if err = p.machines.OpenControl(config); err != nil {
		p.isStopped = true
		return nil, err
	}
	p.control = p.machines.Control.Node
	p.controlHost.machine = p.machines.Control
	p.setAllPaused(false)
	return p, nil
}

func (p *process) addHost() *machineHost {
	h := &machineHost{process: p}
	p.hosts = append(p.hosts, h)
	return h
}

func (p *process) openDataPlane() (err error) {
	if p.store, err = p.node.disk.store.Open(); err != nil {
		return err
	}
	p.simulation.oracle.restoreRevertedFrames(p.node, p.store.GetApplied())
	p.engineHost, p.gatewayHost = p.addHost(), p.addHost()
	p.gateway = gateway.New(gateway.Config{
		Host: p.gatewayHost, Store: p.store, ReadLocal: p.readLocal,
		IDKey:        api.HashRequestID(wire.AppendUint(nil, p.simulation.random.Uint64())),
		OnContactGap: p.closeSockets, Options: p.simulation.config.gateway,
	})
	if p.simulation.config.recordsTelemetry {
		p.telemetry = new(telemetry.Recorder)
	}
	p.engine, err = p.machines.OpenEngine(p.engineHost, engine.Config{
		Link: observedLink{p.machines.Control, p}, Log: p.node.disk.log, Store: observedStore{p.store, p.node},
		Options: p.simulation.config.engine, Telemetry: p.telemetry, GetNonLogBytes: func() int64 { return p.nonLogBytes },
	})
	if err == nil {
		p.engine.SetSpareLogBytes(p.simulation.config.spareLogBytes)
	}
	p.machines.ConnectViews(p.gatewayHost, p.setEngineView, p.gateway.SetView)
	p.admission.Gateway = p.gateway
	p.admission.host = p.gatewayHost
	p.engineHost.machine, p.gatewayHost.machine = p.engine, &p.admission
	return err
}

func (p *process) setMembership(membership metadata.Membership) {
	for _, member := range membership.Members {
		// The membership may be the first sign of an added member.
		p.peers[member.ID] = p.simulation.findNode(member.Name)
		if p.peers[member.ID] == nil {
			p.peers[member.ID] = p.simulation.addNode(&member)
		}
	}
}

func (p *process) publishView(view metadata.View) {
	if view.LatestState != p.view.LatestState {
		p.simulation.oracle.checkControlState(p.node, view.LatestState)
	}
	p.checkRelease(&view)
	p.view = view
	p.node.hasTornLog = p.node.hasTornLog || view.RollbackEpoch != 0
	if p.node.isWitness && p.certainAt == 0 {
		p.certainAt = p.simulation.now
	}
	p.node.rolledBackWrites = nil
	p.node.isRollbackEvident = false
	p.node.disk.releaseRejectedFiles(&view)
	p.simulation.observeState(view.LatestState)
	if p.node.isWitness {
		p.node.isRolledBack = false
		return
	}
	p.machines.PublishView(view)
}

func (p *process) setEngineView(view metadata.View) {
	if view.State != p.engineView.State {
		p.engineStates = append(p.engineStates, timedState{p.simulation.now, view.State})
		p.simulation.oracle.observeEngineState(p, view.State)
	}
	p.engineView = view
	p.engine.SetView(view)
	p.simulation.oracle.checkSingleLease(p)
}

func (p *process) readLocal(request *api.Request, done func(api.Response, bool)) {
	p.machines.ReadLocal(request, func(response api.Response, served bool) {
		if served {
			p.simulation.countEvent("local_read_served")
		}
		p.gatewayHost.Post(func() { done(response, served) })
	})
}

func (p *process) receive(sender *node, channel host.Channel, payload []byte) {
	// The transport admits a peer that the membership lacks, unless another has its slot. A server without a controller
	// then asks the nodes in its configuration file for their memberships.
	if p.peers[sender.slot] == nil {
		p.peers[sender.slot] = sender
	}
	if p.peers[sender.slot] != sender {
		if sender.isRunning() && p.control.GetController() == api.NoNode {
			membership := sender.process.control.GetMembership()
			p.controlHost.Post(func() { p.control.OfferMembership(membership) })
		}
		return
	}
	if p.relayForRouter(sender, channel, payload) {
		return
	}
	h := wiring.SelectReceiver(channel, p.controlHost, p.engineHost, p.gatewayHost)
	if h != nil && channel == host.ChannelRequest {
		p.receiveRequests(sender, payload)
	} else if h != nil {
		h.Post(func() {
			h.machine.Receive(sender.slot, channel, payload)
			if channel == host.ChannelMerge {
				p.observeOffer(sender, payload)
			}
		})
	}
}

func (p *process) setAllPaused(isPaused bool) {
	for _, h := range p.hosts {
		h.setPaused(isPaused)
	}
}

// stop abandons the machines. A change to the log that is in progress takes effect in part.
func (p *process) stop() {
	p.isStopped = true
	p.hasLostSendBuffers = p.simulation.random.drawBool(0.5)
	if jobs, log := p.serial[host.QueueLog], p.node.disk.log; len(jobs) > 0 && jobs[0].work != nil {
		p.simulation.countEvent("log_operation_interrupted")
		log.isCrashing = true
		jobs[0].work()
		log.isCrashing = false
	}
}

// observedLink shows the engine's calls to the checkers.
type observedLink struct {
	metadata.Link
	*process
}

func (l observedLink) ReportLog(report metadata.LogReport) {
	l.node.isRolledBack = l.node.isRolledBack && report.CompleteEpoch == 0
	if report.CompleteEpoch != 0 && l.certainAt == 0 {
		l.certainAt = l.simulation.now
		if l.node.crashRecoveryEpoch == notRecovered {
			l.node.crashRecoveryEpoch = report.CompleteEpoch
		}
	}
	l.Link.ReportLog(report)
}

func (l observedLink) ProposeAsLeader(command metadata.LeaderCommand) {
	l.checkLiftAgainstOffers(&command)
	if command.FailIndex != nil {
		l.simulation.oracle.proposedFailures = append(l.simulation.oracle.proposedFailures, command)
	}
	l.Link.ProposeAsLeader(command)
}
