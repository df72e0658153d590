package storedvalue

import (
	"github.com/tervola/quorate/internal/api"
)

// Value is the state of one key. Data is immutable.
type Value struct {
	Found     bool
	Version   api.Position
	ExpiresAt int64
	Data      []byte
	// OmittedBytes is the decompressed size of a value that ReadOptions left out of Data.
	OmittedBytes int
}

// ReadOptions modifies Store.Get.
type ReadOptions struct {
	// VersionOnly allows the store to omit Value.Data.
	VersionOnly bool
	// CounterOnly omits a value that is no decimal int64, and the leading zeros of one that is.
	CounterOnly bool
	// MaxValueBytes, if positive, omits a value whose decompressed size exceeds it.
	MaxValueBytes int
	// Spilled includes spilled writes that are not yet applied. Only the write leader sets it.
	Spilled bool
	// MemoryOnly returns ErrNotInMemory in place of a read that may wait for the disk.
	MemoryOnly bool
	// SharesMemory lets the values of one batch that have it share an allocation, for a caller that drops them together.
	SharesMemory bool
}
