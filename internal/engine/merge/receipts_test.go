package merge

import (
	"bytes"
	"testing"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// ReadRange serves the lost-write table, which has a row only for receiptIndex.
func (s *scriptedStore) ReadRange(query storage.RangeQuery) ([]api.Row, []byte, error) {
	key := metadata.EncodeLostWritePrefix(s.receiptIndex, "")
	if bytes.Compare(key, query.Start) < 0 || bytes.Compare(key, query.End) >= 0 {
		return nil, nil, nil
	}
	return []api.Row{{Key: key}}, nil, nil
}

// No log has a decision. But a gateway has acknowledged write 13, which has read write 11.
func TestReceiptDecidesItsWriteAndTheWritesThatItHasRead(t *testing.T) {
	f := newFixture(t)
	f.state.Tables = []metadata.Table{{ID: fencedTable + 1, Name: metadata.FormatLostWriteTableName(fencedEpoch)}}
	f.store.receiptIndex = 13
	acknowledged := newUndecidedWrite(13, nil)
	acknowledged.Dependencies = []uint64{11}
	f.addOrphan(replica, logentry.Header{FirstIndex: 11}, newUndecidedWrite(11, nil))
	f.addOrphan(replica, logentry.Header{FirstIndex: 12}, newUndecidedWrite(12, nil))
	f.addOrphan(replica, logentry.Header{FirstIndex: 13}, acknowledged)
	f.requireLift(13)
	f.requireMerged(11, 13)
}
