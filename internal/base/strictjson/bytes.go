package strictjson

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// Bytes is a key or value. In JSON it is a string if it is valid UTF-8, or else {"base64": "..."}.
type Bytes []byte

type base64Object struct {
	Base64 *string `json:"base64"`
}

// MarshalJSON implements json.Marshaler.
func (b Bytes) MarshalJSON() ([]byte, error) { return json.Marshal(ConvertBytes(b)) }

// ConvertBytes returns a value that encodes as Bytes does. For large data it is faster, because
// encoding/json parses the output of a json.Marshaler again.
func ConvertBytes(data []byte) any {
	if utf8.Valid(data) {
		return string(data)
	}
	return base64Object{new(base64.StdEncoding.EncodeToString(data))}
}

// UnmarshalJSON implements json.Unmarshaler.
func (b *Bytes) UnmarshalJSON(data []byte) (err error) {
	if jsontext.Value(data).Kind() == '"' {
		*b, err = jsontext.AppendUnquote(make([]byte, 0, len(data)), data)
		return err
	}
	var object base64Object
	err = Decode(data, &object)
	if err != nil || object.Base64 == nil {
		return fmt.Errorf(`expected a string or {"base64": "..."}, got %.64s`, data)
	}
	*b, err = base64.StdEncoding.DecodeString(*object.Base64)
	return err
}
