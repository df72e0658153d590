package router

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/codec/tagged"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host/hosttest"
)

// modelLink is a node's end of a link. It holds commands and replies until the model passes them on.
type modelLink struct {
	io.Reader
	input   []byte
	replies []reply
}

func (l *modelLink) Write(data []byte) (int, error) {
	l.input = append(l.input, data...)
	return len(data), nil
}

func (*modelLink) HasUnsent() bool { return false }

func (*modelLink) Drain() error { return nil }

// modelCommand writes or reads one key. Its number is its position among the commands of all clients.
type modelCommand struct {
	gateway.Call
	number, client int
	isDone         bool
}

// model is a forwarder with three nodes and a leader, which a test steps by hand.
type model struct {
	t         *testing.T
	random    *rand.Rand
	host      *hosttest.Host
	forwarder *forwarder
	lane      *lane
	nodes     []*nodeConnection
	links     []*modelLink
	sessions  []*gateway.Session
	commands  []*modelCommand

	// The leader's state. log holds the numbers of the writes that took effect, and rows the last one of each key.
	epoch          uint64
	retired        map[uint64]bool
	refusalPercent int
	log            []int
	ids            map[string]bool
	rows           map[string]int
}

type uncongested struct{}

func (uncongested) IsCongested() bool { return false }

func newModel(t *testing.T, seed uint64) *model {
	m := &model{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), host: hosttest.New(), epoch: 1,
		retired: map[uint64]bool{}, ids: map[string]bool{}, rows: map[string]int{},
	}
	r := &Router{ctx: t.Context()}
	m.forwarder = newForwarder(m.host, nil, newMetrics(r))
	p := r.newPool(credentials{})
	m.lane, m.forwarder.lanes[""] = &p.lane, &p.lane
	for range 3 {
		// Its status is not authorized, so the model opens each route instead of a goroutine.
		n := &nodeConnection{pool: p, ctx: t.Context()}
		n.status.Store(&nodeStatus{receivedAt: time.Now().Add(time.Hour)})
		for i := range n.links {
			end := new(modelLink)
			n.links[i] = &link{connection: end, ctx: t.Context()}
			m.links = append(m.links, end)
		}
		m.nodes = append(m.nodes, n)
		m.sessions = append(m.sessions, &gateway.Session{Output: uncongested{}})
	}
	m.forwarder.replaceRoute(m.lane, m.nodes[0])
	return m
}

// submitCommand takes "PUT key" or "GET key". Each client has its own keys.
func (m *model) submitCommand(client int, name, key, id string) *modelCommand {
	c := &modelCommand{number: len(m.commands) + 1, client: client}
	key = fmt.Sprintf("%d/%s", client, key)
	c.Request = api.Request{Kind: api.KindGet, Key: []byte(key), Credential: m.lane.pool.credential}
	if name == "PUT" {
		c.Request.Kind, c.Request.Operations = api.KindWrite, []api.Operation{{Key: []byte(key)}}
		c.IDText = []byte(id)
	}
	c.Command = resp.AppendCommand(nil, name, key, strconv.Itoa(c.number), id)
	c.Session, c.Protocol = m.sessions[client], resp.RESP3
	c.Done = func(*gateway.Call) {
		require.False(m.t, c.isDone)
		c.isDone = true
	}
	m.commands = append(m.commands, c)
	m.forwarder.Submit(&c.Call)
	return c
}

func (m *model) openRoute() {
	if !m.lane.route.isOpen() {
		m.retired[m.lane.unretired.ID] = true
		m.forwarder.finishOpening(m.lane, m.lane.route, api.Position{Epoch: m.epoch, Index: 1}, nil)
	}
}

// sequenceCommand passes the next command of a link to the leader, and reports whether there was one.
func (m *model) sequenceCommand(l *modelLink) bool {
	limits := resp.Limits{MaxArguments: 4, MaxCommandBytes: 1 << 20}
	outer, size, err := new(resp.Parser).Parse(l.input, limits, nil)
	require.NoError(m.t, err)
	if size == 0 {
		return false
	}
	l.input = l.input[size:]
	header, err := tagged.DecodeHeader(outer[1])
	require.NoError(m.t, err)
	arguments, _, err := new(resp.Parser).Parse(outer[2], limits, nil)
	require.NoError(m.t, err)
	l.replies = append(l.replies, reply{header.Tag, m.answerCommand(&header, arguments)})
	return true
}

