package kvstore

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/btree"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/storage"
)

const (
	memoryRootPath = "/store"
	// memoryImageName is the only file of a database in memory: crc32 u32 | pair count | keys and values.
	memoryImageName = "image"
)

// MemoryDisk is a simulated disk that holds one store. That store is deterministic, starts no goroutine,
// and flushes only in Flush, Close and CreateCheckpoint.
type MemoryDisk struct {
	// RequestIDRetention and RequestIDMemoryBytes set how long the stores that are opened later keep request IDs.
	RequestIDRetention   time.Duration
	RequestIDMemoryBytes int64
	fs                   *vfs.MemFS
}

// NewMemoryDisk returns an empty disk.
func NewMemoryDisk() *MemoryDisk {
	return &MemoryDisk{RequestIDRetention: api.RequestIDRetention, fs: vfs.NewMem()}
}

// Open returns the store as of its last flush or installed checkpoint. To simulate a crash, stop using
// a store without closing it, and call Open again.
func (d *MemoryDisk) Open() (*Store, error) {
	return openStore(d.fs, memoryRootPath, &Store{
		health: new(health), openDatabase: d.openDatabase, runBackground: func(work func()) { work() },
		retention: newRetentionPolicy(d.RequestIDRetention, d.RequestIDMemoryBytes),
	})
}

// Clone returns an independent image of the disk's durable contents.
func (d *MemoryDisk) Clone() (*MemoryDisk, error) {
	clone := NewMemoryDisk()
	clone.RequestIDRetention = d.RequestIDRetention
	clone.RequestIDMemoryBytes = d.RequestIDMemoryBytes
	_, err := vfs.Clone(d.fs, clone.fs, memoryRootPath, memoryRootPath)
	return clone, err
}

// memoryTree is a copy-on-write B-tree. It is immutable once a batch has committed it.
type memoryTree struct{ pairs *btree.Map[string, []byte] }

func (t *memoryTree) get(key []byte, visit func(value []byte) error) error {
	if value, found := t.pairs.Get(string(key)); found {
		return visit(value)
	}
	return nil
}

func (t *memoryTree) scan(keys span, order direction, visit func(key, value []byte) error) (err error) {
	lower, upper := string(keys.lower), string(keys.upper)
	visitPair := func(key string, value []byte) bool {
		if key < lower || key >= upper {
			return order == descending && key == upper
		}
		err = visit([]byte(key), value)
		return err == nil
	}
	if order == ascending {
		t.pairs.Ascend(lower, visitPair)
	} else {
		t.pairs.Descend(upper, visitPair)
	}
	return ignoreStop(err)
}

func (t *memoryTree) close() error { return nil }

func (t *memoryTree) writeImage(fs vfs.FS, directory string) error {
	image := wire.AppendUint(make([]byte, crc32.Size), uint64(t.pairs.Len()))
	for key, value := range t.pairs.Scan {
		image = wire.AppendBytes(wire.AppendBytes(image, key), value)
	}
	binary.LittleEndian.PutUint32(image, crc32.ChecksumIEEE(image[crc32.Size:]))
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return writeFile(fs, fs.PathJoin(directory, memoryImageName), image)
}

func (t *memoryTree) loadImage(image []byte) error {
	if len(image) < crc32.Size || binary.LittleEndian.Uint32(image) != crc32.ChecksumIEEE(image[crc32.Size:]) {
		return fmt.Errorf("%w: checksum mismatch in store image", storage.ErrCorrupt)
	}
	reader := wire.NewReader(image[crc32.Size:])
	for range reader.Count(2) {
		t.pairs.Load(string(reader.Bytes()), reader.Bytes())
	}
	return checkRecord(reader, "image")
}

// memoryDatabase implements database.
type memoryDatabase struct {
	fs               vfs.FS
	directory        string
	current, flushed atomic.Pointer[memoryTree]
}

func (d *MemoryDisk) openDatabase(directory string, mode openMode) (database, error) {
	const degree = 8 // Every batch copies the nodes that it changes, so they are small.
	tree := &memoryTree{btree.NewMap[string, []byte](degree)}
	image, err := readFile(d.fs, d.fs.PathJoin(directory, memoryImageName))
	if err == nil {
		err = tree.loadImage(image)
	} else if mode != modeReadOnly {
		err = ignoreNotExist(err)
	}
	if err != nil {
		return nil, err
	}
	result := &memoryDatabase{fs: d.fs, directory: directory}
	result.current.Store(tree)
	result.flushed.Store(tree)
	return result, nil
}

func (m *memoryDatabase) get(key []byte, visit func(value []byte) error) error {
	return m.current.Load().get(key, visit)
}

func (m *memoryDatabase) scan(keys span, order direction, visit func(key, value []byte) error) error {
	return m.current.Load().scan(keys, order, visit)
}

func (m *memoryDatabase) getFlushed(key []byte, visit func(value []byte) error) error {
	return m.flushed.Load().get(key, visit)
}

func (m *memoryDatabase) flush() error {
	if tree := m.current.Load(); m.flushed.Swap(tree) != tree {
		return tree.writeImage(m.fs, m.directory)
	}
	return nil
}

func (m *memoryDatabase) writeCheckpoint(directory string) error {
	return m.flushed.Load().writeImage(m.fs, directory)
}

func (m *memoryDatabase) update(build func(changes batch) error) error {
	changes := &memoryBatch{&memoryTree{m.current.Load().pairs.Copy()}}
	err := build(changes)
	if err == nil {
		m.current.Store(changes.memoryTree)
	}
	return err
}

func (m *memoryDatabase) newSnapshot() snapshotReader { return m.current.Load() }
func (m *memoryDatabase) getMetrics() Metrics         { return Metrics{} }
func (m *memoryDatabase) estimateBytes(span) uint64   { return 0 }
func (m *memoryDatabase) close() error                { return nil }

// memoryBatch changes a private copy of the tree.
type memoryBatch struct{ *memoryTree }

func (b *memoryBatch) set(key, header, data []byte) {
	b.pairs.Set(string(key), slices.Concat(header, data))
}

func (b *memoryBatch) delete(key []byte) { b.pairs.Delete(string(key)) }

func (b *memoryBatch) deleteSpan(keys span) {
	b.pairs.Copy().Ascend(string(keys.lower), func(key string, _ []byte) bool {
		if key >= string(keys.upper) {
			return false
		}
		b.pairs.Delete(key)
		return true
	})
}

func (b *memoryBatch) discardSpan(keys span) { b.deleteSpan(keys) }
