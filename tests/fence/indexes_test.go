package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

func (f *lossFixture) buildUniqueIndex(name, field string) {
	f.t.Helper()
	_, err := f.admin.CreateIndex(f.t.Context(), client.IndexDefinition{
		Table: lostTable, Name: name, Fields: []string{field}, Unique: true,
	})
	require.NoError(f.t, err)
	_, err = f.admin.WaitForIndex(f.t.Context(), lostTable, name, nil)
	require.NoError(f.t, err)
}

func (f *lossFixture) findKeys(index, value string) (keys []string) {
	f.t.Helper()
	page, err := f.admin.Query(f.t.Context(), client.IndexQuery{Table: lostTable, Index: index, Equal: []any{value}})
	require.NoError(f.t, err)
	for _, row := range page.Rows {
		keys = append(keys, row.Key)
	}
	return keys
}

func TestResubmittedWritesMaintainAndObeyIndexes(t *testing.T) {
	f := startLossFixture(t)
	f.commitWrite(f.alice, "majority", "", newPut("chain", `{"reference":"moved"}`), client.Delete(lostTable, "recreated"))
	f.buildUniqueIndex("by_reference", "/reference")
	f.stallLog()
	f.commitLostWrite(f.alice, "release", newPut("chain", `{"reference":"replacement"}`))
	f.commitLostWrite(f.alice, "acquire", newPut("successor", `{"reference":"moved"}`))
	f.commitLostWrite(f.alice, "duplicate", newPut("duplicate", `{"reference":"contested"}`))
	f.commitLostWrite(f.alice, "rejected", newPut("rejected", `{"reference":"rejected","port":{}}`))
	f.commitLostWrite(f.alice, "last", newPut("last", `{"reference":"last","port":"FIHEL"}`))
	require.NoError(t, f.cluster.InjectFault("wipe", f.leader))
	f.waitForCompleteList()
	f.runCommand("admin", "node", "declare-lost", f.leader, "--yes")
	waitForStatus(t, f.admin, func(status client.Status) bool { return len(status.Fences) == 0 })
	require.Equal(t, []string{"chain"}, f.findKeys("by_reference", "moved"))
	f.commitWrite(f.admin, "majority", "", newPut("winner", `{"reference":"contested"}`))
	f.buildUniqueIndex("by_port", "/port")

	results, err := f.admin.ResubmitLostWrites(t.Context(), f.epoch, "")
	require.NoError(t, err)
	require.Len(t, results, len(f.ids))
	reasons := map[string]string{"duplicate": `unique index "by_reference"`, "rejected": `"by_port"`}
	for i, result := range results {
		require.Equal(t, reasons[f.ids[i]] != "", result.State == "skipped", "%+v", result)
		require.Contains(t, result.Reason, reasons[f.ids[i]])
	}
	for value, expected := range map[string][]string{
		"replacement": {"chain"}, "moved": {"successor"}, "contested": {"winner"}, "rejected": nil, "last": {"last"},
	} {
		require.Equal(t, expected, f.findKeys("by_reference", value), value)
	}
	require.Equal(t, []string{"last"}, f.findKeys("by_port", "FIHEL"))
	verification, err := f.admin.VerifyReplicas(t.Context(), nil)
	require.NoError(t, err)
	for _, node := range verification.Nodes {
		if node.Name != f.leader {
			require.Len(t, node.Indexes, 2, "%+v", node)
			for _, index := range node.Indexes {
				require.Equal(t, "equal", index.Result, "%+v", index)
			}
		}
	}
}
