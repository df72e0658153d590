// Package strictjson decodes users' JSON without ignoring or altering any part of it.
package strictjson

import (
	"bytes"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strings"
	"unicode/utf8"
)

// Decode decodes exactly one value. An unknown field is an error: it could be a misspelled condition.
func Decode(data []byte, target any) error {
	if !utf8.Valid(data) {
		return errors.New(`invalid UTF-8: send binary data as {"base64": "..."}`)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && mismatch.Field != "" {
			return fmt.Errorf("field %q: got JSON %.64s, expected %s", mismatch.Field, mismatch.Value, describeType(mismatch.Type))
		}
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("unexpected data after the first value")
	}
	return nil
}

// describeType names the JSON values that decode into target.
func describeType(target reflect.Type) string {
	switch value := reflect.Zero(target); {
	case reflect.PointerTo(target).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()), target.Kind() == reflect.String:
		return "a string"
	case value.CanUint():
		return fmt.Sprintf("an unsigned %d-bit integer without quotes, fraction or exponent", target.Bits())
	case value.CanInt():
		return fmt.Sprintf("a %d-bit integer without quotes, fraction or exponent", target.Bits())
	case target.Kind() == reflect.Bool:
		return "true or false"
	case target.Kind() == reflect.Slice:
		return "an array"
	default:
		return "an object"
	}
}

// Bytes is a key or value. In JSON it is a string if it is valid UTF-8, or else {"base64": "..."}.
type Bytes []byte

type base64Object struct {
	Base64 []byte `json:"base64"`
}

// MarshalJSON implements json.Marshaler.
func (b Bytes) MarshalJSON() ([]byte, error) { return json.Marshal(ConvertBytes(b)) }

// ConvertBytes returns a value that encodes as Bytes does. For large data it is faster, because
// encoding/json parses the output of a json.Marshaler again.
func ConvertBytes(data []byte) any {
	if utf8.Valid(data) {
		return string(data)
	}
	return base64Object{data}
}

// UnmarshalJSON implements json.Unmarshaler.
func (b *Bytes) UnmarshalJSON(data []byte) error {
	if string(data) == "null" {
		return nil
	}
	// The decoder has validated data, so a string without escapes is its own value.
	if bytes.HasPrefix(data, []byte(`"`)) && bytes.IndexByte(data, '\\') < 0 {
		*b = bytes.Clone(data[1 : len(data)-1])
		return nil
	}
	var text string
	if json.Unmarshal(data, &text) == nil {
		*b = Bytes(text)
		return checkSurrogates(data, text)
	}
	var object base64Object
	if err := Decode(data, &object); err != nil || object.Base64 == nil {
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
