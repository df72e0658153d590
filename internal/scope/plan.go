package scope

import "time"

// plan is a scope's steps before they are compiled against a topology.
type plan struct {
	steps []plannedStep
	lag   *LagControl
}

// plannedStep is as Step.
type plannedStep struct {
	terms   []*termSyntax
	timeout time.Duration
}

// planSteps interprets clauses in which AND joins the terms of one step. ABORT ON and LAG CONTROL mean the same
// wherever they stand.
func (c *compiler) planSteps(syntax *scopeSyntax) plan {
	result := plan{steps: []plannedStep{{terms: []*termSyntax{syntax.First}}}}
	abortTimeout, hasAbort := DefaultAbortTimeout, false
	for _, clause := range syntax.Clauses {
		last := &result.steps[len(result.steps)-1]
		switch {
		case clause.And != nil:
			last.terms = append(last.terms, clause.And)
		case clause.Degrade != nil:
			last.timeout = c.parseTimer(clause.Degrade)
			result.steps = append(result.steps, plannedStep{terms: []*termSyntax{clause.Fallback}})
		case clause.Abort != nil && hasAbort:
			c.fail(clause.Pos, "ABORT ON is repeated")
		case clause.Abort != nil:
			abortTimeout = c.parseTimer(clause.Abort)
			hasAbort = true
		case result.lag != nil:
			c.fail(clause.Pos, "LAG CONTROL is repeated: write one, which covers every replica")
		default:
			result.lag = c.parseLagControl(clause.Lag)
		}
	}
	result.steps[len(result.steps)-1].timeout = abortTimeout
	return result
}
