package merge

import (
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// receiptPollInterval separates two reads of a lost-write table whose reports have not ended.
const receiptPollInterval = 20 * time.Millisecond

// receipts summarizes what the gateways have stored in one epoch's lost-write table.
type receipts struct {
	// lastIndex is the highest index that a gateway is known to have acknowledged.
	lastIndex uint64
	// unreported holds the gateways whose reports have not ended.
	unreported []metadata.GatewayID
	// acknowledged holds those of candidates for which a gateway has reported a receipt.
	candidates   []uint64
	acknowledged map[uint64]bool
	// isRead says that all of that has been read at least once. The last read began at readAt, and saw readIndex.
	isRead, isReading bool
	readAt            host.Time
	readIndex         uint64
}

// setCandidates reports whether acknowledged is valid for candidates. Otherwise a later poll makes it so.
func (r *receipts) setCandidates(candidates []uint64) (isRead bool) {
	if !slices.Equal(r.candidates, candidates) {
		if r.isReading {
			return false
		}
		r.candidates, r.isRead = candidates, false
	}
	return r.isRead
}

// pollReceipts reads the table of epoch again, if a report of gateways may have advanced.
func (m *Merger) pollReceipts(now host.Time, visibleIndex, epoch uint64, gateways []metadata.Gateway, r *receipts) {
	isCurrent := len(r.unreported) == 0 || visibleIndex == r.readIndex || now < r.readAt+receiptPollInterval
	if r.isReading || (r.isRead && isCurrent) {
		return
	}
	table := m.state.FindLostWriteTable(epoch)
	if table == nil {
		r.isRead, r.unreported = true, nil
		for _, gateway := range gateways {
			r.unreported = append(r.unreported, gateway.GatewayID)
		}
		return
	}
	r.isReading, r.readAt, r.readIndex = true, now, visibleIndex
	var lastIndex uint64
	var unreported []metadata.GatewayID
	candidates, acknowledged := r.candidates, map[uint64]bool{}
	maps.Copy(acknowledged, r.acknowledged)
	host.RunChecked(m.host, host.QueueBulk, "read the gateways' reports", func() (err error) {
		lastIndex, unreported, err = readReceipts(m.store, table.ID, gateways)
		for i := 0; err == nil && i < len(candidates); i++ {
			var isReported bool
			if isReported, err = hasReceipt(m.store, table.ID, candidates[i]); isReported {
				acknowledged[candidates[i]] = true
			}
		}
		return err
	}, func() {
		r.isRead, r.isReading = true, false
		r.lastIndex, r.unreported, r.acknowledged = max(r.lastIndex, lastIndex), unreported, acknowledged
	})
}

// readReceipts blocks. A report's last row follows its writes, so it is read before them.
func readReceipts(
	store storage.Store, table api.TableID, gateways []metadata.Gateway,
) (lastIndex uint64, unreported []metadata.GatewayID, err error) {
	for _, gateway := range gateways {
		key := gateway.EncodeReportKey()
		query := storage.RangeQuery{Table: table, Start: key, End: append(slices.Clip(key), 0), Limit: 1}
		rows, _, err := store.ReadRange(query)
		if err != nil {
			return 0, nil, err
		}
		if len(rows) == 0 {
			unreported = append(unreported, gateway.GatewayID)
		} else if omittedIndex, err := lostwrite.DecodeIndex(rows[0].Value); err == nil {
			lastIndex = max(lastIndex, omittedIndex)
		}
	}
	rows, _, err := store.ReadRange(storage.RangeQuery{
		Table: table, Start: []byte{metadata.LostKindWrite}, End: []byte{metadata.LostKindWrite + 1}, Limit: 1,
		Reverse: true,
	})
	for _, row := range rows {
		key, _ := metadata.DecodeLostKey(row.Key)
		lastIndex = max(lastIndex, key.Index)
	}
	return lastIndex, unreported, err
}

// hasReceipt reports whether table has a row of the write at index. It blocks.
func hasReceipt(store storage.Store, table api.TableID, index uint64) (bool, error) {
	rows, _, err := store.ReadRange(storage.RangeQuery{
		Table: table, Start: metadata.EncodeLostWritePrefix(index, ""), End: metadata.EncodeLostWritePrefix(index+1, ""),
		Limit: 1,
	})
	return len(rows) > 0, err
}
