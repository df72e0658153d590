package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/clusterpin"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
)

func TestStreamOpensOnlyToTheExpectedCluster(t *testing.T) {
	node := respservertest.Start(t, respservertest.Config{})
	node.SetState(metadata.State{ClusterID: "own"})
	for clusterID, expected := range map[string]error{"own": nil, "other": clusterpin.ErrOtherCluster} {
		d, err := newDialer([]Gateway{{Address: node.Address}}, Credentials{ClusterID: clusterID})
		require.NoError(t, err)
		opened, err := d.openStream(t.Context(), 0, 512, time.Minute)
		require.ErrorIs(t, err, expected)
		if err == nil {
			require.NoError(t, opened.Close())
		}
	}
}
