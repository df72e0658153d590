package scope

import (
	"cmp"
	"regexp"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
)

const (
	// MaxSteps bounds the steps of a scope.
	MaxSteps = 16
	// DefaultAbortTimeout applies without an ABORT clause.
	DefaultAbortTimeout = 2 * time.Second
	// MaxDuration bounds each duration in a scope.
	MaxDuration = time.Minute
)

// Builtins are the scopes of a new cluster.
var Builtins = []struct{ Name, Text string }{
	{"strict", "ALL CLUSTER DEGRADE ON (timeout=20ms) TO MAJORITY CLUSTER"},
	{"group_strict", "ALL ORIGIN_GROUP DEGRADE ON (timeout=20ms) TO MAJORITY ORIGIN_GROUP"},
	{"all", "ALL CLUSTER"},
	{"majority", "MAJORITY CLUSTER"},
	{"any_two", "ANY 2 CLUSTER"},
	{"async", "ASYNC"},
}

// Topology describes the data nodes that rules range over.
type Topology struct {
	Groups []Group
	// Leader determines ORIGIN_GROUP and ASYNC. If it is in no group, the first data node stands in for it.
	Leader api.NodeID
}

// Group is a named, non-empty set of data nodes.
type Group struct {
	Name  string
	Nodes api.NodeSet
}

// GetNodes returns all data nodes.
func (t Topology) GetNodes() (nodes api.NodeSet) {
	for _, group := range t.Groups {
		nodes |= group.Nodes
	}
	return nodes
}

// Scope is a list of steps in order of preference. The last is the floor.
type Scope struct {
	// Text is canonical.
	Text  string
	Steps []Step
	Lag   *LagControl
}

// Step is a rule with the time until the next step comes into force or, for the floor, until the abort.
type Step struct {
	Rule    Rule
	Timeout time.Duration
}

// LagControl allows commits to be delayed by up to MaxCommitDelay while a replica lags more than MaxLagTime.
type LagControl struct{ MaxLagTime, MaxCommitDelay time.Duration }

var namePattern = regexp.MustCompile(`^[A-Za-z_][\w.-]*$`)

// IsName reports whether text has the form of a scope name.
func IsName(text string) bool { return namePattern.MatchString(text) }

// Compile compiles a scope. Its errors name the column and the cause.
func Compile(text string, topology Topology) (*Scope, error) {
	return compileScope(text, topology, false)
}

// CompileNew is Compile with a further check for new definitions: no step may imply an earlier one.
func CompileNew(text string, topology Topology) (*Scope, error) {
	return compileScope(text, topology, true)
}

// Validate returns the error of CompileNew.
func Validate(text string, topology Topology) error {
	_, err := CompileNew(text, topology)
	return err
}

// CompileRule compiles a single rule.
func CompileRule(text string, topology Topology) (Rule, error) {
	if retained := findRetainedText(text); retained != nil {
		return retained.compileRule(topology)
	}
	return compileRuleText(text, topology)
}

func compileRuleText(text string, topology Topology) (Rule, error) {
	syntax, err := parseText(text)
	if err != nil {
		return Rule{}, err
	}
	terms := []*termSyntax{syntax.First}
	for _, clause := range syntax.Clauses {
		if clause.And == nil {
			return Rule{}, newColumnError(clause.Pos, "a rule has no DEGRADE ON, ABORT ON or LAG CONTROL clause")
		}
		terms = append(terms, clause.And)
	}
	c := compiler{topology: topology, isPGD: syntax.hasKind()}
	rule := c.compileRule(terms)
	return rule, cmp.Or(c.err, checkTextSize(rule.Text))
}

func compileScope(text string, topology Topology, rejectsImpliedSteps bool) (*Scope, error) {
	syntax, err := parseText(text)
	if err != nil {
		return nil, err
	}
	c := compiler{topology: topology, isPGD: syntax.hasKind()}
	var planned plan
	if c.isPGD {
		planned = c.planChains(syntax)
	} else {
		planned = c.planSteps(syntax)
		c.checkLagControlAmbiguity(syntax)
	}
	if len(planned.steps) > MaxSteps {
		return nil, newColumnError(planned.steps[MaxSteps].terms[0].Pos, "a scope has at most %d steps", MaxSteps)
	}
	scope := &Scope{Lag: planned.lag}
	for _, step := range planned.steps {
		rule := c.compileRule(step.terms)
		for _, earlier := range scope.Steps {
			if rejectsImpliedSteps && c.err == nil && rule.Implies(earlier.Rule) &&
				rule.selectVisible().Implies(earlier.Rule.selectVisible()) {
				c.fail(step.terms[0].Pos, "step %s implies the earlier step %s, so it is no fallback", rule.Text, earlier.Rule.Text)
			}
		}
		scope.Steps = append(scope.Steps, Step{rule, step.timeout})
	}
	scope.Text = scope.formatText()
	if err := cmp.Or(c.err, checkTextSize(scope.Text)); err != nil {
		return nil, err
	}
	return scope, nil
}

func (s *Scope) formatText() string {
	var parts []string
	for i, step := range s.Steps {
		parts = append(parts, step.Rule.Text)
		if i < len(s.Steps)-1 {
			parts = append(parts, "DEGRADE ON (timeout="+step.Timeout.String()+") TO")
		} else if step.Timeout != DefaultAbortTimeout {
			parts = append(parts, "ABORT ON (timeout="+step.Timeout.String()+")")
		}
	}
	if s.Lag != nil {
		parts = append(parts, "LAG CONTROL (max_lag_time="+s.Lag.MaxLagTime.String()+", max_commit_delay="+
			s.Lag.MaxCommitDelay.String()+")")
	}
	return strings.Join(parts, " ")
}

func (r Rule) selectVisible() (visible Rule) {
	for _, term := range r.Terms {
		if term.Visible {
			visible.Terms = append(visible.Terms, term)
		}
	}
	return visible
}

// FindStepBelow returns the text of the first step that does not imply minimum, or "". Every step satisfies ASYNC.
func (s *Scope) FindStepBelow(minimum Rule) string {
	for _, step := range s.Steps {
		if !minimum.Async && !step.Rule.ImpliesWithVisibility(minimum) {
			return step.Rule.Text
		}
	}
	return ""
}
