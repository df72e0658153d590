package strictjson

import (
	"bytes"
	"encoding/json"

	"github.com/go-json-experiment/json/jsontext"
)

// Raw is the text of any JSON value, null included. It is nil if its field was omitted.
type Raw []byte

// MarshalJSON implements json.Marshaler.
func (r Raw) MarshalJSON() ([]byte, error) { return json.RawMessage(r).MarshalJSON() }

// UnmarshalJSON implements json.Unmarshaler.
func (r *Raw) UnmarshalJSON(data []byte) error {
	*r = bytes.Clone(data)
	return nil
}

// Value is the value of a row. It is Bytes, except that any other object and any array stands for its own text.
type Value []byte

// UnmarshalJSON implements json.Unmarshaler.
func (v *Value) UnmarshalJSON(data []byte) error {
	if !IsDocument(data) {
		return (*Bytes)(v).UnmarshalJSON(data)
	}
	*v = bytes.Clone(data)
	return nil
}

// IsDocument reports whether data, which is valid JSON, is an array, or an object without the form of Bytes. The
// names in a document are data, so unlike a request's they match in one letter case only.
func IsDocument(data []byte) bool {
	if kind := jsontext.Value(data).Kind(); kind != '{' {
		return kind == '['
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true))
	_, _ = decoder.ReadToken()
	name, err := decoder.ReadToken()
	if err != nil || name.Kind() != '"' || name.String() != "base64" {
		return true
	}
	return decoder.SkipValue() != nil || decoder.PeekKind() != '}'
}
