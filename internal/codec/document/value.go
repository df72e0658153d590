// Package document reads and edits rows that hold JSON. Every function is pure.
//
// Package jsontext decides what is valid JSON, and plain.go is its fast path. Everything else works on the validated text in
// place, so that untouched fields keep their order, spacing and spelling, and no number passes through a float.
// See journal/documents.md.
package document

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// MaxDepth is the limit on the nesting of arrays and objects.
const MaxDepth = 128

// Value is the immutable text of one valid JSON value, without surrounding white space. Parse returns one, and so does
// every function that selects a part of one. The functions of this package may panic on any other text.
type Value []byte

// Null is the value of a missing field.
var Null = Value("null")

// Kind is the type of a Value. The constants are in the order of an index.
type Kind uint8

// Kinds of values.
const (
	KindNull Kind = iota
	KindFalse
	KindTrue
	KindNumber
	KindString
	KindArray
	KindObject
)

func (k Kind) String() string {
	return [...]string{"null", "false", "true", "a number", "a string", "an array", "an object"}[k]
}

var errTooDeep = fmt.Errorf("arrays and objects are nested more than %d deep", MaxDepth)

// validator is a reusable decoder, which reads a bytes.Buffer without copying it.
type validator struct {
	input   bytes.Buffer
	decoder jsontext.Decoder
}

var validators = sync.Pool{New: func() any { return new(validator) }}

// maxSmallTextBytes is the largest text in which jsontext finds the repeated names. That saves a pass, but allocates 15 times
// the size of an object.
const maxSmallTextBytes = 16 << 10

// Parse returns text as a Value, which shares its memory. It rejects invalid UTF-8, an unpaired surrogate, a duplicate
// member name and nesting beyond MaxDepth. An error names a byte offset, and quotes at most one character of text.
func Parse(text []byte) (Value, error) {
	if value := findPlainValue(text); value != nil {
		return value, nil
	}
	return parseFully(text)
}

func parseFully(text []byte) (Value, error) {
	if exceedsMaxDepth(text) {
		return nil, errTooDeep
	}
	v := validators.Get().(*validator)
	v.input = *bytes.NewBuffer(text)
	isLarge := len(text) > maxSmallTextBytes
	if isLarge {
		v.decoder.Reset(&v.input, jsontext.AllowDuplicateNames(true))
	} else {
		v.decoder.Reset(&v.input)
	}
	value, err := v.decoder.ReadValue()
	end := int(v.decoder.InputOffset())
	v.input = bytes.Buffer{}
	v.decoder.Reset(&v.input)
	validators.Put(v)

	if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return nil, fmt.Errorf("at byte %d: %w", syntactic.ByteOffset, syntactic.Err)
	}
	switch {
	case errors.Is(err, io.EOF):
		return nil, errors.New("the text is empty")
	case err != nil:
		return nil, err
	case skipSpace(text, end) < len(text):
		return nil, fmt.Errorf("at byte %d: text follows the value", skipSpace(text, end))
	}
	if isLarge {
		members := newMemberTable(text, estimateMemberCount(text), nil)
		if _, repeatedOffset := members.addAllMembers(); repeatedOffset >= 0 {
			return nil, fmt.Errorf("at byte %d: %w", repeatedOffset, jsontext.ErrDuplicateName)
		}
	}
	return text[end-len(value) : end : end], nil
}

// exceedsMaxDepth accepts any text.
func exceedsMaxDepth(text []byte) bool {
	if bytes.Count(text, []byte("["))+bytes.Count(text, []byte("{")) <= MaxDepth {
		return false
	}
	for i, depth := 0, 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			i = skipString(text, i) - 1
		case '[', '{':
			if depth++; depth > MaxDepth {
				return true
			}
		case ']', '}':
			depth--
		}
	}
	return false
}

// GetKind returns the type of v.
func (v Value) GetKind() Kind {
	switch v[0] {
	case 'n':
		return KindNull
	case 'f':
		return KindFalse
	case 't':
		return KindTrue
	case '"':
		return KindString
	case '[':
		return KindArray
	case '{':
		return KindObject
	default:
		return KindNumber
	}
}

// DecodeString returns the bytes of a KindString. They share the memory of v unless it has an escape.
func (v Value) DecodeString() []byte {
	if bytes.IndexByte(v, '\\') < 0 {
		return v[1 : len(v)-1]
	}
	decoded, _ := jsontext.AppendUnquote(make([]byte, 0, len(v)), []byte(v)) // It fails only on invalid text.
	return decoded
}

// Elements yields the elements of a KindArray.
func (v Value) Elements() iter.Seq[Value] {
	return func(yield func(Value) bool) {
		for _, element := range v.Members() {
			if !yield(element) {
				return
			}
		}
	}
}

// Members yields the decoded names and the values of a KindObject. For a KindArray, the names are nil.
func (v Value) Members() iter.Seq2[[]byte, Value] {
	return func(yield func([]byte, Value) bool) {
		for offset := 1; ; {
			name, start := findChild(v, offset, v[0] == '{')
			if start < 0 {
				return
			}
			offset = skipValue(v, start)
			if name != nil {
				name = name.DecodeString()
			}
			if !yield(name, v[start:offset:offset]) {
				return
			}
		}
	}
}

// findChild returns the quoted name and the start of the next value of a container, or -1 at its end. offset follows the
// opening bracket or the previous value.
func findChild(text []byte, offset int, isObject bool) (name Value, start int) {
	offset = skipSpace(text, offset)
	switch text[offset] {
	case ']', '}':
		return nil, -1
	case ',':
		offset = skipSpace(text, offset+1)
	}
	if !isObject {
		return nil, offset
	}
	end := skipString(text, offset)
	return text[offset:end], skipSpace(text, skipSpace(text, end)+1)
}

func isSpace(character byte) bool {
	return character == ' ' || character == '\n' || character == '\t' || character == '\r'
}

func skipSpace(text []byte, offset int) int {
	for offset < len(text) && isSpace(text[offset]) {
		offset++
	}
	return offset
}

// skipString returns the offset after the string whose opening quote is at start, or a larger one if it has no end.
func skipString(text []byte, start int) int {
	if end := findQuote(text, start+1); end >= 0 && text[end-1] != '\\' {
		return end + 1
	}
	for end := start + 1; ; end++ {
		length := bytes.IndexByte(text[end:], '"')
		if length < 0 {
			return len(text) + 1
		}
		end += length
		// The opening quote ends the search for the backslashes before this one.
		escapeStart := end
		for text[escapeStart-1] == '\\' {
			escapeStart--
		}
		if (end-escapeStart)%2 == 0 {
			return end + 1
		}
	}
}

// skipValue returns the offset after the value that begins at start.
func skipValue(text []byte, start int) int {
	switch text[start] {
	case '"':
		return skipString(text, start)
	case '[', '{':
		return skipContainer(text, start)
	}
	i := start
	for i < len(text) && text[i] != ',' && text[i] != ']' && text[i] != '}' && !isSpace(text[i]) {
		i++
	}
	return i
}
