package main

import (
	"context"
	"os"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/console"
)

// KeyArguments selects a key.
type KeyArguments struct {
	Table string `arg:"" help:"Table name."`
	Key   string `arg:"" help:"Key."`
}

// WriteFlags modifies a write.
type WriteFlags struct {
	Scope string `placeholder:"SCOPE" help:"Scope name or text (default: the table's default scope)."`
	ID    string `name:"id" placeholder:"ID" help:"Request ID; a write that reuses one has no effect (default: random)."`
}

func (f *WriteFlags) commitOperation(ctx context.Context, s *session, operation client.Operation) error {
	return printWith(s.PrintReceipt)(s.Commit(ctx, client.WriteOptions{Scope: f.Scope, RequestID: f.ID}, operation))
}

// applyModifier applies the modifier of a flag that was given.
func applyModifier[T any](operation client.Operation, modify func(client.Operation, T) client.Operation, flag *T) client.Operation {
	if flag == nil {
		return operation
	}
	return modify(operation, *flag)
}

// PutCommand is `quorate put`.
type PutCommand struct {
	KeyArguments
	Value     string           `arg:"" help:"Value; - reads it from standard input."`
	IfAbsent  bool             `xor:"condition" help:"Fail if the key exists."`
	IfVersion *client.Position `xor:"condition" placeholder:"VERSION" help:"Fail unless the key has this version."`
	TTL       *uint32          `name:"ttl" placeholder:"SECONDS" help:"Delete the key after this time."`
	WriteFlags
	ClientFlags
}

// Run implements the command.
func (c *PutCommand) Run(ctx context.Context, s *session) (err error) {
	value := []byte(c.Value)
	if c.Value == "-" {
		if value, err = console.ReadValue(os.Stdin); err != nil {
			return err
		}
	}
	put := applyModifier(client.Put(c.Table, c.Key, value), client.Operation.IfVersion, c.IfVersion)
	if c.IfAbsent {
		put = put.IfAbsent()
	}
	if c.TTL != nil {
		put = put.WithTTL(time.Duration(*c.TTL) * time.Second)
	}
	return c.commitOperation(ctx, s, put)
}

// DeleteCommand is `quorate delete`.
type DeleteCommand struct {
	KeyArguments
	IfVersion *client.Position `placeholder:"VERSION" help:"Fail unless the key has this version."`
	WriteFlags
	ClientFlags
}

// Run implements the command.
func (c *DeleteCommand) Run(ctx context.Context, s *session) error {
	return c.commitOperation(ctx, s, applyModifier(client.Delete(c.Table, c.Key), client.Operation.IfVersion, c.IfVersion))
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

// OutcomeCommand is `quorate outcome`.
type OutcomeCommand struct {
	ID string `arg:"" name:"request-id" help:"Request ID of a write."`
	ClientFlags
}

// Run implements the command.
func (c *OutcomeCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintOutcome)(s.GetOutcome(ctx, c.ID))
}

// LossesCommand is `quorate losses`.
type LossesCommand struct{ ClientFlags }

// Run implements the command.
func (*LossesCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintLosses)(s.ListLosses(ctx))
}
