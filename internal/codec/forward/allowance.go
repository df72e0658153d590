package forward

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// rowOverheadBytes approximates the memory of a row beyond its key and value.
const rowOverheadBytes = 64

// GetMaxAllowance returns the api.Request.ReplyAllowance with which a read of that kind is never deferred.
func GetMaxAllowance(kind api.RequestKind) int {
	if kind == api.KindGet {
		return api.MaxValueBytes
	}
	return api.MaxRangeBytes
}

// GetRowLimit returns the number of rows that a range reads: its limit, or enough to exceed its allowance.
func GetRowLimit(request *api.Request) int {
	if request.ReplyAllowance == 0 {
		return request.Limit
	}
	return min(request.Limit, request.ReplyAllowance/rowOverheadBytes+1)
}

// A range may pass one stored key for each byte of its allowance, or minStepCount. One over more tombstones is deferred
// to an allowance of at least minSlowAllowance, so that a gateway's large window lets only a few run at a time.
const minStepCount, minSlowAllowance = 16 << 10, 1 << 20

// GetMaxStepCount returns storage.RangeQuery.MaxStepCount for a range.
func GetMaxStepCount(request *api.Request) int {
	if request.ReplyAllowance == 0 || request.ReplyAllowance >= GetMaxAllowance(request.Kind) {
		return 0
	}
	return max(request.ReplyAllowance, minStepCount)
}

// FindStepAllowance returns the RequiredAllowance of a range that has ended with storage.ErrStepLimit.
func FindStepAllowance(request *api.Request) int {
	return min(max(2*request.ReplyAllowance, minSlowAllowance), GetMaxAllowance(request.Kind))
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
	return storedvalue.ReadOptions{MaxValueBytes: request.ReplyAllowance}
}

// FindValueAllowance returns the allowance that a GET needs if NewReadOptions omitted its value, and otherwise 0.
func FindValueAllowance(value *storedvalue.Value) int {
	return min(value.OmittedBytes*5/4, api.MaxValueBytes)
}

// FindRequiredAllowance returns 0 if response fits the allowance of request and is no short page, and
// otherwise an estimate of the allowance that request needs.
func FindRequiredAllowance(request *api.Request, response *api.Response) int {
	allowance, maxAllowance := request.ReplyAllowance, GetMaxAllowance(request.Kind)
	if allowance == 0 || allowance >= maxAllowance {
		return 0
	}
	size, isShort := GetReadSize(response), len(response.Next) > 0 && len(response.Rows) < request.Limit
	switch {
	case isShort:
		return min(max(size*request.Limit/max(len(response.Rows), 1), 4*allowance)*5/4, maxAllowance)
	case size > allowance:
		return min(size*5/4, maxAllowance)
	default:
		return 0
	}
}
