package admin_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/admin"
)

// overtakingCluster commits overtaking just before the next proposal.
type overtakingCluster struct {
	*mockCluster
	overtaking []metadata.Command
}

func (c *overtakingCluster) Propose(_ context.Context, command metadata.Command) error {
	commands := append(c.overtaking, command)
	c.overtaking = nil
	for _, next := range commands {
		state, err := c.state.PreviewCommand(next)
		if err != nil {
			return err
		}
		c.state = state
	}
	return nil
}

func TestCreationThatADropOvertakesIsPreparedAgain(t *testing.T) {
	cluster := &overtakingCluster{newMockCluster(t), []metadata.Command{{DropTable: "events"}}}
	handler := admin.New(cluster)
	_, err := handler.Handle(t.Context(), "", api.AdminTableCreate, []byte(`{"name": "events"}`))
	require.NoError(t, err)
	require.NotZero(t, cluster.state.FindTable("events").ReplacesAfter)
}
