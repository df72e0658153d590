package sim

import (
	"errors"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/node/repair"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// disk holds everything that survives a node's crash.
type disk struct {
	control *control.MemoryDisk
	log     *modelLog
	store   *kvstore.MemoryDisk
	lineage repair.Lineage
	// rejected is immutable, like intactIncarnations.
	rejected []rejectedFiles
	// intactIncarnations holds the replaced incarnations of which no fault has taken any entry from this disk.
	intactIncarnations []uint64
	// deletedOrphanEpoch is the last epoch whose orphan log a fault has deleted before that epoch's end, or 0.
	deletedOrphanEpoch uint64
	// skipsRandomFlushes lets a directed test rely on what a crash takes from the store.
	skipsRandomFlushes bool
}

func newDisk(n *node) *disk {
	storeDisk := kvstore.NewMemoryDisk()
	storeDisk.RequestIDRetention = n.simulation.config.getRequestIDRetention()
	storeDisk.RequestIDMemoryBytes = n.simulation.config.requestIDMemoryBytes
	return &disk{
		control: control.NewMemoryDisk(), log: &modelLog{node: n, orphans: map[uint64][]logentry.Frame{}}, store: storeDisk,
	}
}

func (d *disk) clone() (*disk, error) {
	storeImage, err := d.store.Clone()
	image := *d
	image.control, image.log, image.store = d.control.Clone(), d.log.clone(), storeImage
	return &image, err
}

// observedStore shows every apply to the oracle, and flushes the store at seeded times.
type observedStore struct {
	*kvstore.Store
	node *node
}

func (o observedStore) Apply(frames []logentry.Frame, aborted []uint64) error {
	oracle := &o.node.simulation.oracle
	oracle.observeApply(o.node, o.GetApplied(), frames, aborted)
	if len(oracle.indexes) == 0 {
		return errors.Join(o.Store.Apply(frames, aborted), o.flushWithProbability(0.01))
	}
	for i := range frames {
		if err := o.Store.Apply(frames[i:i+1], aborted); err != nil {
			return err
		}
		// The nodes apply the same frames, and checkReplica covers each one's last state.
		if logged := oracle.frames[getFirstPosition(&frames[i])]; logged != nil && !logged.hasCheckedIndexes {
			logged.hasCheckedIndexes = true
			oracle.checkStoredIndexes(o.node, o.Store)
		}
	}
	return o.flushWithProbability(0.01)
}

func (o observedStore) GetPressure() float64 { return o.node.storePressure }

func (o observedStore) GetFlushedIndex() (uint64, error) {
	if err := o.flushWithProbability(0.6); err != nil {
		return 0, err
	}
	return o.Store.GetFlushedIndex()
}

func (o observedStore) flushWithProbability(probability float64) error {
	if o.node.simulation.random.drawBool(probability) && !o.node.disk.skipsRandomFlushes {
		return o.Flush()
	}
	return nil
}
