package cli

import "context"

// PlanCommand is `quorate plan`.
type PlanCommand struct {
	Down []string `required:"" placeholder:"NODE_OR_GROUP" help:"The nodes and groups that are to go down."`
	ClientFlags
}

// Run implements the command.
func (c *PlanCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintPlan)(s.PlanOutage(ctx, c.Down...))
}
