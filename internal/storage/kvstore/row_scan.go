package kvstore

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tervola/quorate/internal/storage/diskio"
)

// rowPageKeyCount keys are read with one iterator, which keeps obsolete files from being deleted.
const rowPageKeyCount = 16 << 10

// scanRowPages runs scanPage as the steps of task, until it returns no key at which to continue.
func scanRowPages(
	ctx context.Context, remaining span, task diskio.Task, scanPage func(keys span) (next []byte, err error),
) (err error) {
	for err == nil && remaining.lower != nil {
		if ctx.Err() != nil {
			return ErrClosed
		}
		err = task.RunStep(func() (err error) {
			remaining.lower, err = scanPage(remaining)
			return err
		})
	}
	return err
}

// scanRowPage visits the first rowPageKeyCount of keys, and returns where to continue, or nil. It loads no row.
func (r pebbleReader) scanRowPage(keys span, visit func(key []byte, pointer rowPointer)) (next []byte, err error) {
	keyCount := 0
	options := &pebble.IterOptions{LowerBound: keys.lower, UpperBound: keys.upper}
	err = r.iterate(options, pebbleCursor{order: ascending, maxValueBytes: maxPointerBytes}, func(key, value []byte) error {
		visit(key, decodePointer(key, value))
		if keyCount++; keyCount < rowPageKeyCount {
			return nil
		}
		next = getSuccessor(key)
		return errStopScan
	})
	return next, err
}
