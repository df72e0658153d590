package client

import (
	"context"

	"github.com/tervola/quorate/internal/api"
)

type (
	// Plan predicts the leader, each scope's receipts and the fences during an outage.
	Plan = api.Plan
	// ScopeEffect is an element of Plan.Scopes or Plan.Tables. Its Effect is none, degraded or refused.
	ScopeEffect = api.ScopeEffect
	// PossibleFence is an element of Plan.Fences.
	PossibleFence = api.PossibleFence
)

// PlanOutage says what would happen if the named nodes and groups failed now. It changes nothing.
func (c *Client) PlanOutage(ctx context.Context, down ...string) (Plan, error) {
	return runAdminQuery[Plan](ctx, c, api.AdminPlan, api.PlanArgument{Down: down})
}
