package forward

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/values"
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

// GetReadSize returns the size of a read's reply once its values are decompressed.
func GetReadSize(response *api.Response) int {
	size := values.GetSize(response.Value)
	for i := range response.Rows {
		size += rowOverheadBytes + len(response.Rows[i].Key) + values.GetSize(response.Rows[i].Value)
	}
	return size
}

// FindRequiredAllowance returns 0 if response fits the allowance of request, and otherwise an estimate
// of the allowance that it needs.
func FindRequiredAllowance(request *api.Request, response *api.Response) int {
	maxAllowance, size := GetMaxAllowance(request.Kind), GetReadSize(response)
	if request.ReplyAllowance == 0 || request.ReplyAllowance >= min(size, maxAllowance) {
		return 0
	}
	// The store may have ended the page early, at the allowance.
	if len(response.Next) > 0 {
		size = size * request.Limit / len(response.Rows)
	}
	return min(size+size/4, maxAllowance)
}