func (m *model) answerCommand(header *tagged.Header, arguments [][]byte) []byte {
	name, key := string(arguments[0]), string(arguments[1])
	switch {
	case header.Route.Epoch != m.epoch || m.retired[header.Route.ID]:
		return resp.AppendError(nil, "REFUSED "+api.RetiredRouteMessage)
	case m.random.IntN(100) < m.refusalPercent:
		return resp.AppendError(nil, "REFUSED overload")
	case name == "OUTCOME" && m.ids[key]:
		return resp.AppendCommand(nil, "state", "committed")
	case name == "OUTCOME":
		return resp.AppendCommand(nil, "state", "not_found")
	case name == "GET":
		return m.encodeRow(m.rows[key])
	}
	id := string(arguments[3]) + string(header.ID)
	require.Equal(m.t, len(header.ID) > 0, header.Since.Epoch != 0, "exactly the generated IDs have a SINCE")
	if !m.ids[id] {
		m.ids[id] = true
		m.rows[key], _ = strconv.Atoi(string(arguments[2]))
		m.log = append(m.log, m.rows[key])
	}
	return resp.AppendCommand(nil, "position", fmt.Sprint("1:", len(m.log)))
}

// encodeRow returns the reply to a GET that finds the write with that number, or 0 for none.
func (m *model) encodeRow(number int) []byte {
	if number == 0 {
		return resp.AppendNull(nil, resp.RESP3)
	}
	return resp.AppendCommand(nil, "version", fmt.Sprint("1:", slices.Index(m.log, number)+1))
}

func (m *model) deliverReply(l *modelLink, index int) {
	received := l.replies[index]
	l.replies = slices.Delete(l.replies, index, index+1)
	m.forwarder.receiveReply(received)
}

// serveNode lets the node with that index do all its work.
func (m *model) serveNode(index int) {
	m.forwarder.Advance()
	for _, l := range m.links[index*linkCount:][:linkCount] {
		for isBusy := true; isBusy; {
			isBusy = m.sequenceCommand(l)
		}
		for len(l.replies) > 0 {
			m.deliverReply(l, 0)
		}
	}
}

func (m *model) takeRandomStep(isLossy bool) {
	l := m.links[m.random.IntN(len(m.links))]
	switch draw := m.random.IntN(100); {
	case draw < 10:
		client := m.random.IntN(len(m.sessions))
		for range 1 + m.random.IntN(1+m.random.IntN(4)*m.random.IntN(8)) {
			id := []string{"", fmt.Sprint("id", len(m.commands))}[m.random.IntN(2)]
			m.submitCommand(client, []string{"PUT", "GET"}[m.random.IntN(2)], strconv.Itoa(m.random.IntN(8)), id)
		}
	case draw < 12:
		m.forwarder.replaceRoute(m.lane, m.nodes[m.random.IntN(len(m.nodes))])
	case draw < 18:
		m.openRoute()
	case draw < 55:
		for range m.random.IntN(8) {
			m.sequenceCommand(l)
		}
	case draw < 85:
		for range min(m.random.IntN(8), len(l.replies)) {
			m.deliverReply(l, m.random.IntN(len(l.replies)))
		}
	case draw == 85 && isLossy && m.random.IntN(4) == 0:
		m.epoch++
	case isLossy:
		m.host.Time += time.Duration(m.random.IntN(300)) * time.Millisecond
	}
	m.forwarder.Advance()
}

func (m *model) finishCommands() {
	for range 100 {
		m.openRoute()
		for index := range m.nodes {
			m.serveNode(index)
		}
		m.host.Time += retryInterval
	}
}

// checkReplies returns the number of errors.
func (m *model) checkReplies() (errorCount int) {
	lastWrites := map[string]int{}
	for _, number := range m.log {
		key := string(m.commands[number-1].Request.Key)
		require.Less(m.t, lastWrites[key], number, "the writes of a key are in order, and each at most once")
		lastWrites[key] = number
	}
	clear(lastWrites)
	for _, c := range m.commands {
		require.True(m.t, c.isDone, c.number)
		key, err, hadEffect := string(c.Request.Key), c.Response.Error, slices.Contains(m.log, c.number)
		switch {
		case err != nil:
			errorCount++
			require.True(m.t, err.Code == api.CodeUnknown || !hadEffect, "%d had an effect, but got %v", c.number, err)
			require.NotContains(m.t, err.Message, api.RetiredRouteMessage)
		case c.Request.Kind == api.KindGet:
			require.Equal(m.t, string(m.encodeRow(lastWrites[key])), string(c.Response.Value), c.number)
		default:
			require.True(m.t, hadEffect, c.number)
		}
		if hadEffect {
			lastWrites[key] = c.number
		}
	}
	require.Empty(m.t, m.forwarder.attempts)
	require.Zero(m.t, m.forwarder.memory.GetTotal())
	require.False(m.t, m.lane.pool.isWaiting.Load())
	return errorCount
}

func TestCommandsKeepTheirOrderAndTakeEffectOnce(t *testing.T) {
	for seed := range uint64(300) {
		m := newModel(t, seed)
		m.refusalPercent = int(seed % 3 * 10)
		for range 400 {
			m.takeRandomStep(true)
		}
		m.finishCommands()
		m.checkReplies()
	}
}

