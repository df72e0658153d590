package lostwrites

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
	"github.com/tervola/quorate/internal/codec/lostwrite"
)

// Each index has the descriptions of the one before, and a more detailed one. Their hashes decide the order of the rows.
func TestListHasTheMostDetailedDescriptionAndOnlyAWholeOneIsResubmitted(t *testing.T) {
	for seed := range int64(10) {
		c := newModelCluster()
		c.last = api.Position{Epoch: 2}
		for level := range 4 {
			position, id := api.Position{Epoch: 1, Index: afterIndex + 1 + uint64(level)}, fmt.Append(nil, "id", level)
			receipt := lostwrite.NewReceiptRow(position.Index, "")
			c.rows[string(lostTable)+string(receipt.Key)] = modelRow{value: receipt.Value}
			query := lostwrite.Record{UnixMillis: seed, ID: api.HashRequestID(id), IDText: id, IsAbridged: true}
			c.unusedIDs[query.ID] = true
			whole := query
			whole.IsAbridged, whole.Fingerprint = false, 1
			whole.Operations = []api.Operation{newOperation(api.OpPut, level, 1)}
			abridged, err := lostwrite.DecodeRecord(lostwrite.AbridgeRecord(whole.Encode()))
			require.NoError(t, err)
			for _, record := range []lostwrite.Record{query, abridged, whole}[:level] {
				c.reportRecord(position, "", &record)
			}
		}

		list, err := ListWrites(t.Context(), c, "", lostlist.Query{Epoch: 1})
		require.NoError(t, err)
		require.Len(t, list.Writes, 4)
		results := c.resubmitAll(t)
		for level, write := range list.Writes {
			require.Equal(t, level > 0, len(write.ID) > 0)
			require.Equal(t, level > 1, len(write.Operations) > 0)
			require.Equal(t, level > 2, len(write.Operations) > 0 && write.Operations[0].Value != nil)
			require.Equal(t, level < 3, write.Abridged)
			require.Equal(t, write.Abridged, results[level].State == lostlist.ResultSkipped)
		}
		require.Equal(t, [keyCount]string{3: "1000"}, c.listValues())
	}
}
