package cli

import (
	"context"

	"github.com/tervola/quorate/client"
)

// UpgradeCommand is `quorate upgrade`.
type UpgradeCommand struct {
	Status   upgradeStatusCommand   `cmd:"" help:"Show the cluster version, and the release of each node and router."`
	Finalize upgradeFinalizeCommand `cmd:"" help:"Switch to the new release's formats. The earlier release cannot return afterwards."`
	ClientFlags
}

type (
	upgradeStatusCommand   struct{}
	upgradeFinalizeCommand struct {
		Yes client.Confirmation `help:"Finalize even if that disconnects routers and archivers of the earlier release."`
	}
)

func (*upgradeStatusCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintUpgradeStatus)(s.GetUpgradeStatus(ctx))
}

func (c *upgradeFinalizeCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintUpgradeStatus)(s.FinalizeUpgrade(ctx, c.Yes))
}
