package engine

import (
	"cmp"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/host/hosttest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/wal"
)

const (
	scriptStep              = time.Millisecond
	scriptTimeout           = 10 * time.Second
	scriptHeartbeatInterval = 50 * time.Millisecond
	scriptLease             = 200 * time.Millisecond
	scriptTable             = "bookings"
)

// scriptedCluster runs three engines in lockstep, with their logs and stores in memory. It has no control plane: the
// test begins each epoch and names its voters, and metadata's transitions do the rest. Clients connect to c.
type scriptedCluster struct {
	t          *testing.T
	now        host.Time
	replicated metadata.ReplicatedState
	nodes      []*scriptedNode
	a, b, c    *scriptedNode
	gateway    *gateway.Gateway
	// gatewayState, unless nil, replaces the state of c in the view of gateway.
	gatewayState *metadata.State
	// withholdsLease stops the leader's renewals, and withholdsConfirmation the answers to its epoch queries.
	// withholdsCommands drops its proposals, and withholdsReplication the frames and their confirmations.
	withholdsLease, withholdsConfirmation, withholdsCommands, withholdsReplication bool
}

// scriptedNode is an Engine's host and metadata.Link.
type scriptedNode struct {
	*hosttest.Host
	cluster *scriptedCluster
	engine  *Engine
	view    metadata.View
	report  metadata.LogReport
	// successor is nil until the engine resigns.
	successor *api.NodeID
	// isIsolated drops the messages to and from other nodes. isDiskStalled keeps the work in logQueue from running.
	isIsolated, isDiskStalled bool
	logQueue                  hosttest.Host
}

// startScriptedCluster returns once a serves epoch 1.
func startScriptedCluster(t *testing.T) *scriptedCluster {
	members := []metadata.Member{{Name: "a", Group: "a"}, {Name: "b", Group: "b"}, {Name: "c", Group: "c"}}
	state, err := metadata.NewState("test", members, []metadata.Table{{Name: scriptTable}}, nil)
	require.NoError(t, err)
	s := &scriptedCluster{t: t, now: hosttest.New().Time, replicated: metadata.ReplicatedState{State: state}}
	for _, member := range state.Members {
		s.nodes = append(s.nodes, s.openNode(&member))
	}
	s.a = s.nodes[0]
	s.b = s.nodes[1]
	s.c = s.nodes[2]
	s.gateway = gateway.New(gateway.Config{Host: s.c})
	s.electLeader(s.a, s.b, s.c)
	s.requireReceipt(s.submitPut("ALL CLUSTER", "first", "1"), "ALL CLUSTER")
	return s
}

func (s *scriptedCluster) openNode(member *metadata.Member) *scriptedNode {
	n := &scriptedNode{Host: hosttest.New(), cluster: s}
	n.view = metadata.View{Self: member.ID, Incarnation: member.Incarnation, Run: 1}
	log, err := wal.Open("log", wal.Options{FS: vfs.NewMem()})
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, log.Close()) })
	store, err := kvstore.NewMemoryDisk().Open()
	require.NoError(s.t, err)
	n.engine, err = New(Config{Host: n, Link: n, Log: log, Store: store, Options: DefaultOptions()})
	require.NoError(s.t, err)
	return n
}

func (n *scriptedNode) Run(queue host.Queue, work, done func()) {
	if queue == host.QueueLog {
		n.logQueue.Run(queue, work, done)
	} else {
		n.Host.Run(queue, work, done)
	}
}

func (n *scriptedNode) ReportLog(report metadata.LogReport) { n.report = report }
func (*scriptedNode) ConfirmEpoch()                         {}
func (n *scriptedNode) Resign(r metadata.Resignation)       { n.successor = &r.Successor }

func (n *scriptedNode) ProposeAsLeader(command metadata.LeaderCommand) {
	if !n.cluster.withholdsCommands {
		n.cluster.applyProposal(metadata.Proposal{Leader: &command})
	}
}

func (n *scriptedNode) hasResigned() bool { return n.successor != nil }

func (n *scriptedNode) publishView() {
	s, view := n.cluster, &n.view
	view.State = s.replicated.State
	view.LatestState = view.State
	view.SealEpoch = view.State.Epoch
	view.StampedTruncation = n.report.Truncation
	unixMicros := n.WallTime().UnixMicro()
	view.Time = metadata.ClusterTime{
		MeasuredAt: s.now, CheckedAt: s.now,
		PassedMicros: unixMicros, UpperReadingMicros: unixMicros, LowerMicros: unixMicros, UpperMicros: unixMicros,
	}
	isLeader := view.State.Leader == view.Self
	if isLeader && !s.withholdsLease && s.now >= view.PromisedAt+scriptHeartbeatInterval {
		view.PromisedAt = s.now
		view.LeaseUntil = s.now + scriptLease
	}
	if isLeader && !s.withholdsConfirmation {
		view.ConfirmedAt = s.now
	}
	n.engine.SetView(*view)
}

func (s *scriptedCluster) applyProposal(proposal metadata.Proposal) {
	s.replicated = s.replicated.ApplyProposal(&proposal)
}

