package gateway

import (
	"bytes"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/metadata"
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
	// excessByteWeight keeps a user at half of the pace that a node allows for each core. Writes with less than
	// minExcessBytes saturate that core before they reach its pace.
	excessByteWeight, minExcessBytes = 2, 4 << 10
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

// weighExpansion applies in a router. The node that decodes a user's values paces that user by pausing the link, which all
// users share. So such writes wait here instead, where others can pass them.
func (g *Gateway) weighExpansion(call *Call) {
	if g.view.Run != metadata.SharedRouterRun || call.Request.User == "" {
		return
	}
	if byteCount := storedvalue.CountExcessBytes(call.Request.Operations); byteCount >= minExcessBytes {
		call.workWeight += excessByteWeight * byteCount
		call.isExpanding = true
	}
}
