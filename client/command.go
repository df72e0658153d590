package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/resp"
)

const (
	minBackoff = 10 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
	// maxCommandBytes is below the size at which a node closes the connection.
	maxCommandBytes = 8 << 20
)

// nodeRefusals holds the reasons of the refusals that another node may not give.
var nodeRefusals = []api.ErrorReason{api.ErrorNoLeader, api.ErrorClosing, api.ErrorBehind, api.ErrorCursorAhead}

// command is an encoded command with its retry policy. It is immutable once it runs.
type command struct {
	// arguments holds argumentCount bulk strings.
	arguments     []byte
	argumentCount int
	class         string
	// replyTimeout starts as the time for which the command may block. runCommand adds Options.ReplyTimeout.
	replyTimeout time.Duration
	// hasEffect is false for reads. With a requestID, a repetition has no further effect.
	hasEffect bool
	requestID string
	since     Position
	// hasCallerID says that the caller chose requestID, so other calls may have sent it.
	hasCallerID bool
	// startTime is when the call began, if it runs several commands. They then share its RetryTimeout.
	startTime time.Time
	// newResend, if set, returns what replaces the command once an attempt may have had an effect, or nil to end the call.
	newResend func(ctx context.Context) *command
}

func newCommand(arguments ...string) *command {
	c := &command{}
	c.appendText(arguments...)
	return c
}

func (c *command) appendText(arguments ...string) {
	for _, argument := range arguments {
		c.arguments = resp.AppendBulk(c.arguments, argument)
	}
	c.argumentCount += len(arguments)
}

// appendOption does nothing if value is empty.
func (c *command) appendOption(keyword, value string) {
	if value != "" {
		c.appendText(keyword, value)
	}
}

// appendNumber does nothing if value is defaultValue.
func (c *command) appendNumber(keyword string, value, defaultValue int64) {
	if value != defaultValue {
		c.appendText(keyword, fmt.Sprint(value))
	}
}

// appendPosition does nothing if value is zero.
func (c *command) appendPosition(keyword string, value Position) {
	if value != (Position{}) {
		c.appendText(keyword, value.String())
	}
}

// appendMilliseconds does nothing if value is zero. It rounds away from zero, so no other value becomes zero.
func (c *command) appendMilliseconds(keyword string, value time.Duration) {
	c.appendNumber(keyword, value.Milliseconds()+int64(cmp.Compare(value%time.Millisecond, 0)), 0)
}

// runCommand makes attempts until one gets a final answer. See journal/go-client.md.
func (c *Client) runCommand(ctx context.Context, command *command) (resp.Value, error) {
	if size := len(command.arguments); size > maxCommandBytes {
		return resp.Value{}, newInvalidError("command is too large: %d bytes exceeds the limit of %d", size, maxCommandBytes)
	}
	retryDeadline := cmp.Or(command.startTime, time.Now()).Add(command.replyTimeout + c.options.RetryTimeout)
	command.replyTimeout += c.options.ReplyTimeout
	mayHaveEffect, hasRenewedLogin := false, false
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		result := c.runAttempt(ctx, command)
		if result.err == nil {
			return result.reply, nil
		}
		mayHaveEffect = mayHaveEffect || result.mayHaveEffect
		mayRetry := (result.isNodeFailure || (result.hasLoginEnded && !hasRenewedLogin)) &&
			(!mayHaveEffect || command.requestID != "") && !hasDeadlinePassed(retryDeadline)
		hasRenewedLogin = hasRenewedLogin || result.hasLoginEnded
		if mayRetry && mayHaveEffect && command.newResend != nil {
			resend := command.newResend(ctx)
			if mayRetry = resend != nil; mayRetry {
				resend.replyTimeout = command.replyTimeout
				command = resend
			}
		}
		if !mayRetry || !sleepWithJitter(ctx, backoff) || hasDeadlinePassed(retryDeadline) {
			return resp.Value{}, newCallError(ctx, result.err, command, mayHaveEffect)
		}
	}
}

// hasDeadlinePassed checks the wall clock too, because the monotonic clock may stop while the machine is suspended.
func hasDeadlinePassed(deadline time.Time) bool {
	now := time.Now()
	return now.After(deadline) || now.After(deadline.Round(0))
}

type attemptResult struct {
	reply         resp.Value
	err           error
	mayHaveEffect bool
	isUnanswered  bool
	// isNodeFailure says that another node, or a later attempt, may give a final answer.
	isNodeFailure bool
	// hasLoginEnded says that a connection's login has ended. The password may be valid again.
	hasLoginEnded bool
}

