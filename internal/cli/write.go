package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/cli/console"
)

// KeyArguments selects a key.
type KeyArguments struct {
	Table string `arg:"" help:"Table name."`
	Key   string `arg:"" help:"Key."`
}

// SinceFlag gives the age of a request ID.
type SinceFlag struct {
	Since sincePosition `placeholder:"POSITION" help:"A position seen before the first attempt with this ID, as 'quorate position' prints. The command fails if the cluster may have forgotten the ID."`
}

// sincePosition is zero only for a flag that was omitted.
type sincePosition client.Position

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *sincePosition) UnmarshalText(text []byte) error {
	position, err := client.ParsePosition(string(text))
	if err == nil && position == (client.Position{}) {
		return errors.New("got 0:0; expected a position from a receipt or from 'quorate position'")
	}
	*p = sincePosition(position)
	return err
}

// WriteFlags modifies a write.
type WriteFlags struct {
	IfExists bool   `xor:"condition" help:"Fail if the key is absent."`
	Scope    string `placeholder:"SCOPE" help:"Scope name or text (default: the table's default scope)."`
	ID       string `name:"id" placeholder:"ID" help:"Request ID; repeating the write with it has no further effect. REFUSED or ABORTED cancels it, so retry with a new one (default: random)."`
	SinceFlag
}

// identifiedCommand may repeat an earlier attempt under the caller's request ID, which is empty if there is none.
type identifiedCommand interface{ getRequestID() string }

func (f *WriteFlags) getRequestID() string    { return f.ID }
func (c *CancelCommand) getRequestID() string { return c.ID }

// explainConnectError replaces a refusal, which would deny the earlier attempts under requestID too.
func explainConnectError(requestID string, err error) error {
	if requestID == "" || !errors.Is(err, client.ErrRefused) {
		return err
	}
	return api.NewRefusedAttemptError([]byte(requestID), api.ParseError(err.Error()))
}

func (f *WriteFlags) commitOperation(ctx context.Context, s *session, operation client.Operation) error {
	if f.IfExists {
		operation = operation.IfExists()
	}
	options := client.WriteOptions{Scope: f.Scope, RequestID: f.ID, Since: client.Position(f.Since)}
	receipt, err := s.Commit(ctx, options, operation)
	failure, isFailure := errors.AsType[*client.Error](err)
	if isFailure && failure.Code == client.ErrUnknown && f.ID == "" {
		return fmt.Errorf("%w; repeat the command with --id %s --since %v", err, failure.RequestID, failure.Since)
	}
	if err != nil {
		return err
	}
	err = s.PrintReceipt(receipt)
	if err != nil {
		return fmt.Errorf("the write took effect at position %v, but its receipt was not printed: %w", receipt.Position, err)
	}
	return nil
}

// applyModifier applies the modifier of a flag that was given.
func applyModifier[T any](
	operation client.Operation, modify func(client.Operation, T) client.Operation, flag *T,
) client.Operation {
	if flag == nil {
		return operation
	}
	return modify(operation, *flag)
}

// PutCommand is `quorate put`.
type PutCommand struct {
	KeyArguments
	Value    string  `arg:"" help:"Value; - reads it from standard input."`
	IfAbsent bool    `xor:"condition" help:"Fail if the key exists."`
	TTL      *uint32 `name:"ttl" placeholder:"SECONDS" help:"Delete the key after this time."`
	RowConditionFlags
	WriteFlags
	ClientFlags
}

// Run implements the command.
func (c *PutCommand) Run(ctx context.Context, s *session) (err error) {
	value := []byte(c.Value)
	if c.Value == "-" {
		if value, err = console.ReadValue(ctx, os.Stdin); err != nil {
			return err
		}
	}
	put := c.applyConditions(client.Put(c.Table, c.Key, value))
	if c.IfAbsent {
		put = put.IfAbsent()
	}
	return c.commitOperation(ctx, s, applyTTL(put, c.TTL))
}

// DeleteCommand is `quorate delete`.
type DeleteCommand struct {
	KeyArguments
	RowConditionFlags
	WriteFlags
	ClientFlags
}

// Run implements the command.
func (c *DeleteCommand) Run(ctx context.Context, s *session) error {
	return c.commitOperation(ctx, s, c.applyConditions(client.Delete(c.Table, c.Key)))
}

// AddCommand is `quorate add`.
type AddCommand struct {
	KeyArguments
	Delta int64  `arg:"" help:"Integer to add; write a negative one last, as in: -- -1"`
	Min   *int64 `placeholder:"N" help:"Fail if the result is below this."`
	Max   *int64 `placeholder:"N" help:"Fail if the result is above this."`
	WriteFlags
	ClientFlags
}

// Run implements the command.
func (c *AddCommand) Run(ctx context.Context, s *session) error {
	add := applyModifier(client.Add(c.Table, c.Key, c.Delta), client.Operation.WithMin, c.Min)
	return c.commitOperation(ctx, s, applyModifier(add, client.Operation.WithMax, c.Max))
}

// AwaitCommand is `quorate await`.
type AwaitCommand struct {
	Position client.Position `arg:"" help:"Position in the write's receipt."`
	Scope    string          `default:"majority" help:"Scope name or text."`
	ClientFlags
}

// Run implements the command.
func (c *AwaitCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintReceipt)(s.Await(ctx, c.Position, c.Scope))
}

// RequestArguments selects a request ID.
type RequestArguments struct {
	ID      string  `arg:"" name:"request-id" help:"Request ID of a write."`
	ForUser *string `placeholder:"NAME" help:"The user who sent the write (default: you). Needs the admin right on *."`
}

// getOwner returns "" for the caller. An empty flag, as from an unset shell variable, is an error.
func (a *RequestArguments) getOwner() (string, error) {
	switch {
	case a.ForUser == nil:
		return "", nil
	case *a.ForUser == "":
		return "", errors.New("--for-user is empty; expected a user name")
	default:
		return *a.ForUser, nil
	}
}

// OutcomeCommand is `quorate outcome`.
type OutcomeCommand struct {
	RequestArguments
	ClientFlags
}

// Run implements the command.
func (c *OutcomeCommand) Run(ctx context.Context, s *session) error {
	owner, err := c.getOwner()
	if err != nil {
		return err
	}
	return printWith(s.PrintOutcome)(s.GetOutcomeForUser(ctx, owner, c.ID))
}

// CancelCommand is `quorate cancel`.
type CancelCommand struct {
	RequestArguments
	SinceFlag
	ClientFlags
}

// Run implements the command.
func (c *CancelCommand) Run(ctx context.Context, s *session) error {
	owner, err := c.getOwner()
	if err != nil {
		return err
	}
	return printWith(s.PrintOutcome)(s.CancelForUser(ctx, owner, c.ID, client.Position(c.Since)))
}

// PositionCommand is `quorate position`.
type PositionCommand struct{ ClientFlags }

// Run implements the command.
func (*PositionCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintPosition)(s.GetPosition(ctx))
}
