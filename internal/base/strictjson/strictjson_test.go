package strictjson_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/strictjson"
)

type message struct {
	Name      string                    `json:"name"`
	ID        strictjson.NonEmptyString `json:"id"`
	Key       strictjson.Bytes          `json:"key"`
	IfVersion *api.Position             `json:"if_version"`
	Count     *uint32                   `json:"count"`
	Flag      bool                      `json:"flag"`
	Rights    map[string]string         `json:"rights"`
	Children  []message                 `json:"children"`
}

func TestErrorsNameTheFieldAndTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		``:                                    "unexpected EOF",
		`[]`:                                  "got JSON array, expected an object",
		`{} {}`:                               "after top-level value",
		`{"ifversion": "1:2"}`:                `unknown field "ifversion"`,
		`{"name": "a", "name": "b"}`:          `field "name" is repeated`,
		`{"name": "a", "NAME": "b"}`:          `field "NAME" is repeated`,
		`{"name": "a", "n\u0061me": "b"}`:     `field "name" is repeated`,
		`{"rights": {"t": "a", "t": "b"}}`:    `field "rights/t" is repeated`,
		`{"rights": {"t": null}}`:             `field "rights/t": null is not allowed`,
		`{"if_version": null}`:                `field "if_version": null is not allowed`,
		`{"name": null}`:                      `field "name": null is not allowed`,
		`{"name": nul}`:                       "invalid character",
		`{"children": [{}, {"count": null}]}`: `field "children/1/count": null is not allowed`,
		`{"children": [null]}`:                `field "children/0": null is not allowed`,
		`{"id": ""}`:                          `field "id": the string is empty`,
		`{"id": 7}`:                           `field "id": got JSON number, expected a string`,
		`{"if_version": {}}`:                  `field "if_version": got JSON object, expected a string`,
		`{"if_version": ""}`:                  `field "if_version": invalid position ""`,
		`{"count": -1}`:                       `field "count": got JSON number -1, expected an unsigned 32-bit`,
		`{"count": 4294967296}`:               "got JSON number 4294967296, expected an unsigned 32-bit",
		`{"count": "1"}`:                      `field "count": got JSON string, expected an unsigned`,
		`{"flag": 1}`:                         "got JSON number, expected true or false",
		`{"name": "\ud800 and more"}`:         "surrogate",
		`{"name": "\udc00"}`:                  "surrogate",
		"{\"name\": \"\xff\"}":                "invalid UTF-8",
		`{"key": 5}`:                          `field "key": expected a string or {"base64": "..."}, got 5`,
		`{"key": {"base64": null}}`:           "expected a string or",
		`{"key": {"base64": "!"}}`:            `field "key": illegal base64 data`,
	} {
		assert.ErrorContains(t, strictjson.Decode([]byte(text), new(message)), expected, text)
	}
}

func TestCaseOfNamesAndNullMapsAreAccepted(t *testing.T) {
	var decoded message
	require.NoError(t, strictjson.Decode([]byte(`null`), &decoded))
	require.NoError(t, strictjson.Decode([]byte(`{"If_Version": "1:2", "rights": null, "KEY": "\ud83d\ude00"}`), &decoded))
	assert.Equal(t, message{IfVersion: &api.Position{Epoch: 1, Index: 2}, Key: []byte("\U0001f600")}, decoded)
}

// FuzzDecode checks that whatever Decode accepts means the same to encoding/json.
func FuzzDecode(f *testing.F) {
	f.Add(`{"name": "\u00e4", "key": {"base64": "/w=="}, "children": [{"count": 1, "if_version": "1:2"}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		var decoded, expected message
		if strictjson.Decode([]byte(text), &decoded) == nil {
			require.NoError(t, json.Unmarshal([]byte(text), &expected))
			require.Equal(t, expected, decoded)
		}
	})
}
