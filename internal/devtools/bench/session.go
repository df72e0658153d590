package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/resp"
)

const (
	sessionBufferSize     = 64 << 10
	sessionAttemptTimeout = 10 * time.Second
	sessionRetryTimeout   = 30 * time.Second
	retryDelay            = 50 * time.Millisecond
)

// errCommandRejected is the errRejected of a command, as opposed to that of a connection.
var errCommandRejected = fmt.Errorf("%w", errRejected)

// session runs the unmeasured commands of the preload and the checks, all of which are idempotent. It
// retries them on other gateways. It is not safe for concurrent use.
type session struct {
	dialer       *dialer
	retryTimeout time.Duration
	gatewayIndex int
	stream       *stream // nil while disconnected.
}

func newSession(dialer *dialer) *session {
	return &session{dialer: dialer, retryTimeout: sessionRetryTimeout, gatewayIndex: rand.IntN(len(dialer.gateways))}
}

func (s *session) close() {
	if s.stream != nil {
		_ = s.stream.Close()
		s.stream = nil
	}
}

func (s *session) executeCommand(ctx context.Context, arguments ...string) (resp.Value, error) {
	replies, err := s.executePipeline(ctx, resp.AppendCommand(nil, arguments...), 1)
	if err != nil {
		return resp.Value{}, err
	}
	return replies[0], nil
}

// executePipeline returns the replies to commandCount encoded commands. None is an error reply.
func (s *session) executePipeline(
	ctx context.Context, commands []byte, commandCount int,
) (replies []resp.Value, err error) {
	err = retryAttempts(ctx, s.retryTimeout, func() error {
		if replies, err = s.attemptPipeline(ctx, commands, commandCount); err != nil {
			s.close()
			s.gatewayIndex = s.dialer.chooseOtherGateway(s.gatewayIndex)
		}
		return err
	})
	return replies, err
}

func (s *session) attemptPipeline(
	ctx context.Context, commands []byte, commandCount int,
) (replies []resp.Value, err error) {
	if s.stream == nil {
		if s.stream, err = s.dialer.openStream(ctx, s.gatewayIndex, sessionBufferSize, sessionAttemptTimeout); err != nil {
			return nil, err
		}
	}
	replies, err = s.stream.exchangeCommands(commands, commandCount, time.Now().Add(sessionAttemptTimeout))
	for _, reply := range replies {
		if hasErrorCode(reply, api.CodeRefused) || hasErrorCode(reply, api.CodeAborted) ||
			hasErrorCode(reply, api.CodeUnknown) {
			return nil, fmt.Errorf("request failed: %q", reply.Bytes)
		}
		if reply.Type == resp.TypeError {
			return nil, fmt.Errorf("%w: %q", errCommandRejected, reply.Bytes)
		}
	}
	return replies, err
}

// retryAttempts calls attempt until it succeeds, fails with errRejected, or timeout has passed.
func retryAttempts(ctx context.Context, timeout time.Duration, attempt func() error) error {
	deadline := time.Now().Add(timeout)
	for ctx.Err() == nil {
		if err := attempt(); err == nil || errors.Is(err, errRejected) || time.Now().After(deadline) {
			return err
		}
		sleep.Until(ctx, time.Now().Add(retryDelay))
	}
	return context.Cause(ctx)
}
