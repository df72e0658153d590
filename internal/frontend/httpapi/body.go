package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/strictjson"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// The routes whose bodies may exceed maxSmallBodyBytes, besides adminPattern.
const putPattern, patchPattern, transactionPattern = "POST /v1/put", "POST /v1/patch", "POST /v1/txn"

const (
	// The limits admit the largest request even if JSON escapes every byte as \u00XX.
	maxBodyBytes      = 7 * api.MaxTransactionBytes
	maxPutBodyBytes   = 7 * api.MaxValueBytes
	maxSmallBodyBytes = 64 << 10
	// maxTokenCount exceeds that of a transaction whose every operation has every field and one condition on a field.
	maxTokenCount = 60 * api.MaxOperations
	// A body of up to freeBodyBytes is neither charged to the input budget nor measured before it is decoded.
	freeBodyBytes = 4 << 10
	bodyTimeout   = time.Minute
	// The number of codec slots bounds the memory for member names of up to maxUnreservedNameBytes.
	maxUnreservedNameBytes = 32 << 10
)

// bodyLimits admits every valid request. Documents count toward its size, but the name of {"base64": "..."} does not.
var bodyLimits = strictjson.Limits{
	ArrayLength: api.MaxOperations, TokenCount: maxTokenCount, TokenBytes: maxSmallBodyBytes,
	NameBytes: api.MaxTransactionBytes + maxSmallBodyBytes, RawNames: []string{"value", "patch"},
}

// runWithBody reads the request body within the user's limit and the input budget, and runs the operation.
func (e *exchange) runWithBody(writer http.ResponseWriter, run operation) (any, error) {
	e.bodyHold = e.access.NewInputHold(e.abortConnection)
	defer e.dropBody()
	source := e.openBody(writer, e.access.GetOwner())
	if err := e.readBody(source); err != nil {
		err = e.explainEarlyRefusal(err, io.MultiReader(bufferedBody{e}, source))
		e.dropBody()
		// Most clients read the reply only after they have sent the whole body.
		_, _ = io.CopyN(io.Discard, source, 2*maxBodyBytes)
		return nil, err
	}
	_ = http.NewResponseController(writer).SetReadDeadline(time.Time{})
	// Until here the connection could be replaced, so slow bodies keep no other client out.
	if accepted := clientlistener.FindConn(e.request.Context()); accepted != nil {
		if err := e.handler.config.Service.IdentifyConnection(accepted, e.access.GetOwner().User); err != nil {
			writer.Header().Set("Connection", "close")
			return nil, e.explainEarlyRefusal(api.Errorf(api.CodeRefused, "%v", err), bufferedBody{e})
		}
	}
	if err := e.handler.config.Service.BeginRequest(); err != nil {
		writer.Header().Set("Connection", "close")
		return nil, e.explainEarlyRefusal(err, bufferedBody{e})
	}
	e.hasBegun = true
	e.body = bytes.TrimPrefix(e.body, []byte("\ufeff"))
	return run(e)
}

// endRequest flushes the reply before a stopping node may close the connection.
func (e *exchange) endRequest(writer http.ResponseWriter) {
	if e.hasBegun {
		_ = http.NewResponseController(writer).Flush() // It fails if the client has gone.
		e.handler.config.Service.EndRequest()
	}
}

// openBody returns the request body, paced for owner, and starts bodyTimeout.
func (e *exchange) openBody(writer http.ResponseWriter, owner fairshare.Owner) io.Reader {
	// Every server connection supports it.
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(bodyTimeout))
	return &pacedBody{e.request.Body, e.request.Context(), owner, &e.handler.bodyTurns, unpacedBytes}
}

// bufferedBody consumes exchange.body. It drops that at its end, so a wait for the remainder holds no input budget.
type bufferedBody struct{ exchange *exchange }

// Read implements io.Reader.
func (b bufferedBody) Read(buffer []byte) (int, error) {
	e := b.exchange
	count := copy(buffer, e.body)
	if e.body = e.body[count:]; len(e.body) > 0 {
		return count, nil
	}
	e.dropBody()
	return count, io.EOF
}