func TestMovesBetweenWorkingNodesCauseNoError(t *testing.T) {
	for seed := range uint64(100) {
		m := newModel(t, seed)
		for range 400 {
			m.takeRandomStep(false)
		}
		m.finishCommands()
		require.Zero(t, m.checkReplies(), "seed %d", seed)
	}
}

func TestAttemptOnAFrozenNodeDoesNotOvertakeALaterCommand(t *testing.T) {
	m := newModel(t, 0)
	m.openRoute()
	first := m.submitCommand(0, "PUT", "k", "first")
	m.forwarder.Advance()
	m.forwarder.replaceRoute(m.lane, m.nodes[1])
	m.forwarder.Advance()
	require.Empty(t, m.links[linkCount].input, "nothing is resent before the retirement")
	m.openRoute()
	m.refusalPercent = 100
	m.serveNode(1)
	require.True(t, strings.HasPrefix(first.Response.Error.Error(), "UNKNOWN id=first "), first.Response.Error)

	m.refusalPercent = 0
	second := m.submitCommand(0, "PUT", "k", "second")
	m.serveNode(1)
	m.serveNode(0)
	require.Equal(t, []int{second.number}, m.log)
}

func TestOvertakenReadIsAnsweredOnlyIfItsRowHasNotChanged(t *testing.T) {
	m := newModel(t, 0)
	m.openRoute()
	m.submitCommand(0, "PUT", "unchanged", "")
	m.submitCommand(0, "PUT", "changed", "")
	m.submitCommand(0, "GET", "other", "") // Its small reply opens the read window.
	m.serveNode(0)
	unchanged, changed := m.submitCommand(0, "GET", "unchanged", ""), m.submitCommand(0, "GET", "changed", "")
	m.submitCommand(0, "PUT", "changed", "")
	m.submitCommand(0, "GET", "other", "")
	m.forwarder.Advance()
	for range 4 {
		m.sequenceCommand(m.links[0])
	}
	m.deliverReply(m.links[0], 3)
	m.links[0].replies = nil
	m.forwarder.replaceRoute(m.lane, m.nodes[1])
	m.finishCommands()
	require.Equal(t, 1, m.checkReplies())
	require.Nil(t, unchanged.Response.Error)
	require.Same(t, errOvertaken, changed.Response.Error)
}

func TestOnlyASentWriteIsUnknownWithoutALeader(t *testing.T) {
	m := newModel(t, 0)
	m.nodes[0].status.Store(&nodeStatus{receivedAt: time.Now()})
	m.openRoute()
	sent := m.submitCommand(0, "PUT", "k", "")
	m.forwarder.Advance()
	m.forwarder.replaceRoute(m.lane, nil)
	unsent := m.submitCommand(1, "PUT", "k", "")
	m.forwarder.Advance()
	require.False(t, sent.isDone || unsent.isDone)
	m.host.Time += requestTimeout
	m.forwarder.Advance()
	require.Regexp(t, "^UNKNOWN id=r[A-Z0-9]{26} no leader", sent.Response.Error.Error())
	require.Regexp(t, "^REFUSED no leader", unsent.Response.Error.Error())
}

func TestCommandThatOutlivesSeveralConnectionsFails(t *testing.T) {
	m := newModel(t, 0)
	closed, cancel := context.WithCancel(t.Context())
	cancel()
	m.nodes[0].ctx = closed
	write := m.submitCommand(0, "PUT", "k", "x")
	for range maxLostCount + 1 {
		require.False(t, write.isDone)
		m.forwarder.replaceRoute(m.lane, m.nodes[0])
		m.openRoute()
		m.forwarder.Advance()
	}
	require.ErrorContains(t, write.Response.Error, "UNKNOWN id=x 5 connections")
}

func TestOneClientCannotUseAllMemory(t *testing.T) {
	m := newModel(t, 0)
	largeCommand := bytes.Repeat([]byte("x"), 1<<20)
	submitCall := func(client int, command []byte) *api.Error {
		c := &gateway.Call{Command: command, Session: m.sessions[client], Done: func(*gateway.Call) {}}
		c.Request.Credential = m.lane.pool.credential
		m.forwarder.Submit(c)
		return c.Response.Error
	}
	for index, command := range [][]byte{largeCommand, largeCommand[:largeBytes/2]} {
		var err *api.Error
		for err == nil {
			err = submitCall(0, command)
		}
		require.ErrorContains(t, err, "REFUSED overload")
		require.Nil(t, submitCall(1+index, command))
	}
	require.LessOrEqual(t, m.forwarder.memory.GetTotal(), callBudgetBytes)
}
