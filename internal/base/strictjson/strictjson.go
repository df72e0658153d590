// Package strictjson decodes users' JSON without ignoring or altering any part of it.
package strictjson

import (
	"encoding"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

var (
	errNull  = errors.New("null is not allowed: give a value, or omit the field")
	errEmpty = errors.New("the string is empty: give a value, or omit the field")

	decodeOptions = json.JoinOptions(
		json.RejectUnknownMembers(true),
		json.MatchCaseInsensitiveNames(true),
		jsonv1.MatchCaseSensitiveDelimiter(true),
		json.WithUnmarshalers(json.UnmarshalFromFunc(rejectNull)))
)

// Decode decodes exactly one value. Field names match in any case. These are errors, because each could lose
// a condition: an unknown, repeated or null field, invalid UTF-8 and an unpaired surrogate.
func Decode(data []byte, target any) error {
	if !utf8.Valid(data) {
		return errors.New(`invalid UTF-8: encode the text as UTF-8, and send binary data as {"base64": "..."}`)
	}
	err := json.Unmarshal(data, target, decodeOptions)
	if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return describeSyntacticError(syntactic)
	}
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		return describeSemanticError(semantic)
	}
	return err
}

// rejectNull admits null as the whole document, as a Raw, and for a map, where it can only mean no entries.
func rejectNull(decoder *jsontext.Decoder, target any) error {
	_, isRaw := target.(*Raw)
	if decoder.PeekKind() != 'n' || decoder.StackDepth() == 0 || isRaw || reflect.TypeOf(target).Elem().Kind() == reflect.Map {
		return errors.ErrUnsupported // Selects the type's own decoding.
	}
	err := decoder.SkipValue()
	if err != nil {
		return err
	}
	return errNull
}

func describeSyntacticError(err *jsontext.SyntacticError) error {
	if errors.Is(err, jsontext.ErrDuplicateName) {
		return fmt.Errorf("field %s is repeated", formatPath(err.JSONPointer))
	}
	if err.JSONPointer == "" {
		return fmt.Errorf("at byte %d: %w", err.ByteOffset, err.Err)
	}
	return fmt.Errorf("field %s, at byte %d: %w", formatPath(err.JSONPointer), err.ByteOffset, err.Err)
}

func describeSemanticError(err *json.SemanticError) error {
	if errors.Is(err, json.ErrUnknownName) {
		return fmt.Errorf("unknown field %s", formatPath(err.JSONPointer))
	}
	cause := err.Err
	switch expected := describeType(err.GoType); {
	case err.JSONKind == '0' && len(err.JSONValue) > 0:
		cause = fmt.Errorf("got JSON number %.64s, expected %s", string(err.JSONValue), expected)
	case cause == nil ||
		(err.JSONKind != '"' && err.JSONKind != 0 && expected == "a string" && !errors.Is(cause, errNull)):
		cause = fmt.Errorf("got JSON %s, expected %s", describeKind(err.JSONKind), expected)
	}
	if err.JSONPointer == "" {
		return cause
	}
	return fmt.Errorf("field %s: %w", formatPath(err.JSONPointer), cause)
}

// formatPath quotes a path such as operations/0/min.
func formatPath(pointer jsontext.Pointer) string {
	return fmt.Sprintf("%.128q", strings.TrimPrefix(string(pointer), "/"))
}

func describeKind(kind jsontext.Kind) string {
	switch kind {
	case '{':
		return "object"
	case '[':
		return "array"
	default:
		return kind.String()
	}
}

// describeType names the JSON values that decode into target.
func describeType(target reflect.Type) string {
	isText := reflect.PointerTo(target).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
	switch value := reflect.Zero(target); {
	case isText, target.Kind() == reflect.String:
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

// NonEmptyString is a field that is empty only if it was omitted.
type NonEmptyString string

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *NonEmptyString) UnmarshalText(text []byte) error {
	if len(text) == 0 {
		return errEmpty
	}
	*s = NonEmptyString(text)
	return nil
}
