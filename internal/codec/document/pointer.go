package document

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// Limits of pointers and projections.
const (
	MaxPointerBytes = 1024
	// MaxFields limits the pointers of one projection.
	MaxFields = 64
	// MaxProjectionBytes limits a projection, which overlapping pointers can make larger than its document.
	MaxProjectionBytes = 4 << 20
)

// Pointer holds the decoded reference tokens of a JSON Pointer (RFC 6901). Without any, it selects the whole document.
type Pointer []string

// ParsePointer decodes text, such as /containers/0/number.
func ParsePointer(text string) (Pointer, error) {
	if err := checkPointer(text); err != nil {
		return nil, err
	}
	return splitPointer(text), nil
}

// splitPointer requires a text that checkPointer has accepted.
func splitPointer(text string) Pointer {
	pointer := make(Pointer, 0, strings.Count(text, "/"))
	for token := range jsontext.Pointer(text).Tokens() {
		pointer = append(pointer, token)
	}
	return pointer
}

func checkPointer(text string) error {
	switch {
	case len(text) > MaxPointerBytes:
		return fmt.Errorf("pointer is too large: %d bytes exceeds the limit of %d", len(text), MaxPointerBytes)
	case text != "" && text[0] != '/':
		return fmt.Errorf("pointer %.64q does not start with '/'; expected a JSON Pointer such as /status", text)
	case !utf8.ValidString(text):
		return fmt.Errorf("pointer %.64q is not UTF-8", text)
	case !jsontext.Pointer(text).IsValid():
		return fmt.Errorf("pointer %.64q has a '~' that starts neither ~0 (for '~') nor ~1 (for '/')", text)
	}
	return nil
}

// String returns the text that ParsePointer decodes to p.
func (p Pointer) String() string {
	var text jsontext.Pointer
	for _, token := range p {
		text = text.AppendToken(token)
	}
	return string(text)
}

// parseIndex returns the array index that token spells, or -1.
func parseIndex(token string) int {
	index, err := strconv.ParseUint(token, 10, 31)
	if err != nil || (token[0] == '0' && len(token) > 1) {
		return -1
	}
	return int(index)
}

// Lookup returns the part of v that pointer selects, or Null and false. It reads v once, up to the end of that part.
func (v Value) Lookup(pointer Pointer) (part Value, isFound bool) {
	if len(pointer) == 0 {
		return v, true
	}
	start := 0
	for _, token := range pointer {
		if start = findToken(v, start, token); start < 0 {
			return Null, false
		}
	}
	end := skipValue(v, start)
	return v[start:end:end], true
}

// findToken returns the start of the child that token selects in the value that begins at start, or -1.
func findToken(text []byte, start int, token string) int {
	isObject, index := text[start] == '{', -1
	if text[start] == '[' {
		index = parseIndex(token)
	}
	if !isObject && index < 0 {
		return -1
	}
	for offset := start + 1; ; index-- {
		name, child := findChild(text, offset, isObject)
		if child < 0 || index == 0 || (isObject && string(name.DecodeString()) == token) {
			return child
		}
		offset = skipValue(text, child)
	}
}

// Projection selects fields of documents. It is immutable.
type Projection struct {
	pointers []Pointer
	// names holds the text of each pointer as a JSON string.
	names [][]byte
}

// CheckProjection returns the error of ParseProjection. It splits no pointer into its tokens, which takes far longer.
func CheckProjection[Text ~string | ~[]byte](pointers []Text) error {
	if len(pointers) == 0 || len(pointers) > MaxFields {
		return fmt.Errorf("FIELDS has %d pointers; the limit is 1 to %d", len(pointers), MaxFields)
	}
	for _, text := range pointers {
		if err := checkPointer(string(text)); err != nil {
			return fmt.Errorf("FIELDS: %w", err)
		}
	}
	return nil
}

// ParseProjection returns the projection of 1 to MaxFields pointers. It ignores a repeated one.
func ParseProjection[Text ~string | ~[]byte](pointers []Text) (*Projection, error) {
	if err := CheckProjection(pointers); err != nil {
		return nil, err
	}
	projection := new(Projection)
	isListed := make(map[string]bool, len(pointers))
	for _, text := range pointers {
		if !isListed[string(text)] {
			isListed[string(text)] = true
			projection.pointers = append(projection.pointers, splitPointer(string(text)))
			projection.names = append(projection.names, appendQuoted(nil, string(text)))
		}
	}
	return projection, nil
}

// Append appends an object with the fields of document, keyed by pointer. A missing field is null.
func (p *Projection) Append(output []byte, document Value) ([]byte, error) {
	start, separator := len(output), byte('{')
	for i, pointer := range p.pointers {
		field, _ := document.Lookup(pointer)
		output = append(append(append(append(output, separator), p.names[i]...), ':'), field...)
		separator = ','
		if len(output)-start >= MaxProjectionBytes {
			return nil, fmt.Errorf("the selected fields overlap, and exceed the limit of %d bytes", MaxProjectionBytes)
		}
	}
	return append(output, '}'), nil
}

// appendQuoted appends text, which is valid UTF-8, as a JSON string.
func appendQuoted(output []byte, text string) []byte {
	output, _ = jsontext.AppendQuote(output, text) // It fails only on invalid UTF-8.
	return output
}
