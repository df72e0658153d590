package commit

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/scope"
)

// The leader compiles the result like a client's text, and an ERR would tell a resend that its write has had no effect.
func TestRaisedFloorFitsTheLimitOfAScopesText(t *testing.T) {
	requested := &Scope{steps: make([]step, 1)}
	requested.steps[0].Rule.Async = true
	minimum := scope.Rule{Text: "ANY 2 (" + strings.Repeat("a", scope.MaxTextBytes/2) + ")"}
	require.Contains(t, requested.RaiseFloor([]scope.Rule{minimum}), minimum.Text)
	require.Equal(t, "ALL CLUSTER ON visible ABORT ON (timeout=1ms)", requested.RaiseFloor([]scope.Rule{minimum, minimum}))
}
