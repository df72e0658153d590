package kvstore

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tervola/quorate/internal/storage"
)

// A deleted key costs a scan a step until a compaction removes it, and Pebble takes any number of those within one
// call. It has no limit on steps. But it shows each to SkipPoint, and compares each with the caller's limit key. So the
// callback moves that key behind the iterator. If Pebble were to copy the key, the scan would merely run to its end.

// limitSteps makes options count the steps of a scan of keys, and returns the limit key for its iterator.
func limitSteps(options *pebble.IterOptions, keys span, order direction) (limitKey []byte) {
	limitKey, passedByte := bytes.Clone(keys.upper), byte(0)
	if order == descending {
		limitKey = bytes.Clone(keys.lower)
		passedByte = 0xff
	}
	stepCount := 0
	options.SkipPoint = func([]byte) bool {
		stepCount++
		if stepCount > keys.maxStepCount {
			limitKey[0] = passedByte
		}
		return false
	}
	return limitKey
}

// pebbleCursor moves an iterator in one direction. limitKey may be nil.
type pebbleCursor struct {
	iterator *pebble.Iterator
	order    direction
	limitKey []byte
	// maxValueBytes, if positive, makes every longer value nil, so that none is loaded from a blob file.
	maxValueBytes int
	state         pebble.IterValidityState
}

func (c *pebbleCursor) seekStart(options *pebble.IterOptions) {
	if c.order == descending {
		c.state = c.iterator.SeekLTWithLimit(options.UpperBound, c.limitKey)
	} else {
		c.state = c.iterator.SeekGEWithLimit(options.LowerBound, c.limitKey)
	}
}

func (c *pebbleCursor) advance() {
	if c.order == descending {
		c.state = c.iterator.PrevWithLimit(c.limitKey)
	} else {
		c.state = c.iterator.NextWithLimit(c.limitKey)
	}
}

func (c *pebbleCursor) checkLimit() error {
	if c.state == pebble.IterAtLimit {
		return storage.ErrStepLimit
	}
	return nil
}
