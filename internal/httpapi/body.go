package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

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

// decodeJSON decodes exactly one value. An unknown field is an error: it could be a misspelled condition.
func decodeJSON(data []byte, target any) error {
	if !utf8.Valid(data) {
		return errors.New(`invalid UTF-8: send binary data as {"base64": "..."}`)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("unexpected data after the first value")
	}
	return nil
}

// byteString is a key or value. In JSON it is a string if it is valid UTF-8, or else {"base64": "..."}.
type byteString []byte

type base64Object struct {
	Base64 []byte `json:"base64"`
}

func (b byteString) MarshalJSON() ([]byte, error) {
	if utf8.Valid(b) {
		return json.Marshal(string(b))
	}
	return json.Marshal(base64Object{b})
}

func (b *byteString) UnmarshalJSON(data []byte) error {
	if string(data) == "null" {
		return nil
	}
	var text string
	if json.Unmarshal(data, &text) == nil {
		*b = byteString(text)
		return checkSurrogates(data, text)
	}
	var object base64Object
	if err := decodeJSON(data, &object); err != nil || object.Base64 == nil {
		return fmt.Errorf(`expected a string or {"base64": "..."}, got %.64s`, data)
	}
	*b = object.Base64
	return nil
}

// checkSurrogates detects unpaired surrogates, which encoding/json silently decodes as U+FFFD.
func checkSurrogates(encoded []byte, decoded string) error {
	count := strings.Count(decoded, "\ufffd")
	if count > 0 && count > bytes.Count(encoded, []byte("\ufffd"))+bytes.Count(bytes.ToLower(encoded), []byte(`\ufffd`)) {
		return errors.New("string has an unpaired UTF-16 surrogate")
	}
	return nil
}
