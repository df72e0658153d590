package cli

import (
	"context"
	"fmt"
	"reflect"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
)

// positiveInteger is 0 only for a flag that was omitted.
type positiveInteger int

// Decode implements kong.MapperValue.
func (n *positiveInteger) Decode(ctx *kong.DecodeContext) error {
	err := newMapper("integer", decodeInteger)(ctx, reflect.ValueOf(n).Elem())
	if err == nil && *n < 1 {
		return fmt.Errorf("got %d; expected 1 or more", *n)
	}
	return err
}

// ReadFlags selects the state that a command reads.
type ReadFlags struct {
	MaxStaleness time.Duration   `name:"stale" xor:"consistency" placeholder:"DURATION" help:"Accept a state that is at most this old, such as 500ms."`
	After        client.Position `xor:"consistency" placeholder:"POSITION" help:"Accept any state that includes this write."`
	At           api.SnapshotID  `xor:"consistency" placeholder:"SNAPSHOT" help:"Read the state that 'quorate snapshot' has printed."`
}

func (f *ReadFlags) getReadOptions() client.ReadOptions {
	options := client.ReadOptions{MaxStaleness: f.MaxStaleness, After: f.After}
	if f.At != (api.SnapshotID{}) {
		options.At = f.At.String()
	}
	return options
}

// GetCommand is `quorate get`.
type GetCommand struct {
	KeyArguments
	Fields []string `name:"field" sep:"none" placeholder:"POINTER" help:"Print only this field of the row's JSON, such as /status. It may be repeated."`
	ReadFlags
	ClientFlags
}

// Run implements the command.
func (c *GetCommand) Run(ctx context.Context, s *session) error {
	if c.Fields != nil {
		return printWith(s.PrintItem)(s.GetFields(ctx, c.Table, c.Key, c.getReadOptions(), c.Fields...))
	}
	return printWith(s.PrintItem)(s.Get(ctx, c.Table, c.Key, c.getReadOptions()))
}

// RangeCommand is `quorate range`.
type RangeCommand struct {
	Table   string          `arg:"" help:"Table name."`
	Start   string          `arg:"" optional:"" help:"First key; empty is open."`
	End     string          `arg:"" optional:"" help:"Exclusive upper bound; empty is open."`
	Limit   positiveInteger `default:"1000" help:"Largest number of rows."`
	Reverse bool            `help:"Start at the upper bound."`
	ReadFlags
	ClientFlags
}

// Run implements the command.
func (c *RangeCommand) Run(ctx context.Context, s *session) error {
	query := client.RangeQuery{
		Table: c.Table, Start: c.Start, End: c.End, Limit: int(c.Limit), Reverse: c.Reverse, ReadOptions: c.getReadOptions(),
	}
	return printWith(s.PrintPage)(s.GetRange(ctx, query))
}
