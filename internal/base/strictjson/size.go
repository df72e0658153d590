package strictjson

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// NameFactor is what Decode allocates for each byte of members' names, in order to find a repeated one.
const NameFactor = 40

// Limits bounds what Decode would allocate for a text, which can be a hundred times its size.
type Limits struct {
	// These do not apply in the values of the members in RawNames. TokenBytes bounds what an error or a conversion copies.
	ArrayLength, TokenCount, TokenBytes int
	// NameBytes bounds the names of all members in those values, and likewise those of all other members.
	NameBytes int
	// RawNames must be decoded as Raw or Value wherever they occur.
	RawNames []string
}

// CheckSize returns the size of the names in the values of limits.RawNames. It stops at the first excess, and leaves invalid
// JSON for Decode to describe.
func CheckSize(data []byte, limits Limits) (rawNameBytes int, err error) {
	decoder, nameBytes := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true)), 0
	for range limits.TokenCount + 1 {
		text, isName, isValid := readToken(decoder)
		if !isValid {
			return rawNameBytes, nil
		}
		if len(text) > limits.TokenBytes {
			return 0, fmt.Errorf("at byte %d: a name, a string or a number is too large: %d bytes exceeds the limit of %d",
				int(decoder.InputOffset())-len(text), len(text), limits.TokenBytes)
		}
		if isName {
			name, _ := jsontext.AppendUnquote(nil, text)                                               // It fails only on invalid text.
			isRawName := func(rawName string) bool { return strings.EqualFold(rawName, string(name)) } // As in Decode.
			if nameBytes += len(text); slices.ContainsFunc(limits.RawNames, isRawName) {
				rawNameBytes, isValid = addNameBytes(decoder, rawNameBytes, limits.NameBytes)
			}
		}
		if max(nameBytes, rawNameBytes) > limits.NameBytes {
			return 0, fmt.Errorf("it is too large: the names of its members exceed the limit of %d bytes", limits.NameBytes)
		}
		if !isValid {
			return rawNameBytes, nil
		}
		if kind, length := decoder.StackIndex(decoder.StackDepth()); kind == '[' && length > int64(limits.ArrayLength) {
			path := formatPath(decoder.StackPointer().Parent())
			return 0, fmt.Errorf("field %s has more than %d elements, which is the limit", path, limits.ArrayLength)
		}
	}
	return 0, fmt.Errorf("it has more than %d JSON tokens, which is the limit", limits.TokenCount)
}

// readToken returns the text of a string or a number without copying it, and nil for any other token.
func readToken(decoder *jsontext.Decoder) (text []byte, isName, isValid bool) {
	var err error
	if kind := decoder.PeekKind(); kind == '"' || kind == '0' {
		text, err = decoder.ReadValue()
	} else {
		_, err = decoder.ReadToken()
	}
	kind, length := decoder.StackIndex(decoder.StackDepth())
	return text, kind == '{' && length%2 == 1, err == nil
}

// addNameBytes reads one value, and adds its members' names to byteCount until that exceeds maxBytes. A name counts with
// its colon, the shortest value and a separator.
func addNameBytes(decoder *jsontext.Decoder, byteCount, maxBytes int) (_ int, isValid bool) {
	for depth := decoder.StackDepth(); ; {
		text, isName, isValid := readToken(decoder)
		if isValid && isName {
			byteCount += len(text) + len(":0,")
		}
		if !isValid || byteCount > maxBytes || decoder.StackDepth() == depth {
			return byteCount, isValid
		}
	}
}
