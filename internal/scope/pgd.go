package scope

import (
	"slices"
	"strings"
	"time"
)

// A text that names a commit kind, such as SYNCHRONOUS COMMIT, has the meaning that it has in EDB Postgres Distributed
// (PGD). The default level is then visible, and AND joins chains, of which each degrades by itself. No text of release
// 0.2.0 names a kind. See journal/pgd-rules.md.

func (s *scopeSyntax) hasKind() bool {
	return s.First.hasKind() || slices.ContainsFunc(s.Clauses, func(clause *clauseSyntax) bool {
		return clause.And.hasKind() || clause.Fallback.hasKind()
	})
}

func (t *termSyntax) hasKind() bool {
	return t != nil && slices.ContainsFunc(t.Options, func(option *termOption) bool { return option.Kind != "" })
}

// compileOptions checks a term's level and kind, and reports whether the level is visible.
func (c *compiler) compileOptions(options []*termOption) (isVisible bool) {
	isVisible = c.isPGD
	var hasLevel, hasKind bool
	for _, option := range options {
		level := strings.ToLower(option.Level.Value)
		switch {
		case (option.Kind != "" && hasKind) || (level != "" && hasLevel):
			c.fail(option.Pos, "a term has at most one level and one commit kind")
		case option.Kind != "":
			hasKind = true
			c.checkKind(option)
		case level == "durable" || level == "visible":
			hasLevel = true
			isVisible = level == "visible"
		default:
			c.fail(option.Level.Pos,
				"ON %s is not supported, because a node confirms only what it has fsynced: write ON durable or ON visible", level)
		}
	}
	return isVisible
}

// checkKind accepts the parameters that always hold: one leader decides every commit, so none conflicts with another
// or stays undecided.
func (c *compiler) checkKind(option *termOption) {
	if strings.EqualFold(option.Kind, "CAMO") {
		c.fail(option.Pos, "CAMO is not supported: write SYNCHRONOUS COMMIT and give each write an ID, which takes effect at most once")
	}
	if option.Parameters == nil {
		return
	}
	byName := c.collectParameters(option.Parameters, "commit_decision", "conflict_resolution", "transaction_tracking")
	c.checkChoice(byName["commit_decision"], "group", "raft")
	c.checkChoice(byName["conflict_resolution"], "async", "eager")
	if parameter := byName["transaction_tracking"]; parameter != nil {
		c.parseBoolean(parameter)
	}
}

// checkLagControlAmbiguity refuses a term that has only LAG CONTROL, unless it is spelled as in release 0.2.0. There
// it waits for the term, and in PGD for no replica.
func (c *compiler) checkLagControlAmbiguity(syntax *scopeSyntax) {
	if !isLagControlChain(syntax) {
		return
	}
	clause := syntax.Clauses[0]
	hasPGDSpelling := syntax.First.Target.SpacedOrigin ||
		!strings.EqualFold(clause.Lag.Parameters[0].Name.Value, "max_lag_time")
	for _, parameter := range clause.Lag.Parameters {
		hasPGDSpelling = hasPGDSpelling || !strings.EqualFold(parameter.getText(), parameter.Value.Value)
	}
	if hasPGDSpelling {
		c.fail(clause.Pos, "LAG CONTROL without a commit kind is ambiguous: write ASYNC LAG CONTROL (...) to wait for no replica "+
			"as PGD does, or put SYNCHRONOUS COMMIT before it to wait for the term")
	}
}

// isLagControlChain reports whether PGD would take LAG CONTROL as the kind of chain's only term.
func isLagControlChain(chain *scopeSyntax) bool {
	return !chain.First.Async && !chain.First.hasKind() && len(chain.Clauses) == 1 && chain.Clauses[0].Lag != nil
}

func splitChains(syntax *scopeSyntax) []*scopeSyntax {
	chains := []*scopeSyntax{{First: syntax.First}}
	for _, clause := range syntax.Clauses {
		if last := chains[len(chains)-1]; clause.And == nil {
			last.Clauses = append(last.Clauses, clause)
		} else {
			chains = append(chains, &scopeSyntax{First: clause.And})
		}
	}
	return chains
}

// planChains starts a step at each time at which a chain degrades. The earliest ABORT ON ends the last step.
func (c *compiler) planChains(syntax *scopeSyntax) (result plan) {
	var chains []plan
	startTimes := []time.Duration{0}
	var abortTimes []time.Duration
	for _, chainSyntax := range splitChains(syntax) {
		chain, first := c.planSteps(chainSyntax), chainSyntax.First
		if chain.lag != nil && result.lag != nil {
			c.fail(first.Pos, "LAG CONTROL is repeated: write one, which covers every replica")
		} else if chain.lag != nil {
			result.lag = chain.lag
		}
		if isLagControlChain(chainSyntax) {
			c.checkLagControlTerm(first)
			continue
		}
		if !first.Async && !first.hasKind() {
			c.fail(first.Pos, "this term needs a commit kind, such as SYNCHRONOUS COMMIT, because another has one")
		}
		chains = append(chains, chain)
		var elapsed time.Duration
		for _, step := range chain.steps {
			startTimes = append(startTimes, elapsed)
			elapsed += step.timeout
		}
		if slices.ContainsFunc(chainSyntax.Clauses, func(clause *clauseSyntax) bool { return clause.Abort != nil }) {
			abortTimes = append(abortTimes, elapsed)
		}
	}
	slices.Sort(startTimes)
	startTimes = slices.Compact(startTimes)
	floorTime := startTimes[len(startTimes)-1]
	abortTime := floorTime + DefaultAbortTimeout
	if len(abortTimes) > 0 {
		abortTime = slices.Min(abortTimes)
	}
	if abortTime <= floorTime {
		c.fail(syntax.First.Pos,
			"ABORT ON ends the write after %v, so the DEGRADE ON after %v has no effect: remove one of them",
			abortTime, floorTime)
	}
	result.steps = joinChains(chains, append(startTimes, abortTime))
	return result
}

func (c *compiler) checkLagControlTerm(syntax *termSyntax) {
	_, terms := c.compileTerm(syntax)
	if !syntax.All || (Rule{Terms: terms}).GetNodes() != c.topology.GetNodes() {
		c.fail(syntax.Pos, "LAG CONTROL over a part of the cluster is not supported: write ALL CLUSTER LAG CONTROL (...)")
	}
}

// joinChains returns a step for each interval between two of times, which ascend.
func joinChains(chains []plan, times []time.Duration) (steps []plannedStep) {
	isAsync := func(term *termSyntax) bool { return term.Async }
	for i, startTime := range times[:len(times)-1] {
		var terms []*termSyntax
		for _, chain := range chains {
			terms = append(terms, chain.findStepAt(startTime).terms...)
		}
		// ASYNC adds nothing to another term.
		first := terms[0]
		terms = slices.DeleteFunc(terms, isAsync)
		if len(terms) == 0 {
			terms = []*termSyntax{first}
		}
		steps = append(steps, plannedStep{terms, times[i+1] - startTime})
	}
	return steps
}

func (p plan) findStepAt(elapsed time.Duration) plannedStep {
	steps := p.steps
	for len(steps) > 1 && elapsed >= steps[0].timeout {
		elapsed -= steps[0].timeout
		steps = steps[1:]
	}
	return steps[0]
}
