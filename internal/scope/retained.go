package scope

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Parsing takes about 1 µs per byte, and the leader's and the controller's loops compile the texts of every table at a
// change of the catalog, the members or the leader. So a process keeps the results for the texts of its catalog. They
// are no part of any state: only the time of a compilation depends on them.

var retainedTexts atomic.Pointer[map[string]*retainedText]

type retainedText struct {
	text  string
	parse func() (*scopeSyntax, error)
	// lastRule is the last result of CompileRule, or nil.
	lastRule atomic.Pointer[compiledRule]
}

type compiledRule struct {
	topology Topology
	rule     Rule
	err      error
}

// RetainTexts replaces the texts whose compilations are cached. It does not block, and parses the new ones in the
// background.
func RetainTexts(texts []string) {
	next := make(map[string]*retainedText, len(texts))
	var added []*retainedText
	for _, text := range texts {
		if next[text] != nil {
			continue
		}
		next[text] = findRetainedText(text)
		if next[text] == nil {
			parse := sync.OnceValues(func() (*scopeSyntax, error) { return runParser(text) })
			next[text] = &retainedText{text: text, parse: parse}
			added = append(added, next[text])
		}
	}
	retainedTexts.Store(&next)
	go func() {
		for _, retained := range added {
			_, _ = retained.parse() // Each compilation gets the error.
		}
	}()
}

func findRetainedText(text string) *retainedText {
	if texts := retainedTexts.Load(); texts != nil {
		return (*texts)[text]
	}
	return nil
}

func (r *retainedText) compileRule(topology Topology) (Rule, error) {
	last := r.lastRule.Load()
	if last == nil || last.topology.Leader != topology.Leader || !slices.Equal(last.topology.Groups, topology.Groups) {
		last = &compiledRule{topology: Topology{Groups: slices.Clone(topology.Groups), Leader: topology.Leader}}
		last.rule, last.err = compileRuleText(r.text, topology)
		r.lastRule.Store(last)
	}
	rule := last.rule
	rule.Terms = slices.Clone(rule.Terms)
	return rule, last.err
}
