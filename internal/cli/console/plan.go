package console

import (
	"strings"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
)

var fenceCauses = map[string]string{
	api.FenceExists:    "already fenced",
	api.FenceOpenGrant: "if the leader crashes now",
	api.FenceRuleInUse: "if the leader crashes just after such a write",
}

// PrintPlan prints the predicted effects of an outage.
func (c *Console) PrintPlan(plan client.Plan) error {
	return c.printResult(plan, func(r report) {
		r.addRow("Down:", plan.Down)
		if len(plan.Unavailable) > 0 {
			r.addRow("Already down or behind:", plan.Unavailable)
		}
		switch leaders := strings.Join(plan.Leaders, " or "); {
		case !plan.HasLeader:
			r.addRow("Leader:", "none: "+plan.Cause)
		case plan.LeaderChanges:
			r.addRow("Leader:", "moves to "+leaders)
		default:
			r.addRow("Leader:", leaders+" remains")
		}
		addEffects(r, "SCOPE", plan.Scopes)
		addEffects(r, "TABLE", plan.Tables)
		if len(plan.Fences) == 0 {
			r.addRow()
			r.addLine("No table would be fenced by the scopes in use.")
			return
		}
		r.addTable("FENCED TABLE", "RULE", "WHEN")
		for _, fence := range plan.Fences {
			r.addRow(fence.Table, fence.Rule, fenceCauses[fence.Cause])
		}
		if plan.LeaderChanges {
			r.addRow()
			r.addLine("To avoid new fences, first run: quorate switchover %s", plan.Leaders[0])
		}
	})
}

func addEffects(r report, heading string, effects []client.ScopeEffect) {
	if len(effects) > 0 {
		r.addTable(heading, "EFFECT", "RULE")
	}
	for _, effect := range effects {
		if effect.DependsOnLeader {
			effect.Effect += " under some leaders"
		}
		r.addRow(effect.Name, effect.Effect, effect.Rule)
	}
}
