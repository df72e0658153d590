// Package storedvalue converts between a client's value and its stored form. A gateway compresses a value once,
// and the leader, the network, the log and every store handle only the smaller form.
//
// A stored form is the value itself or, if it starts with framePrefix, 0xFF and one zstd frame. The frame's
// header holds the value's size and the ID of its dictionary, if any. Another encoding needs another prefix.
package storedvalue

import (
	"bytes"

	"github.com/klauspost/compress/zstd"

	"github.com/tervola/quorate/internal/api"
)

// framePrefix is a byte that starts no UTF-8 text, followed by zstd's magic number.
var framePrefix = []byte{api.StoredFormMarker, 0x28, 0xb5, 0x2f, 0xfd}

// IsCompressed reports whether stored differs from its value.
func IsCompressed(stored []byte) bool { return bytes.HasPrefix(stored, framePrefix) }

// parseHeader returns zeros for a damaged frame, which then fails to decode.
func parseHeader(stored []byte) (header zstd.Header) {
	_ = header.Decode(stored[1:])
	return header
}

// GetDictionaryID returns the dictionary that stored needs, or 0 if it needs none.
func GetDictionaryID(stored []byte) uint32 {
	if !IsCompressed(stored) {
		return 0
	}
	return parseHeader(stored).DictionaryID
}

// GetSize returns the size of the value that stored represents.
func GetSize(stored []byte) int {
	if !IsCompressed(stored) {
		return len(stored)
	}
	return int(min(parseHeader(stored).FrameContentSize, api.MaxValueBytes))
}