func (c *Client) runAttempt(ctx context.Context, command *command) (result attemptResult) {
	if ctx.Err() != nil {
		return attemptResult{err: context.Cause(ctx)}
	}
	if command.class != exclusiveClass {
		c.pool.startWaiting()
		defer c.pool.waitingCount.Add(-1)
	}
	generation := c.pool.generation.Load()
	connection, err := c.pool.acquireConnection(ctx, command.class, generation)
	if err != nil {
		result = attemptResult{err: markAttemptOnly(err), isNodeFailure: !isPermanent(err)}
	} else {
		result.reply, result.isUnanswered, result.err = connection.sendCommand(ctx, command)
		result.mayHaveEffect = command.hasEffect && (result.isUnanswered || command.isAmbiguous(result.err))
		result.isNodeFailure = command.isNodeFailure(result.err)
		generation = connection.generation
		if result.hasLoginEnded = c.options.Password != "" && errors.Is(result.err, ErrNoAuth); result.hasLoginEnded {
			c.pool.renewConnections(generation)
		}
		if command.class == exclusiveClass {
			if result.isUnanswered {
				connection.fail(result.err)
			}
			c.pool.releaseConnection(connection)
		}
	}
	if result.isNodeFailure && ctx.Err() == nil {
		c.pool.abandonNode(generation)
	}
	return result
}

// markAttemptOnly takes a failure to connect. A node that refuses the handshake has not seen the request ID.
func markAttemptOnly(err error) error {
	reply, isReply := errors.AsType[*Error](err)
	if !isReply || reply.Code != ErrRefused {
		return err
	}
	marked := *reply // Other calls have waited for the same connection.
	marked.isAttemptOnly = true
	return &marked
}

// isPermanent reports whether a failure to connect would recur on every node.
func isPermanent(err error) bool {
	reply, isReply := errors.AsType[*Error](err)
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	return (isReply && reply.Code != ErrRefused) || isCertificateError || errors.Is(err, errClosed)
}

// isNodeFailure is false for an overload: a retry would add to it.
func (c *command) isNodeFailure(err error) bool {
	reply, isReply := errors.AsType[*Error](err)
	if !isReply {
		return err != nil
	}
	if reply.Code == ErrUnknown {
		return c.hasEffect && !reply.isSinceRefusal()
	}
	return reply.Code == ErrRefused && slices.Contains(nodeRefusals, api.ErrorReason(reply.Reason))
}

// isAmbiguous reports whether err is a reply that leaves the outcome of its attempt open.
func (c *command) isAmbiguous(err error) bool {
	reply, isReply := errors.AsType[*Error](err)
	return isReply && reply.Code == ErrUnknown && !reply.isSinceRefusal()
}

// isSinceRefusal reports whether an attempt had no effect because its SINCE is too old, is beyond the log, or
// precedes a fence or a delete.
func (e *Error) isSinceRefusal() bool {
	precedesChange := e.hasReason(api.ErrorFencedResend) || e.hasReason(api.ErrorDeletedSince)
	return (e.Code == ErrRefused && precedesChange) || e.hasReason(api.ErrorStaleSince)
}

// newCallError returns an error that is true of every attempt; lastErr speaks only for the last. A CONFLICT and a
// cancellation are records of the request ID. After any other error, a paused node may still forward an earlier attempt,
// unless transaction.confirmFinalError finds otherwise.
func newCallError(ctx context.Context, lastErr error, command *command, mayHaveEffect bool) *Error {
	err := convertError(lastErr)
	isReply := err.cause == nil
	err.RequestID = command.requestID
	err.Since = command.since
	err.cause = errors.Join(err.cause, ctx.Err())
	err.needsNewerSince = !mayHaveEffect && err.isSinceRefusal()
	if !command.hasCallerID {
		err.Message = strings.TrimSuffix(err.Message, api.AllAttemptsSuffix) // The caller knows of no ID.
	}
	if command.hasCallerID && err.isAttemptOnly && !mayHaveEffect {
		refusal := api.NewRefusedAttemptError([]byte(command.requestID), api.ParseError(err.Error()))
		err.Code = ErrUnknown
		err.Message = refusal.Message
	}
	isRecorded := command.requestID != "" && (err.Code == ErrConflict || err.hasReason(api.ErrorCancelled))
	if !mayHaveEffect || err.Code == ErrUnknown || isRecorded {
		return err
	}
	if isReply && !command.isNodeFailure(lastErr) {
		err.lastReply = new(*err)
	}
	err.Code = ErrUnknown
	err.Reason = ""
	err.Message = fmt.Sprintf("the command may have taken effect; its last attempt failed with: %v", lastErr)
	if command.requestID != "" {
		err.Message = "id=" + command.requestID + " " + err.Message
	}
	return err
}

func newInvalidError(format string, arguments ...any) *Error {
	return &Error{Code: ErrInvalid, Message: fmt.Sprintf(format, arguments...)}
}

// sleepWithJitter sleeps for up to maxDuration, and returns false if ctx ends first.
func sleepWithJitter(ctx context.Context, maxDuration time.Duration) bool {
	return sleep.For(ctx, rand.N(maxDuration))
}
