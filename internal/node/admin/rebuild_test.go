package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// F935: only index list, which requires the right to read the table, names the key.
func TestFailedRebuildIsListedAndWarnedAbout(t *testing.T) {
	cluster := newMockCluster(t)
	cluster.state.Tables = append(cluster.state.Tables, metadata.Table{ID: 2, Name: api.InternalTablePrefix + "index-2", Index: &metadata.Index{
		Parent: 1, Name: "reference", Fields: []string{"/reference"}, IsUnique: true, IsRebuilt: true, Failure: "key secret",
	}})
	formatReply := func(operation string) string {
		reply, err := cluster.Handle(t.Context(), "", operation, []byte(`{}`))
		require.NoError(t, err)
		return string(reply)
	}
	require.Regexp(t, `"state":"failed".*key secret; the index still refuses duplicates`, formatReply(api.AdminIndexList))
	status := formatReply(api.AdminStatus)
	require.Contains(t, status, "The rebuild of a unique index of events has failed")
	require.NotContains(t, status, "secret")
}
