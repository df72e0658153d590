package httpapi

import (
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"time"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/tervola/quorate/internal/api"
)

const (
	// writeTimeout closes a connection whose client accepts less than writeChunkBytes in that time.
	writeTimeout      = 30 * time.Second
	writeChunkBytes   = 256 << 10
	maxEncodingBytes  = 32 << 20
	largeMessageBytes = 16 << 10
	// The encoding of a control character takes escapeFactor bytes. The encoder's buffer grows to the longest string in steps,
	// which allocates up to bufferFactor times that. The conversion of a reply's values copies each twice.
	escapeFactor, bufferFactor, conversionFactor = 6, 7, 2
)

var statusByCode = [...]int{
	api.CodeErr:      http.StatusBadRequest,
	api.CodeNoAuth:   http.StatusUnauthorized,
	api.CodeNoPerm:   http.StatusForbidden,
	api.CodeConflict: http.StatusConflict,
	api.CodeRefused:  http.StatusServiceUnavailable,
	api.CodeAborted:  http.StatusServiceUnavailable,
	api.CodeUnknown:  http.StatusGatewayTimeout,
	api.CodeLost:     http.StatusGone,
}

// runCodec runs work, which decodes or encodes about size bytes. Hundreds of runnable goroutines would delay
// the node's heartbeats beyond the lease, so large work waits for a slot.
func (e *exchange) runCodec(size int, work func() error) error {
	if size > largeMessageBytes {
		release, err := e.handler.codecSlots.Acquire(e.request.Context(), e.access.GetOwner())
		if err != nil {
			return err
		}
		defer release()
	}
	return work()
}

// IsCongested implements gateway.Output.
func (h *handler) IsCongested() bool { return h.encodingBytes.Load() > maxEncodingBytes }

// writeResult writes nothing if it returns an error.
func (e *exchange) writeResult(writer http.ResponseWriter, result any) error {
	if err := e.access.Reply.Resize(e.readBytes); err != nil {
		return err
	}
	e.handler.encodingBytes.Add(int64(e.readBytes))
	body, err := e.encodeWithinBudget(result)
	e.handler.encodingBytes.Add(-int64(e.readBytes))
	if e.onEncoded != nil {
		e.onEncoded()
	}
	if err == nil {
		writeBody(writer, http.StatusOK, body...)
	}
	return err
}

// encodeWithinBudget charges a read's reply to the output budget at its encoded size, which is known only afterwards.
func (e *exchange) encodeWithinBudget(result any) (body bodyParts, err error) {
	if e.readBytes > largeMessageBytes {
		byteCount := (escapeFactor+conversionFactor)*e.readBytes + bufferFactor*escapeFactor*min(e.readBytes, api.MaxValueBytes)
		reservation, err := e.access.ReserveMemory(e.request.Context(), byteCount)
		if err != nil {
			return nil, err
		}
		defer reservation.Release()
	}
	err = e.runCodec(e.readBytes, func() (err error) { body, err = encodeResult(result); return err })
	if err != nil || e.readBytes == 0 {
		return body, err
	}
	if err := e.access.Reply.Resize(body.getSize()); err != nil {
		return nil, err
	}
	return body, nil
}

// encodeResult ends with a newline. It escapes nothing for HTML, which would change the text of an embedded document.
// encoding/json would allocate the whole text six times, and keep its largest buffers in a pool.
func encodeResult(result any) (body bodyParts, err error) {
	err = jsonv2.MarshalWrite(&body, result, encodingOptions)
	_, _ = body.Write([]byte("\n"))
	return body, err
}

var encodingOptions = jsonv2.JoinOptions(jsonv1.DefaultOptionsV1(), jsontext.EscapeForHTML(false), jsontext.EscapeForJS(false))

// bodyParts is a buffer that grows without copying what it has. Its parts double in size, up to writeChunkBytes.
type bodyParts [][]byte

// Write implements io.Writer.
func (b *bodyParts) Write(data []byte) (int, error) {
	if last := len(*b) - 1; last >= 0 {
		part := (*b)[last]
		fittingBytes := min(len(data), cap(part)-len(part))
		if (*b)[last] = append(part, data[:fittingBytes]...); fittingBytes < len(data) {
			*b = append(*b, append(make([]byte, 0, min(2*cap(part), writeChunkBytes)), data[fittingBytes:]...))
		}
	} else {
		*b = bodyParts{append(make([]byte, 0, len(data)+len("\n")), data...)}
	}
	return len(data), nil
}

func (b bodyParts) getSize() (size int) {
	for _, part := range b {
		size += len(part)
	}
	return size
}

// addChallenge asks for a user. A browser holds back a reply with the Basic challenge while it prompts for a password,
// so a page's script can ask for a challenge that no browser knows.
func addChallenge(writer http.ResponseWriter, request *http.Request) {
	challenge := `Basic realm="quorate", charset="UTF-8"`
	if request.Header.Get("Quorate-No-Prompt") != "" {
		challenge = "x" + challenge
	}
	writer.Header().Set("WWW-Authenticate", challenge)
}

func writeError(writer http.ResponseWriter, err *api.Error, requestID string) {
	reply := errorReply{Code: err.Code.String(), Message: err.Message, ID: requestID, Reason: string(err.Reason)}
	if err.Conflict.Operation != 0 {
		reply.Operation = err.Conflict.Operation
		reply.Reason = err.Conflict.Reason.String()
	}
	body, _ := json.Marshal(reply) // Strings and integers always encode.
	writeBody(writer, statusByCode[err.Code], append(body, '\n'))
}

func writeBody(writer http.ResponseWriter, status int, body ...[]byte) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(bodyParts(body).getSize()))
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(status)
	writeChunks(writer, body...)
}

func writeChunks(writer http.ResponseWriter, body ...[]byte) {
	// allowedBytes may be written before the deadline.
	controller, allowedBytes := http.NewResponseController(writer), 0
	for _, part := range body {
		for chunk := range slices.Chunk(part, writeChunkBytes) {
			if allowedBytes -= len(chunk); allowedBytes < 0 {
				// Every server connection supports it, and the server clears it after the reply.
				_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout))
				allowedBytes = writeChunkBytes - len(chunk)
			}
			if _, err := writer.Write(chunk); err != nil {
				return
			}
		}
	}
}