// runStep advances the clock, runs each machine and its blocking work once, and then delivers their messages.
func (s *scriptedCluster) runStep() {
	s.now += scriptStep
	for _, n := range s.nodes {
		n.Time = s.now
		n.publishView()
		n.engine.Advance()
		n.RunPending()
		if !n.isDiskStalled {
			n.logQueue.RunPending()
		}
		require.NoError(s.t, n.Failure)
	}
	view := s.c.view
	view.State = cmp.Or(s.gatewayState, view.State)
	s.gateway.SetView(view)
	s.gateway.Advance()
	for _, sender := range s.nodes {
		for _, message := range sender.TakeSent() {
			if int(message.To) >= len(s.nodes) {
				continue // An added member has no scriptedNode.
			}
			switch receiver := s.nodes[message.To]; {
			case receiver != sender && (sender.isIsolated || receiver.isIsolated):
			case message.Channel == host.ChannelReplication && s.withholdsReplication:
			case message.Channel == host.ChannelReply:
				s.gateway.Receive(sender.view.Self, message.Channel, message.Payload)
			default:
				receiver.engine.Receive(sender.view.Self, message.Channel, message.Payload)
			}
		}
	}
}

func (s *scriptedCluster) runFor(duration time.Duration) {
	for range duration / scriptStep {
		s.runStep()
	}
}

func (s *scriptedCluster) waitUntil(description string, condition func() bool) {
	s.t.Helper()
	for end := s.now + scriptTimeout; !condition(); s.runStep() {
		require.Less(s.t, s.now, end, "timeout waiting for %s", description)
	}
}

// electLeader runs a failover in which only leader and voters report their logs.
func (s *scriptedCluster) electLeader(leader *scriptedNode, voters ...*scriptedNode) {
	s.t.Helper()
	epoch := s.replicated.State.Epoch
	if s.replicated.State.Leader != api.NoNode {
		epoch++
		s.applyProposal(metadata.Proposal{BeginEpoch: &metadata.BeginEpoch{Epoch: epoch, Successor: leader.view.Self}})
	}
	var reports []metadata.SealReport
	for _, n := range append([]*scriptedNode{leader}, voters...) {
		s.waitUntil("a seal", func() bool { return n.report.SealEpoch == epoch })
		reports = append(reports, metadata.SealReport{
			Node: n.view.Self, Incarnation: n.view.Incarnation, Run: n.view.Run, Position: n.report.SealedPosition,
		})
	}
	s.applyProposal(metadata.Proposal{SetLeader: &metadata.SetLeader{Epoch: epoch, Reports: reports}})
	require.Equal(s.t, leader.view.Self, s.replicated.State.Leader)
}

// scriptedCall is a request in progress.
type scriptedCall struct {
	gateway.Call
	isDone bool
}

func (s *scriptedCluster) submitRequest(request api.Request) *scriptedCall {
	call := &scriptedCall{}
	call.Request = request
	call.Done = func(*gateway.Call) { call.isDone = true }
	s.gateway.Submit(&call.Call)
	return call
}

func (s *scriptedCluster) submitPut(scopeText, key, value string) *scriptedCall {
	put := api.Operation{Kind: api.OpPut, Table: []byte(scriptTable), Key: []byte(key), Value: []byte(value)}
	return s.submitRequest(api.Request{Kind: api.KindWrite, Scope: []byte(scopeText), Operations: []api.Operation{put}})
}

func newScriptedGet(key string) api.Request {
	return api.Request{Kind: api.KindGet, Table: []byte(scriptTable), Key: []byte(key)}
}

func (s *scriptedCluster) waitForResponse(call *scriptedCall) api.Response {
	s.t.Helper()
	s.waitUntil("a response", func() bool { return call.isDone })
	return call.Response
}

func (s *scriptedCluster) requireSuccess(call *scriptedCall) api.Response {
	s.t.Helper()
	require.Nil(s.t, s.waitForResponse(call).Error)
	return call.Response
}

func (s *scriptedCluster) requireReceipt(call *scriptedCall, rule string) api.Receipt {
	s.t.Helper()
	receipt := s.requireSuccess(call).Receipt
	require.Equal(s.t, rule, receipt.Rule)
	return receipt
}

func (s *scriptedCluster) requireError(call *scriptedCall, code api.Code, text string) {
	s.t.Helper()
	err := s.waitForResponse(call).Error
	require.NotNil(s.t, err)
	require.Equal(s.t, code, err.Code, err)
	require.ErrorContains(s.t, err, text)
}

func (s *scriptedCluster) requirePending(call *scriptedCall, duration time.Duration) {
	s.t.Helper()
	s.runFor(duration)
	require.False(s.t, call.isDone, "the call has ended with %+v", call.Response)
}

// requireValue makes a default read. An empty expected value stands for no row.
func (s *scriptedCluster) requireValue(key, expected string) {
	s.t.Helper()
	require.Equal(s.t, expected, string(s.requireSuccess(s.submitRequest(newScriptedGet(key))).Value))
}

// readLocally returns nil if n leaves the read to the leader.
func (s *scriptedCluster) readLocally(n *scriptedNode, request api.Request) (result *api.Response) {
	s.t.Helper()
	isDone := false
	n.engine.ReadLocal(&request, func(response api.Response, isServed bool) {
		isDone = true
		if isServed {
			result = &response
		}
	})
	s.waitUntil("a local read", func() bool { return isDone })
	return result
}
