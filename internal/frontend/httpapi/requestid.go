package httpapi

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"

	"github.com/tervola/quorate/internal/api"
)

const (
	// maxKeptStringBytes admits the longest request ID even if JSON escapes every byte as \u00XX.
	maxKeptStringBytes = 6*api.MaxRequestIDBytes + len(`""`)
	// maxOutlineBytes exceeds the fields of any write if each string is that long.
	maxOutlineBytes = 32 << 10
)

// findRequestID returns the field id of the JSON object in body, in constant memory: json.Decoder buffers a whole value.
// It decodes an outline of the object, without nested values and long strings.
func findRequestID(body io.Reader) (id string, isKnown bool) {
	var outline []byte
	source, depth := bufio.NewReader(body), 0
	for next, err := source.ReadByte(); err == nil && len(outline) < maxOutlineBytes; next, err = source.ReadByte() {
		token := []byte{next}
		switch next {
		case '"':
			token = readShortString(source)
		case '}', ']':
			depth--
		case ' ', '\t', '\r', '\n':
			continue
		}
		if depth <= 1 {
			outline = append(outline, token...)
		}
		if next == '{' || next == '[' {
			depth++
		} else if next == '}' && depth == 0 {
			break
		}
	}
	var message struct {
		ID string `json:"id"`
	}
	err := json.Unmarshal(bytes.TrimPrefix(outline, []byte("\ufeff")), &message)
	return message.ID, err == nil
}

// readShortString follows an opening quote. It returns the string's JSON, or that of an empty one if that is too long.
func readShortString(source io.ByteReader) []byte {
	text := []byte{'"'}
	for isEscaped := false; ; {
		next, err := source.ReadByte()
		if err != nil {
			return nil
		}
		if len(text) <= maxKeptStringBytes {
			text = append(text, next)
		}
		if next == '"' && !isEscaped {
			break
		}
		isEscaped = next == '\\' && !isEscaped
	}
	if len(text) > maxKeptStringBytes {
		return []byte(`""`)
	}
	return text
}
