package storage

import "github.com/tervola/quorate/internal/api"

// RangeCopier copies a store by key range, from several replicas that take a snapshot at the same frame.
type RangeCopier interface {
	// RequestRangeSnapshot asks for a snapshot after the first frame whose time reaches unixMillis. It does not block.
	RequestRangeSnapshot(unixMillis int64)
	// TakeRangeSnapshot returns that snapshot once, or nil. It does not block.
	TakeRangeSnapshot() RangeSnapshot
	// ForceRangeSnapshot takes the requested snapshot now, for a log that has stopped. It is serialized with Apply.
	ForceRangeSnapshot() error
	// BeginRangeInstall discards whatever is staged.
	BeginRangeInstall() (RangeInstaller, error)
}

// RangeSnapshot has every key of a store.
type RangeSnapshot interface {
	GetPosition() api.Position
	// ListBounds returns ascending keys that divide the store into ranges.
	ListBounds() ([][]byte, error)
	// ReadPage returns the first pairs in [lower, upper), and the lower of the next page or nil.
	ReadPage(lower, upper []byte, maxBytes int) (page, next []byte, err error)
	Close() error
}

// RangeInstaller stages pages in any order. It ends with Commit or Close.
type RangeInstaller interface {
	WritePage(page []byte) error
	Commit(applied api.Position) error
	Close() error
}

// IsRowRange reports whether the range that starts at lower is equal on all replicas at one position.
func IsRowRange(lower []byte) bool { return len(lower) > 0 && lower[0] == 'r' }
