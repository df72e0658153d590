package kvstore

import (
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/storage"
)

// minLoadSegmentLength is the number of log indexes whose IDs one core loads in about 0.3 s, during which the node is down.
// Shorter segments would leave more filters for each lookup to search. See journal/request-index.md.
const minLoadSegmentLength = 1_000_000

// loadRequestIndex builds one filter from each segment of the stored blocks, all at the same time. A segment covers at
// least minSegmentLength log indexes, so a simulated store has one, and starts no goroutine.
func loadRequestIndex(source reader, policy *retentionPolicy, minSegmentLength uint64) (*requestIndex, error) {
	segments, err := splitRequestBlocks(source, minSegmentLength)
	if err != nil {
		return nil, err
	}
	result := newRequestIndex(policy)
	var parts []*requestIndex
	var loaders errgroup.Group
	for _, segment := range segments[1:] {
		part := newRequestIndex(policy)
		part.seed = result.seed
		parts = append(parts, part)
		loaders.Go(func() error { return part.loadSegment(source, segment) })
	}
	err = errors.Join(result.loadSegment(source, segments[0]), loaders.Wait())
	for _, part := range parts {
		result.filters.Store(new(slices.Concat(*result.filters.Load(), *part.filters.Load())))
		result.periods.chargedBytes += part.periods.chargedBytes
		for period := range part.periods.recent.Iter() {
			result.periods.recent.PushBack(period)
		}
	}
	return result, err
}

// splitRequestBlocks returns at least one span. The first has the first block.
func splitRequestBlocks(source reader, minSegmentLength uint64) (segments []span, err error) {
	remaining := newPrefixSpan(prefixRequests)
	var endIndexes [2]uint64
	for i, order := range []direction{ascending, descending} {
		err := source.scan(remaining, order, func(key, _ []byte) error {
			endIndexes[i] = decodeIndex(key)
			return errStopScan
		})
		if err != nil {
			return nil, err
		}
	}
	length := max(minSegmentLength, (endIndexes[1]-endIndexes[0])/largeFilterCount+1)
	for index := endIndexes[0] + length; index <= endIndexes[1]; index += length {
		boundary := encodeIndexKey(prefixRequests, index)
		segments = append(segments, span{lower: remaining.lower, upper: boundary})
		remaining.lower = boundary
	}
	return append(segments, remaining), nil
}

func countRequests(source reader, blocks span) (requestCount int, err error) {
	err = source.scan(blocks, ascending, func(_, block []byte) error {
		header := wire.NewReader(block)
		header.Int() // The retention clock.
		requestCount += header.Count(len(api.RequestID{}))
		return nil
	})
	return requestCount, err
}

// loadSegment fills an empty index with one filter.
func (r *requestIndex) loadSegment(source reader, blocks span) error {
	// A lightly loaded node has one record a block. The cache misses of their inserts overlap only in a batch.
	const minBatchLength = 256
	requestCount, err := countRequests(source, blocks)
	if err != nil || requestCount == 0 {
		return err
	}
	r.filters.Store(&[]*requestFilter{newRequestFilter(requestCount)})
	var requests []indexedRequest
	appendRequest := func(id api.RequestID, record storage.RequestRecord) {
		requests = append(requests, indexedRequest{id, record.Index})
	}
	err = source.scan(blocks, ascending, func(_, block []byte) error {
		start := len(requests)
		clockMillis, err := decodeRequestBlock(block, appendRequest)
		if len(requests) > start {
			r.countBlock(requests[start:], len(block), clockMillis)
		}
		if len(requests) >= minBatchLength {
			r.insertRequests(requests)
			requests = requests[:0]
		}
		return err
	})
	r.insertRequests(requests)
	return err
}
