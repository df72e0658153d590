package admin

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

// A plan asks the code that decides in a real outage: listUnmetQuorums as for --yes, metadata.State.ChooseLeader and
// metadata.Ranker as in a failover, and the compiled scopes and grants as on the leader.

func (c *call) planOutage(argument api.PlanArgument) (api.Plan, error) {
	state := c.GetState()
	down, err := selectNodes(state, argument.Down)
	if err != nil {
		return api.Plan{}, err
	}
	availabilities, leader := c.fetchAvailabilities(state)
	if err := c.checkContext(); err != nil {
		return api.Plan{}, err
	}
	present := availabilities[0]
	if leader.Epoch == 0 && mayHaveOwnLeader(state, ^present.reachable) {
		return api.Plan{}, api.Errorf(api.CodeRefused,
			"the state of the cluster is unknown: %s reaches no majority of the members; see status", c.GetName(),
		).WithReason(api.ErrorNoLeader)
	}
	p := planner{state: state, leader: &leader, preferred: state.SelectGroup(c.GetPreferredGroup())}
	plan, visibility := p.computePlan(present, down), c.getVisibility()
	plan.Tables = slices.DeleteFunc(plan.Tables, func(table api.ScopeEffect) bool { return visibility.HidesTable(table.Name) })
	plan.Fences = slices.DeleteFunc(plan.Fences, func(fence api.PossibleFence) bool { return visibility.HidesTable(fence.Table) })
	return plan, nil
}

// selectNodes prefers a node to a group of the same name. A group includes its members of every role.
func selectNodes(state *metadata.State, names []string) (nodes api.NodeSet, err error) {
	if len(names) == 0 {
		return 0, errors.New("down is required: expected names of nodes or groups")
	}
	for _, name := range names {
		selected := metadata.SelectMembers(state.Members, func(m *metadata.Member) bool { return name != "" && m.Group == name })
		if member := state.FindMember(name); member != nil {
			selected = api.NodeSet(0).With(member.ID)
		}
		if selected == 0 {
			groups := convertAll(state.Members, func(member metadata.Member) string { return member.Group })
			slices.Sort(groups)
			known := slices.DeleteFunc(slices.Compact(groups), func(group string) bool { return group == "" })
			known = append(known, convertAll(state.Members, func(member metadata.Member) string { return member.Name })...)
			return 0, fmt.Errorf("unknown node or group %.64q: expected one of %s", name, strings.Join(known, ", "))
		}
		nodes |= selected
	}
	return nodes, nil
}

type planner struct {
	state *metadata.State
	// leader is zero if none has answered.
	leader    *api.LeaderStatus
	preferred api.NodeSet
	// nodes is the availability during the outage, and leaders the nodes that may lead then.
	nodes   availability
	leaders api.NodeSet
}

func (p *planner) computePlan(present availability, down api.NodeSet) api.Plan {
	state := p.state
	p.nodes = availability{present.reachable &^ down, present.confirming &^ down, present.diskFull}
	unavailable := metadata.SelectMembers(state.Members, func(m *metadata.Member) bool {
		return !present.reachable.Contains(m.ID) || (m.Role.IsVotingReplica() && !present.confirming.Contains(m.ID))
	})
	plan := api.Plan{Down: state.ListNodeNames(down), Unavailable: state.ListNodeNames(unavailable &^ down)}
	p.leaders, plan.Cause = p.predictLeaders()
	plan.HasLeader, plan.Leaders = p.leaders != 0, state.ListNodeNames(p.leaders)
	plan.LeaderChanges = plan.HasLeader && (state.Leader == api.NoNode || !p.leaders.Contains(state.Leader))
	plan.Scopes = convertAll(state.Scopes, func(named metadata.NamedScope) api.ScopeEffect {
		return p.predictEffect(named.Name, named.Name, "")
	})
	plan.Tables = convertAll(state.ListClientTables(), func(table metadata.Table) api.ScopeEffect {
		return p.predictEffect(table.Name, table.DefaultScope, table.MinimumRule)
	})
	plan.Fences = p.listFences()
	return plan
}

func (p *planner) needsFailover() bool {
	return p.state.Leader == api.NoNode || !p.nodes.reachable.Contains(p.state.Leader)
}

// predictLeaders returns no node, and the cause, if no write can commit.
func (p *planner) predictLeaders() (leaders api.NodeSet, cause string) {
	state, confirming := p.state, p.nodes.confirming
	if unmet := listUnmetQuorums(state, p.nodes); len(unmet) > 0 {
		return 0, unmet[0].cause
	}
	var reports []metadata.SealReport
	for _, member := range state.Members {
		if p.nodes.reachable.Contains(member.ID) {
			reports = append(reports, metadata.SealReport{Node: member.ID, Incarnation: member.Incarnation})
		}
	}
	if p.needsFailover() && state.ChooseLeader(reports, 0) == nil {
		return 0, "the nodes that would be down may hold the only current log"
	}
	var ranker metadata.Ranker
	rank := func(node api.NodeID) metadata.LeaderRank {
		return ranker.RankLeader(state, node, confirming, p.preferred)
	}
	candidates := state.GetTopology().GetNodes() & confirming &^ p.nodes.diskFull
	best := metadata.SelectBestLeaders(candidates, rank)
	if best == 0 {
		return 0, "the disk of every possible leader would be full"
	}
	mayStay := !p.needsFailover() && candidates.Contains(state.Leader)
	if mayStay && rank(metadata.GetFirstNode(best)).Unmet.CompareInUse(rank(state.Leader).Unmet) >= 0 {
		return api.NodeSet(0).With(state.Leader), ""
	}
	return best, ""
}

