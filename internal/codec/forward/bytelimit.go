package forward

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// rowOverheadBytes approximates the memory of a row beyond its key and value.
const rowOverheadBytes = 64

// GetMaxByteLimit returns the api.Request.ReplyByteLimit with which a read of that kind is never deferred.
func GetMaxByteLimit(kind api.RequestKind) int {
	if kind == api.KindGet {
		return api.MaxValueBytes
	}
	return api.MaxRangeBytes
}

// GetRowLimit returns the number of rows that a range reads: its limit, or enough to exceed its byte limit.
func GetRowLimit(request *api.Request) int {
	if request.ReplyByteLimit == 0 {
		return request.Limit
	}
	return min(request.Limit, request.ReplyByteLimit/rowOverheadBytes+1)
}

// A range may pass one stored key for each byte of its byte limit, or minStepCount. One over more tombstones is
// deferred to a byte limit of at least minSlowByteLimit, so that a gateway's large window lets only a few run at a
// time.
const minStepCount, minSlowByteLimit = 16 << 10, 1 << 20

// GetMaxStepCount returns storage.RangeQuery.MaxStepCount for a range.
func GetMaxStepCount(request *api.Request) int {
	if request.ReplyByteLimit == 0 || request.ReplyByteLimit >= GetMaxByteLimit(request.Kind) {
		return 0
	}
	return max(request.ReplyByteLimit, minStepCount)
}

// FindStepByteLimit returns the RequiredByteLimit of a range that has ended with storage.ErrStepLimit.
func FindStepByteLimit(request *api.Request) int {
	return min(max(2*request.ReplyByteLimit, minSlowByteLimit), GetMaxByteLimit(request.Kind))
}

// A range with a small byte limit loads no row above minRowByteLimit, because it has reserved no memory for one.
const minRowByteLimit = 128 << 10

// GetMaxRowBytes returns storage.RangeQuery.MaxRowBytes for a range.
func GetMaxRowBytes(request *api.Request) int {
	if request.ReplyByteLimit == 0 || request.ReplyByteLimit >= api.MaxValueBytes {
		return 0
	}
	return max(request.ReplyByteLimit, minRowByteLimit)
}

// FindRowByteLimit returns the RequiredByteLimit of a range that has ended with storage.ErrRowLimit. It fits any page.
func FindRowByteLimit(request *api.Request) int {
	return min(max(request.Limit, 1)*api.MaxValueBytes*5/4, api.MaxRangeBytes)
}

// GetReadSize returns the size of a read's reply once its values are decompressed.
func GetReadSize(response *api.Response) int {
	size := storedvalue.GetSize(response.Value)
	for i := range response.Rows {
		size += rowOverheadBytes + len(response.Rows[i].Key) + storedvalue.GetSize(response.Rows[i].Value)
	}
	return size
}

// NewReadOptions returns options that keep a GET from loading a value for which it would be deferred.
func NewReadOptions(request *api.Request) storedvalue.ReadOptions {
	return storedvalue.ReadOptions{MaxValueBytes: request.ReplyByteLimit}
}

// FindValueByteLimit returns the byte limit that a GET needs if NewReadOptions omitted its value, and otherwise 0.
func FindValueByteLimit(value *storedvalue.Value) int {
	return min(value.OmittedBytes*5/4, api.MaxValueBytes)
}

// FindRequiredByteLimit returns 0 if response fits the byte limit of request and is no short page, and
// otherwise an estimate of the byte limit that request needs.
func FindRequiredByteLimit(request *api.Request, response *api.Response) int {
	byteLimit, maxByteLimit := request.ReplyByteLimit, GetMaxByteLimit(request.Kind)
	if byteLimit == 0 || byteLimit >= maxByteLimit {
		return 0
	}
	size, isShort := GetReadSize(response), len(response.Next) > 0 && len(response.Rows) < request.Limit
	switch {
	case isShort:
		return min(max(size*request.Limit/max(len(response.Rows), 1), 4*byteLimit)*5/4, maxByteLimit)
	case size > byteLimit:
		return min(size*5/4, maxByteLimit)
	default:
		return 0
	}
}