// getBodyLimit returns the size of the largest body that the user could use on this route.
func (e *exchange) getBodyLimit() int {
	switch pattern := e.request.Pattern; {
	case pattern == adminPattern:
		return e.access.GetMaxAdminBytes()
	case pattern == transactionPattern && e.access.GetHighestRight() >= auth.Write:
		return maxBodyBytes
	case pattern == transactionPattern && e.access.GetHighestRight() == auth.Read, // The keys of checks are as large.
		(pattern == putPattern || pattern == patchPattern) && e.access.GetHighestRight() >= auth.Write:
		return maxPutBodyBytes
	default:
		return maxSmallBodyBytes
	}
}

func (e *exchange) checkBodySize(size int64) error {
	if size <= freeBodyBytes {
		return nil
	}
	checkLimit := func() error {
		switch limit := e.getBodyLimit(); {
		case size <= int64(limit):
			return nil
		case (e.request.Pattern == putPattern || e.request.Pattern == patchPattern) && limit < maxPutBodyBytes:
			return api.Errorf(api.CodeNoPerm, "user %q lacks the write right on every table", e.access.GetOwner().User)
		default:
			return fmt.Errorf("request body is too large: the limit for this operation and user is %d bytes", limit)
		}
	}
	if e.access.GetHighestRight() >= auth.Write {
		return checkLimit()
	}
	return e.access.Authorize(e.request.Context(), checkLimit)
}

// readBody allocates only as the body arrives, so a declared length reserves nothing.
func (e *exchange) readBody(source io.Reader) error {
	declaredSize := e.request.ContentLength
	for {
		if err := e.checkBodySize(max(declaredSize, int64(len(e.body)))); err != nil {
			return err
		}
		if len(e.body) == cap(e.body) {
			size := min(max(4*len(e.body), freeBodyBytes), maxBodyBytes+1)
			if declaredSize >= int64(len(e.body)) {
				size = min(size, int(declaredSize)+1)
			}
			if size > freeBodyBytes && !e.bodyHold.Resize(e.access.GetOwner(), size) {
				return service.ErrInputOverload
			}
			e.body = append(make([]byte, 0, size), e.body...)
		}
		count, err := source.Read(e.body[len(e.body):cap(e.body)])
		e.body = e.body[:len(e.body)+count]
		if errors.Is(err, io.EOF) {
			return e.checkBodySize(int64(len(e.body)))
		}
		if err != nil {
			return api.Errorf(api.CodeRefused, "read request body: %v", err) // The request itself may be valid.
		}
	}
}

// decodeBody drops the body, because the gateway charges the decoded request to its own budget.
func (e *exchange) decodeBody(message any) error {
	defer e.dropBody()
	nameBytes, decode := 0, func() error { return strictjson.Decode(e.body, message) }
	err := e.runCodec(len(e.body), func() (err error) {
		if len(e.body) > freeBodyBytes {
			nameBytes, err = strictjson.CheckSize(e.body, bodyLimits)
		}
		if err != nil || nameBytes > maxUnreservedNameBytes {
			return err
		}
		return decode()
	})
	if err == nil && nameBytes > maxUnreservedNameBytes {
		var reservation *fairshare.Reservation
		if reservation, err = e.access.ReserveMemory(e.request.Context(), strictjson.NameFactor*nameBytes); err == nil {
			err = e.runCodec(len(e.body), decode)
			reservation.Release()
		}
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, e.request.Context().Err()):
		return e.explainEarlyRefusal(api.Errorf(api.CodeRefused, "wait to decode the request body: %v", err), http.NoBody)
	default:
		return fmt.Errorf("invalid JSON request body: %w", err)
	}
}

func (e *exchange) dropBody() {
	e.bodyHold.Release()
	e.body = nil
}

func (e *exchange) abortConnection() {
	if accepted := clientlistener.FindConn(e.request.Context()); accepted != nil {
		accepted.Abort()
	}
}
