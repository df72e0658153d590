package strictjson

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// CheckSize bounds what Decode would allocate for data, which can be a hundred times its size. It stops at the first
// excess element or token, and leaves invalid JSON for Decode to describe. It skips the values of the members in
// rawNames, which must be decoded as Raw or Value wherever they occur.
func CheckSize(data []byte, maxArrayLength, maxTokenCount int, rawNames ...string) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true))
	for range maxTokenCount + 1 {
		token, err := decoder.ReadToken()
		kind, length := decoder.StackIndex(decoder.StackDepth())
		isRawName := func(name string) bool { return strings.EqualFold(name, token.String()) } // As in Decode.
		if isName := kind == '{' && length%2 == 1; err == nil && isName && slices.ContainsFunc(rawNames, isRawName) {
			err = decoder.SkipValue()
		}
		if err != nil {
			return nil //nolint:nilerr // Decode stops there too.
		}
		if kind == '[' && length > int64(maxArrayLength) {
			path := formatPath(decoder.StackPointer().Parent())
			return fmt.Errorf("field %s has more than %d elements, which is the limit", path, maxArrayLength)
		}
	}
	return fmt.Errorf("it has more than %d JSON tokens, which is the limit", maxTokenCount)
}
