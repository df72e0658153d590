package metadata

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

// A member that applied one of these commands under release 0.2.0 has no Predecessor.IsBarred.
func TestLegacyDeclarationLeavesIsBarredUnset(t *testing.T) {
	for _, text := range []string{`{"DeclareLost":"a1"}`, `{"BarMember":"a1"}`} {
		s := newServingState(t, newAsyncGrant())
		runFailover(t, s, newReports(s, ^setA1, 10))
		var command Command
		require.NoError(t, json.Unmarshal([]byte(text), &command))
		require.NoError(t, s.applyCommand(&command))
		require.EqualValues(t, 2, s.FindMember("a1").Incarnation)
		require.NotContains(t, string(EncodeJSON(s)), "IsBarred")
	}
}
