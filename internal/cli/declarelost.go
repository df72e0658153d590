package cli

import (
	"context"
	"slices"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/base/sleep"
)

// A merge of a long orphan log can outlast liftTimeout. `quorate losses` then has its result later.
const liftTimeout, liftPollInterval = 30 * time.Second, 100 * time.Millisecond

func (c *nodeDeclareLostCommand) Run(ctx context.Context, s *session) error {
	declareLost := s.PreviewLoss
	if c.Yes {
		declareLost = s.DeclareLost
	}
	declaration, err := declareLost(ctx, c.Name)
	if err != nil {
		return err
	}
	var losses []client.Loss
	if declaration.Declared && len(declaration.Fences) > 0 {
		losses = waitForLosses(ctx, s.Client, c.Name, declaration.Fences)
	}
	return s.PrintLossDeclaration(declaration, losses)
}

// waitForLosses returns the loss records in which fences have ended, unless they await another node than name. The
// declaration has committed, so a failed query only leaves the result empty.
func waitForLosses(ctx context.Context, c *client.Client, name string, fences []client.FenceStatus) []client.Loss {
	ctx, cancel := context.WithTimeout(ctx, liftTimeout)
	defer cancel()
	isDeclared := func(epoch uint64) bool {
		return slices.ContainsFunc(fences, func(fence client.FenceStatus) bool { return fence.Epoch == epoch })
	}
	isMerging := func(fence client.FenceStatus) bool {
		isOther := func(awaited string) bool { return awaited != name } // The leader may not have the declaration yet.
		return isDeclared(fence.Epoch) && !slices.ContainsFunc(fence.Awaited, isOther)
	}
	for {
		status, err := c.GetStatus(ctx)
		if err != nil || status.Leader == "" {
			return nil
		}
		if !slices.ContainsFunc(status.Fences, isMerging) || !sleep.For(ctx, liftPollInterval) {
			break
		}
	}
	losses, _ := c.ListLosses(ctx)
	return slices.DeleteFunc(losses, func(loss client.Loss) bool {
		return loss.State != "lost" || !isDeclared(loss.Epoch)
	})
}
