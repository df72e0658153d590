package control

import (
	"slices"

	"github.com/tervola/quorate/internal/storage"
)

// ErrCorrupt is storage.ErrCorrupt.
var ErrCorrupt = storage.ErrCorrupt

// Record names one of the values on a Disk.
type Record uint8

// Records.
const (
	// RecordRaft holds the node's identity, its Raft vote, the applied State and the entries after it.
	RecordRaft Record = iota
	// RecordStamp holds the disk stamps of this node and its peers. A disk without it is empty.
	RecordStamp
	RecordCount
)

// Disk stores the control plane's records. Its methods block and are not called concurrently.
type Disk interface {
	// Load returns the last saved value, nil if there is none, or an error that wraps ErrCorrupt.
	Load(record Record) ([]byte, error)
	// Save replaces the value atomically and durably.
	Save(record Record, value []byte) error
}

// MemoryDisk is a Disk for simulation and tests.
type MemoryDisk struct{ values [RecordCount][]byte }

// NewMemoryDisk returns an empty disk.
func NewMemoryDisk() *MemoryDisk { return &MemoryDisk{} }

// Clone returns an independent image of the disk.
func (d *MemoryDisk) Clone() *MemoryDisk { return &MemoryDisk{d.values} }

// Load implements Disk.
func (d *MemoryDisk) Load(record Record) ([]byte, error) { return slices.Clone(d.values[record]), nil }

// Save implements Disk.
func (d *MemoryDisk) Save(record Record, value []byte) error {
	d.values[record] = slices.Clone(value)
	return nil
}
