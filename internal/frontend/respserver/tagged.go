package respserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/codec/tagged"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file holds a node's end of a router's connection; see package tagged.
//
// The command inside TAGGED runs as any other of the connection does, with two differences. It is ordered only with
// those of the same session. And it joins the pipeline when it completes instead of when it starts, so that it delays
// no other reply. It has almost no weight there: what a router sends is bounded by the gateway's budgets, which refuse,
// and not by backpressure, which would stop all its clients.

const (
	taggedSyntax = tagged.CommandName + " header command"
	taggedWeight = 1
	// maxTaggedOverheadBytes lets a router pass on the largest command of its user: an error of the parser would close
	// a connection that many clients share. It applies from the second command, so a router starts with STATUS.
	maxTaggedOverheadBytes = 1 << 10
)

var retireCommand = commandSpecification{syntax: tagged.RetireName, parse: func(_ *argumentParser, call *gateway.Call) {
	call.Request.Kind = api.KindRetire
}}

// routerState is created by a connection's first TAGGED.
type routerState struct {
	// countedUser is the user in whose route count the connection is, or nil. The mutex of routeCounts guards it.
	countedUser *string
	// mutex guards sessions with their pendingCount.
	mutex    sync.Mutex
	sessions map[uint64]*taggedSession
}

// routeCounts holds tagged.Status.RouteCount by user. Any client can claim a route, so a count that users shared would
// let one move another's traffic.
type routeCounts struct {
	mutex  sync.Mutex
	byUser map[string]int
}

// taggedSession exists while it has incomplete calls.
type taggedSession struct {
	gateway.Session
	number       uint64
	pendingCount int
}

func runTagged(d *dispatcher, access Access, arguments [][]byte) ([]byte, error) {
	c := d.connection
	if len(arguments) != 2 || c.server.config.Upstream != nil {
		return nil, fmt.Errorf("%s is for routers, which connect to data nodes", taggedSyntax)
	}
	header, err := tagged.DecodeHeader(arguments[0])
	if err != nil {
		return nil, err
	}
	if c.router == nil {
		c.router = &routerState{sessions: map[uint64]*taggedSession{}}
		context.AfterFunc(c.accepted.Context, func() { c.countRoute("", false) })
	}
	d.header = header
	err = d.dispatchTagged(access, arguments[1])
	if err != nil {
		d.addReply(nil, err)
	}
	d.header = tagged.Header{}
	return nil, nil
}

// dispatchTagged adds the command unless it returns an error.
func (d *dispatcher) dispatchTagged(access Access, command []byte) (err error) {
	c, size := d.connection, 0
	d.arguments, size, err = new(resp.Parser).Parse(command, commandLimits, d.arguments)
	if err != nil || size != len(command) || len(d.arguments) == 0 {
		return cmp.Or(err, errors.New(tagged.CommandName+" needs exactly one command"))
	}
	specification := findCommand(d.arguments[0])
	if isKeyword(d.arguments[0], tagged.RetireName) {
		specification = &retireCommand
	}
	switch {
	case isKeyword(d.arguments[0], tagged.StatusName):
		return d.addRouterStatus(access)
	case access.server == nil:
		_, err = c.server.GetAccess(c.identity)
		return cmp.Or(err, error(errNotJoined))
	case specification.parse == nil:
		return fmt.Errorf("%.64q cannot be sent inside %s", d.arguments[0], tagged.CommandName)
	default:
		d.forwardCommand(access, specification)
		return nil
	}
}

