package respserver

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/audit"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/gateway"
)

// This file applies api.Error.ExplainToResender to each reply that a library may report for a resent command. Every
// call that was parsed and authorized gets it in FinishCall, whatever refused the call.

// restartResendWindow is how long after its start a server closes the handshakes that it cannot serve. Libraries
// reconnect within 10 s.
const restartResendWindow = 15 * time.Second

// explainRejection returns the reply to a command that cause has stopped before it became a call.
func explainRejection(arguments [][]byte, cause error) error {
	err := service.ConvertError(cause)
	if err.Code != api.CodeRefused && !errors.Is(cause, service.ErrTooManyClients) {
		return cause
	}
	if len(arguments) == 0 {
		return api.NewRefusedAttemptError(nil, err)
	}
	specification := findCommand(arguments[0])
	// A library reports a failed handshake as the result of the command that it is about to resend. It recognizes the
	// text of service.ErrTooManyClients, and connects again.
	if specification.isHandshake {
		return err.ExplainToResender(nil)
	}
	var call gateway.Call
	if specification.hasEffect && new(argumentParser).parseCall(specification, arguments, &call) == nil {
		if service.HasClientID(&call) {
			return api.NewRefusedAttemptError(call.IDText, err)
		}
	}
	return cause
}

// A connection that no Server takes reads beyond refusedInputBytes only in one of largeRefusalSlots, since no input budget
// covers it.
const refusedInputBytes = 4 << 10

var largeRefusalSlots = make(chan struct{}, 8)

// RefuseCommand is RefuseInput for the whole first command of source, whose ID may follow a large value. The reads of
// source must end by the deadline of ctx.
func RefuseCommand(ctx context.Context, source io.Reader, reason error) (reply []byte, isHandshake bool, err error) {
	var parser resp.Parser
	for input := make([]byte, 0, refusedInputBytes); ; {
		count, err := source.Read(input[len(input):cap(input)])
		input = input[:len(input)+count]
		if _, size, parseErr := parser.Parse(input, commandLimits, nil); size > 0 || parseErr != nil {
			reply, isHandshake = RefuseInput(input, reason)
			return reply, isHandshake, nil
		}
		if err != nil {
			return nil, false, err
		}
		if len(input) == refusedInputBytes && cap(input) == refusedInputBytes {
			select {
			case largeRefusalSlots <- struct{}{}:
				defer func() { <-largeRefusalSlots }()
			case <-ctx.Done():
				return nil, false, ctx.Err()
			}
		}
		if len(input) == cap(input) {
			input = slices.Grow(input, len(input))
		}
	}
}

// RefuseInput returns the reply to the first command of a connection that no Server takes, and whether that command
// is one that libraries send by themselves. input may end within the command.
func RefuseInput(input []byte, reason error) (reply []byte, isHandshake bool) {
	arguments, size, err := new(resp.Parser).Parse(input, commandLimits, nil)
	if err != nil || size == 0 {
		arguments = nil
	}
	reply = appendError(nil,
		explainRejection(arguments, api.Errorf(api.CodeRefused, "%v", reason).WithReason(api.ErrorClosing)))
	return reply, len(arguments) > 0 && findCommand(arguments[0]).isHandshake
}

// denyAccess answers a command of a client without access.
func (d *dispatcher) denyAccess(specification *commandSpecification, accessErr error) {
	c := d.connection
	c.service.AuditDenial(audit.Record{User: c.identity.Name, Address: c.owner.Address}, accessErr)
	if specification.changesMode {
		_, _ = specification.run(d, service.Access{}, d.arguments[1:])
	}
	d.addResult(specification, nil, accessErr)
}

// addResult adds the reply of a command that has not become a call. If a restarted server refuses a handshake, it
// closes the connection instead, so that the library connects again and its caller sees no error.
func (d *dispatcher) addResult(specification *commandSpecification, reply []byte, err error) {
	switch {
	case err == nil && reply == nil:
	case err == nil:
		d.addReply(reply, nil)
	case specification.isHandshake && d.isRefusalOfRestart(err):
		d.closeConnection()
	default:
		d.addReply(nil, explainRejection(d.arguments, reviewError(d.connection.loginReview, err)))
	}
}

func (d *dispatcher) isRefusalOfRestart(err error) bool {
	s := d.connection.server
	isRestarting := s.config.IsRestart && time.Since(s.startTime) < restartResendWindow
	return isRestarting && service.ConvertError(err).Code == api.CodeRefused
}
