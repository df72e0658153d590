package strictjson

import (
	"bytes"
	"fmt"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

// EscapeUnprintable returns the JSON text with escapes for the characters that JSON allows in a string, but that a terminal
// may act on, such as U+009B and U+202E. The result has the same value, and may be text itself.
func EscapeUnprintable(text []byte) []byte {
	const deleteCharacter = 0x7f
	isUnprintable := func(r rune) bool { return r >= deleteCharacter && !strconv.IsGraphic(r) }
	var escaped []byte
	for {
		offset := bytes.IndexFunc(text, isUnprintable)
		if offset < 0 && escaped == nil {
			return text
		} else if offset < 0 {
			return append(escaped, text...)
		}
		r, size := utf8.DecodeRune(text[offset:])
		escaped, text = append(escaped, text[:offset]...), text[offset+size:]
		for _, unit := range utf16.AppendRune(nil, r) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
}
