package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tervola/quorate/internal/api"
)

const (
	// maxBodyBytes admits the largest transaction even if JSON escapes every byte as \u00XX.
	maxBodyBytes = 7 * api.MaxTransactionBytes
	// bodyBudgetBytes bounds the bodies in progress, beyond the first bodyChunkBytes of each.
	bodyBudgetBytes = 256 << 20
	bodyChunkBytes  = 64 << 10
	bodyTimeout     = time.Minute
)

// runWithBody reads the request body within the budget, and runs the operation while holding its share.
func (h *handler) runWithBody(writer http.ResponseWriter, current *exchange, run operation) (any, error) {
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(bodyTimeout)) // Every server connection supports it.
	var body bytes.Buffer
	var reservedBytes int64
	defer func() { h.bodyBudget.Release(reservedBytes) }()
	for {
		_, err := io.CopyN(&body, current.request.Body, bodyChunkBytes)
		switch {
		case max(int64(body.Len()), current.request.ContentLength) > maxBodyBytes:
			return nil, fmt.Errorf("request body is too large: the limit is %d bytes", maxBodyBytes)
		case errors.Is(err, io.EOF):
			_ = controller.SetReadDeadline(time.Time{})
			current.body = bytes.TrimPrefix(body.Bytes(), []byte("\ufeff"))
			return run(current)
		case err != nil:
			return nil, fmt.Errorf("read request body: %w", err)
		case !h.bodyBudget.TryAcquire(bodyChunkBytes):
			return nil, api.Errorf(api.CodeRefused, "overload: this node is receiving more than %d bytes of request bodies", bodyBudgetBytes)
		}
		reservedBytes += bodyChunkBytes
	}
}