func (d *dispatcher) addRouterStatus(access Access) error {
	c, s := d.connection, d.connection.server
	state, stats := s.GetState(), s.GetStats()
	if state == nil {
		return s.getStartupRefusal()
	}
	if c.worker == nil {
		c.setReadTimeout(false) // An unauthenticated router keeps its connection while it asks.
	}
	isAuthorized := access.server != nil
	routeCount := c.countRoute(c.identity.Name, isAuthorized && d.header.Route.ID != 0)
	status := tagged.Status{
		NodeName: state.GetNodeName(stats.Self), IsLeader: state.Leader == stats.Self,
		IsAuthorized: isAuthorized, WriteOutage: stats.Leader.WriteOutage, MaxClientDelay: s.config.MaxInputAge,
	}
	if stats.HasContact && !stats.Leader.IsSilent {
		status.HasContact = true
		status.HasGap = state.History.FindSharedIndex(d.header.Contact) < stats.StaleIndex &&
			state.History.FindSharedIndex(openContact(state, d.header.ID)) < stats.StaleIndex
		if isAuthorized {
			status.Contact = stats.Contact
		} else {
			status.SealedContact = sealContact(state, stats.Contact)
		}
	}
	if isAuthorized && access.GetHighestRight() < auth.Write {
		status.MaxCommandBytes = readerLimits.MaxCommandBytes
	}
	if isAuthorized {
		status.RouteCount = routeCount
	}
	if isAuthorized && s.config.Store != nil {
		status.AppliedIndex = s.config.Store.GetApplied().Index
	}
	for _, member := range state.Members {
		if !member.Witness && member.ClientAddress != "" && isAuthorized {
			status.Addresses = append(status.Addresses, member.ClientAddress)
		}
	}
	text, err := json.Marshal(&status)
	if err == nil {
		d.addReply(resp.AppendBulk(nil, text), nil)
	}
	return err
}

// countRoute replaces the connection's part in the counts, and returns the count of user.
func (c *connection) countRoute(user string, isCounted bool) int {
	counts := &c.server.routeCounts
	counts.mutex.Lock()
	defer counts.mutex.Unlock()
	if previous := c.router.countedUser; previous != nil {
		c.router.countedUser = nil
		counts.byUser[*previous]--
		if counts.byUser[*previous] == 0 {
			delete(counts.byUser, *previous)
		}
	}
	if isCounted && c.accepted.Context.Err() == nil {
		if counts.byUser == nil {
			counts.byUser = map[string]int{}
		}
		c.router.countedUser = &user
		counts.byUser[user]++
	}
	return counts.byUser[user]
}

// newCommand returns a command with the tag and the protocol of the current header, if there is one.
func (d *dispatcher) newCommand() *command {
	cmd := newCommand(d.connection)
	if d.header.Tag != 0 {
		cmd.tag, cmd.protocol = d.header.Tag, d.header.Protocol
	}
	return cmd
}

// applyHeader completes a forwarded command, whose call has not been submitted yet.
func (d *dispatcher) applyHeader(cmd *command) {
	c, header, call := d.connection, &d.header, &cmd.call
	request := &call.Request
	if request.Consistency == api.Linearizable {
		request.Route, request.Contact, request.Origin = header.Route, header.Contact, header.Origin
	}
	if len(call.IDText) == 0 && request.Kind == api.KindWrite {
		call.IDText = bytes.Clone(header.ID)
	}
	if request.Kind.HasIdentity() {
		request.Since = cmp.Or(request.Since, header.Since)
	}
	call.Session = nil
	if header.Session != 0 {
		cmd.session = c.router.joinSession(header.Session, c)
		call.Session = &cmd.session.Session
	}
	cmd.weight = taggedWeight
	c.pipeline.addWeight(taggedWeight)
}

func (r *routerState) joinSession(number uint64, output gateway.Output) *taggedSession {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	session := r.sessions[number]
	if session == nil {
		session = &taggedSession{Session: gateway.Session{Output: output}, number: number}
		r.sessions[number] = session
	}
	session.pendingCount++
	return session
}

// finishTagged runs on the loop, and moves a completed command to the pipeline. Its session remains set if the gateway
// may still hold its call.
func (cmd *command) finishTagged() {
	c, session := cmd.connection, cmd.session
	if session != nil {
		c.router.mutex.Lock()
		session.pendingCount--
		if session.pendingCount == 0 {
			delete(c.router.sessions, session.number)
			cmd.session = nil
		}
		c.router.mutex.Unlock()
	}
	c.pipeline.pushCommands(commandList{first: cmd, last: cmd})
}

// addWeight counts a command that will be pushed later, without its weight.
func (p *pipeline) addWeight(weight int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.commands.weight += weight
	p.weight.Store(int64(p.commands.weight))
}

// encodeCommand appends the reply of cmd, with its tag if it has one.
func (e *replyEncoder) encodeCommand(cmd *command) {
	if cmd.tag == 0 {
		e.encodeReply(cmd)
		return
	}
	var start int
	e.buffer, start = tagged.StartReply(e.buffer, cmd.tag)
	e.encodeReply(cmd)
	e.buffer = tagged.FinishReply(e.buffer, start)
}
