package client

import (
	"context"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// UpgradeStatus lists the cluster version and the releases of the nodes and routers.
type UpgradeStatus = api.UpgradeStatus

// GetUpgradeStatus asks every member for its release, and for those of its routers.
func (c *Client) GetUpgradeStatus(ctx context.Context) (UpgradeStatus, error) {
	c.selectNode(ctx)
	// A member that does not answer takes longer than the default ReplyTimeout.
	return runAdmin[UpgradeStatus](ctx, c, &command{replyTimeout: adminTimeout}, api.AdminUpgradeStatus, nil)
}

// FinalizeUpgrade raises the cluster version to that of the members' release, after which the earlier release cannot
// return. It is refused while a member runs that release or does not answer, and without Confirmed while a router runs
// it.
func (c *Client) FinalizeUpgrade(ctx context.Context, confirm ...Confirmation) (UpgradeStatus, error) {
	argument := api.FinalizeArgument{Confirm: slices.Contains(confirm, Confirmed)}
	return runAdminChange[UpgradeStatus](ctx, c, api.AdminUpgradeFinalize, argument)
}
