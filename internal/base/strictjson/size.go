package strictjson

import (
	"bytes"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"
)

// CheckSize bounds what Decode would allocate for data, which can be a hundred times its size. It stops at the first
// excess element or token, and leaves invalid JSON for Decode to describe.
func CheckSize(data []byte, maxArrayLength, maxTokenCount int) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true))
	for range maxTokenCount + 1 {
		if _, err := decoder.ReadToken(); err != nil {
			return nil //nolint:nilerr // Decode stops there too.
		}
		if kind, length := decoder.StackIndex(decoder.StackDepth()); kind == '[' && length > int64(maxArrayLength) {
			path := formatPath(decoder.StackPointer().Parent())
			return fmt.Errorf("field %s has more than %d elements, which is the limit", path, maxArrayLength)
		}
	}
	return fmt.Errorf("it has more than %d JSON tokens, which is the limit", maxTokenCount)
}
