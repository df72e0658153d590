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
)

func (g *Gateway) estimateWorkWeight(request *api.Request) int {
	weight := max(len(request.Operations)-lightOperationCount, 0) * operationWeight
	isScopeText := len(request.Scope) <= api.MaxScopeBytes && bytes.ContainsFunc(request.Scope, func(r rune) bool { return r <= ' ' })
	if !isScopeText || g.recentScopes[string(request.Scope)] {
		return weight
	}
	if len(g.recentScopes) == maxRecentScopes {
		clear(g.recentScopes)
	}
	g.recentScopes[string(request.Scope)] = true
	return weight + largeRequestBytes + len(request.Scope)*scopeByteWeight
}
