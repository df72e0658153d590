package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tervola/quorate/client"
)

// TableCommand is `quorate table`.
type TableCommand struct {
	Create tableCreateCommand `cmd:"" help:"Create an empty table."`
	Alter  tableAlterCommand  `cmd:"" help:"Change the given settings of a table."`
	Drop   tableDropCommand   `cmd:"" help:"Delete a table and its rows."`
	List   tableListCommand   `cmd:"" help:"List the tables."`
	ClientFlags
}

// ScopeCommand is `quorate scope`.
type ScopeCommand struct {
	Create  scopeCreateCommand  `cmd:"" help:"Give a name to scope text."`
	Alter   scopeAlterCommand   `cmd:"" help:"Redefine a scope; writes in progress keep the old definition."`
	Drop    scopeDropCommand    `cmd:"" help:"Delete a scope that is no table's default."`
	List    scopeListCommand    `cmd:"" help:"List the scopes."`
	Explain scopeExplainCommand `cmd:"" help:"Show which failures each step survives and stays available under."`
	Advise  scopeAdviseCommand  `cmd:"" help:"Show the strict share and the p99 that each timeout would have given."`
	Degrade scopeDegradeCommand `cmd:"" help:"Bring a later step into force, until 'scope restore'."`
	Restore scopeRestoreCommand `cmd:"" help:"Return control of a scope to the monitor."`
	ClientFlags
}

type nameArgument struct {
	Name string `arg:""`
}

// tableArguments is convertible to client.TableSettings.
type tableArguments struct {
	Name             string           `arg:""`
	DefaultScope     *string          `placeholder:"SCOPE" help:"Scope name or text for writes that give none (at first: strict)."`
	MinimumRule      *string          `placeholder:"RULE" help:"Refuse writes whose scope has a step below this rule; empty allows any."`
	GrantThreshold   *client.Duration `placeholder:"DURATION" help:"How long a weak rule waits for a majority before the leader takes a table grant (at first: 10ms)."`
	WriteWhileFenced *bool            `negatable:"" help:"Admit unconditional writes without a request ID while only ASYNC grants fence the table."`
	DeclareLostAfter *client.Duration `placeholder:"DURATION" help:"Give up a missing leader's ASYNC writes this long after the failover (at first: 0, which waits for an operator)."`
	Dictionary       *string          `placeholder:"MODE" help:"What compression dictionaries may hold: structure (at first; no text of any row), content (smaller values, but fragments outlive their rows) or none."`
}

type scopeArguments struct {
	Name string `arg:""`
	Text string `arg:"" help:"Scope text, such as 'ALL CLUSTER DEGRADE ON (timeout=20ms) TO MAJORITY CLUSTER'."`
}

type (
	tableCreateCommand  tableArguments
	tableListCommand    struct{}
	scopeCreateCommand  scopeArguments
	scopeDropCommand    nameArgument
	scopeListCommand    struct{}
	scopeRestoreCommand nameArgument
	scopeExplainCommand struct {
		Scope string `arg:"" help:"Scope name or text."`
	}
	tableDropCommand struct {
		Name string `arg:""`
		Yes  bool   `help:"Confirm that the rows are to be deleted."`
	}
	tableAlterCommand struct {
		Settings tableArguments `embed:""`
		OutageFlag
	}
	scopeAlterCommand struct {
		Scope scopeArguments `embed:""`
		OutageFlag
	}
	scopeDegradeCommand struct {
		Name string `arg:""`
		Step *int   `placeholder:"N" help:"Step number as in 'scope explain' (default: the next)."`
	}
)

func (c *tableCreateCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintCatalogChange)(s.CreateTable(ctx, client.TableSettings(*c)))
}

func (c *tableAlterCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintCatalogChange)(s.AlterTable(ctx, client.TableSettings(c.Settings), c.Yes))
}

func (c *tableDropCommand) Run(ctx context.Context, s *session) error {
	if !c.Yes {
		return fmt.Errorf("dropping table %q deletes all its rows; add --yes to do that", c.Name)
	}
	return printWith(s.PrintCatalogChange)(s.DropTable(ctx, c.Name))
}

func (*tableListCommand) Run(ctx context.Context, s *session) error {
	tables, err := s.ListTables(ctx)
	if err != nil {
		return err
	}
	sizes, err := s.EstimateTableSizes(ctx)
	if err != nil {
		s.PrintMissingSizes(err) // During an upgrade, a node may lack the operation.
	}
	return s.PrintTables(tables, sizes)
}

func (c *scopeCreateCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintCatalogChange)(s.CreateScope(ctx, c.Name, c.Text))
}

func (c *scopeAlterCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintCatalogChange)(s.AlterScope(ctx, c.Scope.Name, c.Scope.Text, c.Yes))
}

func (c *scopeDropCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintCatalogChange)(s.DropScope(ctx, c.Name))
}

func (*scopeListCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintScopes)(s.ListScopes(ctx))
}

func (c *scopeExplainCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintExplanation)(s.ExplainScope(ctx, c.Scope))
}

func (c *scopeDegradeCommand) Run(ctx context.Context, s *session) error {
	step := *cmp.Or(c.Step, new(0))
	if c.Step != nil && step == 0 {
		return errors.New("--step is 0; expected 2 or more, or use 'scope restore' to return to step 1")
	}
	return printWith(s.PrintCatalogChange)(s.DegradeScope(ctx, c.Name, step))
}

func (c *scopeRestoreCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintCatalogChange)(s.RestoreScope(ctx, c.Name))
}
