// Package wiring connects the three state machines of one process, for the server and the simulator alike.
//
//	          ┌────────── views ──────────┐
//	          │                           v
//	control ──┴── views ──> engine <── gateway
//	   ^                      │     local reads
//	   └──── metadata.Link ───┘
//
// Each machine runs on its own loop, so every call between two of them is posted.
package wiring

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/repair"
)

// Loop runs one state machine.
type Loop interface {
	host.Host
	// Post queues call, which then runs inside the machine. Any machine may use it.
	Post(call func())
}

// Machines holds the state machines of one process. A data node calls OpenEngine and ConnectViews, and every node then
// calls OpenControl. No loop runs before that.
type Machines struct {
	Control *ControlPlane

	lineage repair.Lineage
	// The remaining fields are nil on a witness.
	engine                        *engine.Engine
	engineLoop, gatewayLoop       Loop
	setEngineView, setGatewayView func(metadata.View)
	// gatewayState is the LatestState of the last View that was posted to the gateway. It belongs to the control loop.
	gatewayState *metadata.State
}

// New returns the Machines of a node whose data files have lineage.
func New(controlLoop Loop, lineage repair.Lineage) *Machines {
	return &Machines{Control: &ControlPlane{Loop: controlLoop}, lineage: lineage}
}

// OpenEngine sets the Host and the InheritedStamps of config, and recovers the engine. config.Link must be m.Control,
// or pass every call on to it.
func (m *Machines) OpenEngine(loop Loop, config engine.Config) (_ *engine.Engine, err error) {
	config.Host = loop
	config.InheritedStamps = m.lineage.Stamps
	m.engineLoop = loop
	m.engine, err = engine.New(config)
	return m.engine, err
}

// ConnectViews names the functions that receive each View, inside the engine's and the gateway's machine.
func (m *Machines) ConnectViews(gatewayLoop Loop, setEngineView, setGatewayView func(metadata.View)) {
	m.gatewayLoop = gatewayLoop
	m.setEngineView = setEngineView
	m.setGatewayView = setGatewayView
}

// OpenControl sets the Host of config and the fields that describe the data files, and opens m.Control.Node.
func (m *Machines) OpenControl(config control.Config) (err error) {
	config.Host = m.Control.Loop
	if m.engine != nil {
		config.Extent = m.engine.GetExtent()
		config.DamagedIncarnation = m.lineage.DamagedIncarnation
		config.InheritedStamp = m.lineage.GetLastStamp()
	}
	m.Control.Node, err = control.New(config)
	return err
}

// PublishView passes view on to the gateway and the engine of a data node. Call it from control.Config.OnView.
func (m *Machines) PublishView(view metadata.View) {
	// Most of a leader's views only renew the lease, which the gateway does not use.
	if view.LatestState != m.gatewayState {
		m.gatewayState = view.LatestState
		m.gatewayLoop.Post(func() { m.setGatewayView(view.GetRoutingView()) })
	}
	// The gateway comes first, so that it learns of a revoked right before the engine accepts any later write,
	// and stops answering a forward.EpochCheck before the engine seals its log.
	m.engineLoop.Post(func() { m.setEngineView(view) })
}

// ReadLocal posts engine.Engine.ReadLocal. done runs inside the engine's machine.
func (m *Machines) ReadLocal(request *api.Request, done func(response api.Response, isServed bool)) {
	m.engineLoop.Post(func() { m.engine.ReadLocal(request, done) })
}

// SelectReceiver returns the argument that stands for the machine that receives from channel.
func SelectReceiver[T any](channel host.Channel, controlMachine, engineMachine, gatewayMachine T) T {
	switch channel {
	case host.ChannelControl:
		return controlMachine
	case host.ChannelReply:
		return gatewayMachine
	default:
		return engineMachine
	}
}
