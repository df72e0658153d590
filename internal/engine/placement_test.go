package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

func TestSentScopesAreInheritedBoundedAndExpire(t *testing.T) {
	const inherited = "ALL ORIGIN_GROUP"
	state := &metadata.State{Scopes: []metadata.NamedScope{{Name: "local"}}, SentScopes: []string{inherited}}
	var flood []string
	for count := range 100 {
		flood = append(flood, fmt.Sprintf("ANY %d ORIGIN_GROUP", count))
	}
	var p placement
	scopes := p.updateSentScopes(1, state, append(flood, "local"))
	require.Len(t, scopes, maxSentInlineScopes+1)
	require.Subset(t, scopes, []string{inherited, "local"})
	require.Equal(t, scopes, p.updateSentScopes(sentScopeLifetime, state, []string{inherited}))
	require.Equal(t, []string{inherited}, p.updateSentScopes(2*sentScopeLifetime, state, nil))
}
