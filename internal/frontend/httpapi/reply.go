package httpapi

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/tervola/quorate/internal/api"
)

const (
	// writeTimeout closes a connection whose client accepts less than writeChunkBytes in that time.
	writeTimeout      = 30 * time.Second
	writeChunkBytes   = 256 << 10
	maxEncodingBytes  = 32 << 20
	largeMessageBytes = 16 << 10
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
	release, err := e.access.ReserveOutput(e.readBytes, e.abortConnection)
	if err != nil {
		return err
	}
	defer release()
	var body []byte
	e.handler.encodingBytes.Add(int64(e.readBytes))
	err = e.runCodec(e.readBytes, func() (err error) { body, err = encodeResult(result); return err })
	e.handler.encodingBytes.Add(-int64(e.readBytes))
	if e.onEncoded != nil {
		e.onEncoded()
	}
	if err == nil {
		writeBody(writer, http.StatusOK, body)
	}
	return err
}

// encodeResult ends with a newline. It escapes nothing for HTML, which would change the text of an embedded document.
func encodeResult(result any) ([]byte, error) {
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(result)
	return body.Bytes(), err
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

func writeBody(writer http.ResponseWriter, status int, body []byte) {
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(status)
	writeChunks(writer, body)
}

func writeChunks(writer http.ResponseWriter, body []byte) {
	controller := http.NewResponseController(writer)
	for chunk := range slices.Chunk(body, writeChunkBytes) {
		// Every server connection supports it, and the server clears it after the reply.
		_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := writer.Write(chunk); err != nil {
			return
		}
	}
}
