package lostwrites

import (
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/metadata"
)

// resubmission is a row of kind metadata.LostKindResubmission.
type resubmission struct {
	lostwrite.Resubmission
	// position is that of the transaction that has repeated the write at lostPosition.
	position, lostPosition api.Position
}

// resubmissions finds a resubmission of one epoch's writes by its key and by its position.
type resubmissions struct {
	epoch      uint64
	byKey      map[string]*resubmission
	byPosition map[api.Position]*resubmission
}

func (r *resubmissions) addRow(row *api.Row) {
	decoded, err := lostwrite.DecodeResubmission(row.Value)
	if err == nil {
		added := &resubmission{decoded, row.Version, api.Position{Epoch: r.epoch, Index: decoded.LostIndex}}
		r.byKey[string(row.Key)] = added
		r.byPosition[row.Version] = added
	}
}

func (w *storedWrite) encodeResubmissionKey() []byte {
	return metadata.EncodeLostIDKey(metadata.LostKindResubmission, w.ID, w.user)
}

// findMark returns the resubmission of write, or nil. A later user with the same name may have used the same ID.
func (t *table) findMark(write *storedWrite, all *resubmissions) *resubmission {
	mark := all.byKey[string(write.encodeResubmissionKey())]
	if mark != nil && t.isOfFormerUser(write) && mark.lostPosition != write.position {
		return nil
	}
	return mark
}

func (t *table) readResubmissions() (*resubmissions, error) {
	all := &resubmissions{t.loss.Epoch, map[string]*resubmission{}, map[api.Position]*resubmission{}}
	return all, t.scanRows([]byte{metadata.LostKindResubmission}, func(_ *metadata.LostKey, row *api.Row) bool {
		all.addRow(row)
		return true
	})
}

// earlierLosses holds the resubmissions of earlier epochs' writes, which another operation may be extending.
type earlierLosses struct {
	mutex sync.Mutex
	lists []*resubmissions
	// readAfter was a key's version before lists was read.
	readAfter api.Position
}

// findResubmission returns the resubmission at version of a write of this epoch or an earlier one, or nil. Those of
// this epoch that precede the present write are all known, because every operation visits the writes in order.
func (r *resubmitter) findResubmission(version api.Position) (*resubmission, error) {
	if own := r.resubmitted.byPosition[version]; own != nil {
		return own, nil
	}
	earlier := &r.earlier
	earlier.mutex.Lock()
	defer earlier.mutex.Unlock()
	if earlier.readAfter.Less(version) {
		lists, err := r.readEarlierLists()
		if err != nil {
			return nil, err
		}
		earlier.lists = lists
		earlier.readAfter = version
	}
	for _, list := range earlier.lists {
		if found := list.byPosition[version]; found != nil {
			return found, nil
		}
	}
	return nil, nil
}

func (r *resubmitter) readEarlierLists() (lists []*resubmissions, err error) {
	for _, loss := range r.state.Losses {
		if loss.Epoch >= r.loss.Epoch || !loss.IsListed {
			continue
		}
		t, err := openTable(r.ctx, r.reader, loss.Epoch)
		if err != nil {
			return nil, err
		}
		list, err := t.readResubmissions()
		if err != nil {
			return nil, err
		}
		lists = append(lists, list)
	}
	return lists, nil
}
