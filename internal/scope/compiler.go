package scope

import (
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/participle/v2/lexer"

	"github.com/tervola/quorate/internal/api"
)

// compiler turns rule syntax into terms. It keeps the first error and continues.
type compiler struct {
	topology Topology
	// isPGD says that the text names a commit kind.
	isPGD bool
	err   error
}

func (c *compiler) fail(position lexer.Position, format string, arguments ...any) {
	if c.err == nil {
		c.err = newColumnError(position, format, arguments...)
	}
}

// findOrigin returns the leader, as a set, and its group.
func (t Topology) findOrigin() (leader, group api.NodeSet) {
	nodes := t.GetNodes()
	leader = nodes & -nodes
	if nodes.Contains(t.Leader) {
		leader = api.NodeSet(0).With(t.Leader)
	}
	for _, candidate := range t.Groups {
		if candidate.Nodes&leader != 0 {
			group = candidate.Nodes
		}
	}
	return leader, group
}

func (c *compiler) compileRule(syntax []*termSyntax) Rule {
	var rule Rule
	var texts []string
	for _, term := range syntax {
		if term.Async {
			if len(syntax) > 1 {
				c.fail(term.Pos, "ASYNC cannot be joined with another term by AND")
			}
			leader, _ := c.topology.findOrigin()
			return Rule{Text: "ASYNC", Async: true, Terms: []Term{{Nodes: leader, Count: 1}}}
		}
		text, terms := c.compileTerm(term)
		texts = append(texts, text)
		rule.Terms = append(rule.Terms, terms...)
	}
	rule.Text = strings.Join(texts, " AND ")
	return rule
}

func (c *compiler) compileTerm(syntax *termSyntax) (text string, terms []Term) {
	getCount := api.NodeSet.Count
	switch {
	case syntax.All:
		text = "ALL "
	case syntax.Majority:
		text, getCount = "MAJORITY ", func(nodes api.NodeSet) int { return nodes.Count()/2 + 1 }
	default:
		count, err := strconv.Atoi(syntax.Any.Value)
		if err != nil || count < 1 {
			c.fail(syntax.Any.Pos, "invalid count %q: expected a positive integer", syntax.Any.Value)
		}
		text, getCount = "ANY "+strconv.Itoa(count)+" ", func(api.NodeSet) int { return count }
	}
	if syntax.Not {
		text += "NOT "
	}
	targetText, targets := c.compileTarget(&syntax.Target)
	if syntax.Target.WithLeader {
		c.fail(syntax.Pos, "WITH LEADER is not supported, because no rule can require the leader's disk: write CLUSTER")
	}
	text += targetText
	isVisible := c.compileOptions(syntax.Options)
	if isVisible {
		text += " ON visible"
	}
	for _, nodes := range targets {
		if syntax.Not {
			nodes = c.topology.GetNodes() &^ nodes
		}
		term := Term{nodes, max(getCount(nodes), 1), isVisible}
		if term.Count > nodes.Count() {
			c.fail(syntax.Pos, "%s can never be met: it needs %d of %d data nodes", text, term.Count, nodes.Count())
		}
		terms = append(terms, term)
	}
	return text, terms
}

// compileTarget returns one set of nodes for each term that the target expands to.
func (c *compiler) compileTarget(syntax *targetSyntax) (text string, targets []api.NodeSet) {
	groups := c.topology.Groups
	switch {
	case syntax.Origin || syntax.SpacedOrigin:
		_, origin := c.topology.findOrigin()
		return "ORIGIN_GROUP", []api.NodeSet{origin}
	case syntax.Pooled != nil:
		text, groups = c.resolveGroups(syntax.Pooled)
	case syntax.ForEachGroup != nil:
		text, groups = c.resolveGroups(syntax.ForEachGroup)
	case syntax.ForEach:
		text = "IN CLUSTER"
	default:
		text = "CLUSTER"
	}
	if !syntax.ForEach {
		return text, []api.NodeSet{Topology{Groups: groups}.GetNodes()}
	}
	for _, group := range groups {
		targets = append(targets, group.Nodes)
	}
	return "FOR EACH GROUP " + text, targets
}

// findGroups returns the group called name, or else those whose names differ from it only in letter case.
func (t Topology) findGroups(name string) (matches []Group) {
	for _, group := range t.Groups {
		if group.Name == name {
			return []Group{group}
		}
		if strings.EqualFold(group.Name, name) {
			matches = append(matches, group)
		}
	}
	return matches
}

func (c *compiler) resolveGroups(list *groupList) (text string, groups []Group) {
	var names []string
	for _, syntax := range list.Groups {
		matches := c.topology.findGroups(removeQuotes(syntax.Name.Value))
		switch {
		case len(matches) == 0:
			c.fail(syntax.Name.Pos, "unknown group %q: no voting data node is in it", syntax.Name.Value)
		case len(matches) > 1:
			c.fail(syntax.Name.Pos, "group %q is ambiguous: write %q or %q", syntax.Name.Value, matches[0].Name,
				matches[1].Name)
		case !slices.Contains(groups, matches[0]):
			groups = append(groups, matches[0])
			names = append(names, matches[0].Name)
		}
	}
	return "(" + strings.Join(names, ", ") + ")", groups
}