// compileScope returns nil if the scope is impossible under leader.
func (p *planner) compileScope(nameOrText string, leader api.NodeID) (compiled *scope.Scope, operatorStep int) {
	if named := p.state.FindScope(nameOrText); named != nil {
		nameOrText = named.Text
		operatorStep = named.OperatorStep
	}
	topology := p.state.GetTopology()
	topology.Leader = leader
	if leader == api.NoNode {
		topology.Leader = metadata.GetFirstNode(topology.GetNodes())
	}
	compiled, _ = scope.Compile(nameOrText, topology)
	return compiled, operatorStep
}

func (p *planner) predictEffect(name, nameOrText, minimumRule string) api.ScopeEffect {
	effect := api.ScopeEffect{Name: name, Effect: api.EffectRefused}
	// steps holds the step that each possible leader would meet, or maxStep.
	const maxStep = 1 << 16
	var steps []int
	for leader := range p.leaders.All() {
		step := maxStep
		topology := p.state.GetTopology()
		topology.Leader = leader
		compiled, firstStep := p.compileScope(nameOrText, leader)
		if compiled != nil && findStepBelowMinimum(compiled, minimumRule, topology) == "" {
			if met := findMetStep(compiled, firstStep, p.nodes.confirming); met >= 0 {
				step = met
			}
		}
		steps = append(steps, step)
	}
	compiled, _ := p.compileScope(nameOrText, p.selectAnyLeader())
	worst := maxStep
	if len(steps) > 0 {
		worst = slices.Max(steps)
		effect.DependsOnLeader = slices.Min(steps) < worst
	}
	switch {
	case compiled == nil:
	case worst == maxStep:
		effect.Rule = compiled.GetFloor().Text
	case worst == 0:
		effect.Effect = api.EffectNone
		effect.Rule = compiled.Steps[0].Rule.Text
	default:
		effect.Effect = api.EffectDegraded
		effect.Rule = compiled.Steps[worst].Rule.Text
	}
	return effect
}

func (p *planner) selectAnyLeader() api.NodeID {
	if p.leaders == 0 {
		return p.state.Leader
	}
	return metadata.GetFirstNode(p.leaders)
}

// findMetStep returns the earliest step that nodes meet from operatorStep on, or else the last before it, or -1.
func findMetStep(compiled *scope.Scope, operatorStep int, nodes api.NodeSet) (met int) {
	met = -1
	for index, step := range compiled.Steps {
		if step.Rule.IsMetBy(nodes) && met < operatorStep {
			met = index
		}
	}
	return met
}

// listFences gives each table's most certain cause. A handover fences no table.
func (p *planner) listFences() []api.PossibleFence {
	state, fences := p.state, []api.PossibleFence{}
	coverage := metadata.Coverage{Accounted: p.nodes.reachable & state.GetCaughtUpReplicas()}
	addFences := func(grants []metadata.Grant, cause string) {
		for _, grant := range grants {
			if cause != api.FenceExists && grant.IsCoveredBy(coverage) {
				continue
			}
			for _, id := range grant.Tables {
				table := state.GetTable(id)
				isListed := func(fence api.PossibleFence) bool { return fence.Table == table.Name }
				if table != nil && !metadata.IsInternalTable(table.Name) && !slices.ContainsFunc(fences, isListed) {
					fences = append(fences, api.PossibleFence{Table: table.Name, Rule: grant.Rule.Text, Cause: cause})
				}
			}
		}
	}
	for _, fence := range state.Fences {
		addFences(fence.Grants, api.FenceExists)
	}
	if p.needsFailover() && p.leaders != 0 {
		addFences(state.Grants, api.FenceOpenGrant)
		addFences(p.listPossibleGrants(), api.FenceRuleInUse)
	}
	return fences
}

// listPossibleGrants returns those that the present leader could request for each table's default scope, and for the
// scopes that clients have sent to it.
func (p *planner) listPossibleGrants() (grants []metadata.Grant) {
	if p.state.Leader == api.NoNode {
		return nil
	}
	rulesByScope := map[string][]scope.Rule{}
	listRules := func(nameOrText string) []scope.Rule {
		if _, isKnown := rulesByScope[nameOrText]; !isKnown {
			rulesByScope[nameOrText] = nil
			if compiled, _ := p.compileScope(nameOrText, p.state.Leader); compiled != nil {
				rulesByScope[nameOrText] = convertAll(compiled.Steps, func(step scope.Step) scope.Rule { return step.Rule })
			}
		}
		return rulesByScope[nameOrText]
	}
	var sentRules []scope.Rule
	for _, status := range p.leader.Scopes {
		for _, commits := range status.Commits {
			if commits.Count > 0 {
				sentRules = slices.Concat(sentRules, listRules(status.Name), listRules(commits.Rule))
			}
		}
	}
	for _, table := range p.state.ListClientTables() {
		minimum := listRules(table.MinimumRule)
		for _, rule := range slices.Concat(listRules(table.DefaultScope), sentRules) {
			if len(minimum) == 0 || minimum[0].Async || rule.Implies(minimum[0]) {
				grants = append(grants, metadata.Grant{Rule: rule, Eligible: rule.GetNodes(), Tables: []api.TableID{table.ID}})
			}
		}
	}
	return grants
}
