package kvstore

import "errors"

// errStopScan is returned by a scan's visitor to end the scan without an error.
var errStopScan = errors.New("scan stopped")

func ignoreStop(err error) error {
	if errors.Is(err, errStopScan) {
		return nil
	}
	return err
}

// direction is the key order of a scan.
type direction bool

const (
	ascending  direction = false
	descending direction = true
)

// pointReader reads single keys. The slices passed to a visitor are valid only during the call.
type pointReader interface {
	// get calls visit if key exists.
	get(key []byte, visit func(value []byte) error) error
}

// reader reads ordered keys.
type reader interface {
	pointReader
	scanner
}

type scanner interface {
	// scan visits one consistent state of keys until visit returns an error.
	scan(keys span, order direction, visit func(key, value []byte) error) error
}

// snapshotReader reads one state of a database. It is closed before the database.
type snapshotReader interface {
	reader
	close() error
}

// batch collects changes that become visible, and survive a crash, together. It copies keys and
// values, and may retain spans.
type batch interface {
	// pointReader reads the database with the batch's changes.
	pointReader
	// set stores the concatenation of header and data.
	set(key, header, data []byte)
	delete(key []byte)
	deleteSpan(keys span)
	// discardSpan deletes keys that are never written again. Reads may still find them for a time.
	discardSpan(keys span)
}

// database is an ordered key-value backend. It has one writer and any number of concurrent readers.
type database interface {
	reader
	// update commits a batch if build succeeds. A crash preserves a prefix of the committed batches.
	update(build func(changes batch) error) error
	newSnapshot() snapshotReader
	// flush makes every committed batch durable.
	flush() error
	// getFlushed is get on the state that survives a crash.
	getFlushed(key []byte, visit func(value []byte) error) error
	// writeCheckpoint creates a directory that holds the flushed state and can be opened as a database.
	writeCheckpoint(directory string) error
	getMetrics() Metrics
	// estimateBytes returns the disk space of the flushed part of keys, or 0 if it is unknown.
	estimateBytes(keys span) uint64
	// close discards batches that are not flushed.
	close() error
}

// openMode selects how a database directory is opened.
type openMode uint8

const (
	modePrimary  openMode = iota // The applied state; created if absent.
	modeSpill                    // Temporary data with a small memory budget; created if absent.
	modeReadOnly                 // A checkpoint.
)

// opener opens the database in a directory of the store's file system.
type opener func(directory string, mode openMode) (database, error)
