package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func TestEarlierArchiverGetsNoCatalogAfterFinalization(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		node := f.mocks[0]
		readBatch := func(release api.Release) error {
			_, err := node.runAdmin(t.Context(), api.AdminArchiveRead, ReadRequest{Release: release})
			return err
		}
		require.Zero(t, node.source.GetEarliestRelease())
		require.NoError(t, readBatch(api.Release{}))
		require.NoError(t, readBatch(api.GetRelease()))
		require.Equal(t, unnamedRelease, node.source.GetEarliestRelease())

		time.Sleep(releaseTimeout + time.Second)
		require.Zero(t, node.source.GetEarliestRelease())
		node.source.Catalogs.RecordState(&metadata.State{
			Version: 2, ClusterID: "one", ClusterVersion: api.ClusterVersion4,
			History: metadata.History{{Epoch: 1, FirstIndex: 1}},
		}, node.getLeaderIndex(), time.Now())
		require.NoError(t, readBatch(api.GetRelease()))
		require.Equal(t, api.GetRelease(), node.source.GetEarliestRelease())

		time.Sleep(time.Second)
		require.ErrorIs(t, readBatch(api.Release{}), api.ErrUnsupportedVersion)
		require.Equal(t, time.Now(), node.source.GetReadProgress().ReceivedAt, "the node must still retain the log")
	})
}
