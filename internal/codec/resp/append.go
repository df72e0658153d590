// Package resp is a bounded codec for RESP2 and RESP3, the Redis serialization protocols.
//
// A server decodes commands with Parser and a client decodes replies with Reader. Both encode with the
// Append functions. Neither allocates in proportion to a length that the peer has only announced,
// beyond a fixed limit.
package resp

import "strconv"

// Protocol is a RESP version. It selects the encoding of maps and nulls.
type Protocol uint8

// Protocol versions.
const (
	RESP2 Protocol = 2
	RESP3 Protocol = 3
)

// Text is a byte string in either representation.
type Text interface{ ~[]byte | ~string }

// AppendCommand appends a command: an array of bulk strings.
func AppendCommand[T Text](buffer []byte, arguments ...T) []byte {
	buffer = AppendArrayHeader(buffer, len(arguments))
	for _, argument := range arguments {
		buffer = AppendBulk(buffer, argument)
	}
	return buffer
}

// AppendArrayHeader starts an array of count elements.
func AppendArrayHeader(buffer []byte, count int) []byte {
	return appendNumberLine(buffer, '*', int64(count))
}

// AppendMapHeader starts a map of pairCount pairs. In RESP2 that is a flat array.
func AppendMapHeader(buffer []byte, protocol Protocol, pairCount int) []byte {
	if protocol == RESP3 {
		return appendNumberLine(buffer, '%', int64(pairCount))
	}
	return AppendArrayHeader(buffer, 2*pairCount)
}

// AppendNull appends a null.
func AppendNull(buffer []byte, protocol Protocol) []byte {
	if protocol == RESP3 {
		return append(buffer, "_\r\n"...)
	}
	return append(buffer, "$-1\r\n"...)
}

// AppendBulk appends a binary-safe string.
func AppendBulk[T Text](buffer []byte, value T) []byte {
	return append(append(AppendBulkHeader(buffer, len(value)), value...), '\r', '\n')
}

// AppendBulkHeader starts a bulk string. Its byteCount bytes and a CRLF must follow.
func AppendBulkHeader(buffer []byte, byteCount int) []byte {
	return appendNumberLine(buffer, '$', int64(byteCount))
}

// AppendBulkInteger appends value in decimal as a bulk string, the form of a command's argument.
func AppendBulkInteger(buffer []byte, value int64) []byte {
	var digits [20]byte
	return AppendBulk(buffer, strconv.AppendInt(digits[:0], value, 10))
}

// AppendInteger appends an integer.
func AppendInteger(buffer []byte, value int64) []byte { return appendNumberLine(buffer, ':', value) }

// AppendFlag appends the integer 1 or 0.
func AppendFlag(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, ":1\r\n"...)
	}
	return append(buffer, ":0\r\n"...)
}

// AppendSimple appends a simple string. Control characters in text become spaces.
func AppendSimple(buffer []byte, text string) []byte { return appendTextLine(buffer, '+', text) }

// AppendError appends an error; text starts with its code. Control characters in text become spaces,
// so it can neither end the line early nor control a terminal.
func AppendError(buffer []byte, text string) []byte { return appendTextLine(buffer, '-', text) }

// AppendErrorWith is AppendError for text between prefix and suffix, which have no control characters.
func AppendErrorWith(buffer []byte, prefix string, text []byte, suffix string) []byte {
	buffer = appendPrintable(append(append(buffer, '-'), prefix...), text)
	return append(append(buffer, suffix...), '\r', '\n')
}

func appendTextLine(buffer []byte, marker byte, text string) []byte {
	return append(appendPrintable(append(buffer, marker), text), '\r', '\n')
}

func appendPrintable[T Text](buffer []byte, text T) []byte {
	for i := range len(text) {
		buffer = append(buffer, max(text[i], ' '))
	}
	return buffer
}

func appendNumberLine(buffer []byte, marker byte, number int64) []byte {
	if uint64(number) < 10 {
		return append(buffer, marker, '0'+byte(number), '\r', '\n')
	}
	return append(strconv.AppendInt(append(buffer, marker), number, 10), '\r', '\n')
}
