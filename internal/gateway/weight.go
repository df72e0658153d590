package gateway

import (
	"bytes"

	"github.com/tervola/quorate/internal/api"
)

const (
	// Each operation beyond the first lightOperationCount weighs operationWeight.
	lightOperationCount, operationWeight = 16, 1 << 10
	// scopeByteWeight applies to scope text that the leader probably has to compile.
	scopeByteWeight = 2 << 10
	maxRecentScopes = 128
	// A window bounds the work ahead of a small call, but would still let large calls keep the leader's loop busy. So
	// beside interactive clients, each user's have a rate of workWeightPerSecond, which is about 300 new scope texts.
	// They may run workBurst ahead of it, because a call that is held back waits for the next tick.
	workWeightPerSecond = 128 << 20
	workBurst           = tickInterval
)

// scopeTexts holds the inline scopes that the leader has probably compiled. Those that were used again have their own
// set, so that a flood of distinct texts does not evict them.
type scopeTexts struct{ recent, reused map[string]bool }

// addText reports whether text was known.
func (s *scopeTexts) addText(text []byte) bool {
	if s.reused[string(text)] {
		return true
	}
	isKnown, set := s.recent[string(text)], s.recent
	if isKnown {
		set = s.reused
	}
	if len(set) == maxRecentScopes {
		clear(set)
	}
	set[string(text)] = true
	return isKnown
}

func (g *Gateway) estimateWorkWeight(request *api.Request) int {
	weight := max(len(request.Operations)-lightOperationCount, 0) * operationWeight
	isScopeText := len(request.Scope) <= api.MaxScopeBytes &&
		bytes.ContainsFunc(request.Scope, func(r rune) bool { return r <= ' ' })
	if !isScopeText || g.scopeTexts.addText(request.Scope) {
		return weight
	}
	return weight + largeRequestBytes + len(request.Scope)*scopeByteWeight
}
