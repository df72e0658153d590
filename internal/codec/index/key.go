// Package index defines the rows of a secondary index's internal table, and derives them from the rows of its table.
// Every function is pure. See journal/indexes.md.
//
// The bytes of a key sort as the fields do, and then by the row's key:
//
//	key                              value
//	0x00                             the progress of the build
//	field... 0x01 row_key            (empty) an entry
//	field...                         0x01 row_key: an entry of a unique index in which no field is null
//
//	field = 0x10 (null) | 0x20 (false) | 0x21 (true) | 0x30 ~magnitude | 0x31 (zero) | 0x32 magnitude | 0x40 text 0x00
//
// A magnitude is a biased 16-bit exponent, then the significant digits in pairs from 1 to 100, then 0x00. ~ inverts its
// bits. In a text, 0x00 is escaped as 0x01 0x01, and 0x01 as 0x01 0x02. No field is a prefix of another.
package index

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
)

// The tags of one type share their high four bits.
const (
	rowKeyTag   = 0x01
	nullTag     = 0x10
	falseTag    = 0x20
	trueTag     = 0x21
	negativeTag = 0x30
	zeroTag     = 0x31
	positiveTag = 0x32
	stringTag   = 0x40
	typeStep    = 0x10
)

// AfterAllTags follows every key that continues a prefix of whole fields.
const AfterAllTags = 0xff

// appendField returns an error, which completes a sentence about the field, if no index can hold value.
func appendField(key []byte, value document.Value) ([]byte, error) {
	switch kind := value.GetKind(); kind {
	case document.KindNull:
		return append(key, nullTag), nil
	case document.KindFalse:
		return append(key, falseTag), nil
	case document.KindTrue:
		return append(key, trueTag), nil
	case document.KindNumber:
		return appendNumber(key, value)
	case document.KindString:
		return appendString(key, value.DecodeString())
	default:
		return nil, fmt.Errorf("is %v; expected null, a boolean, a number or a string", kind)
	}
}

func appendNumber(key []byte, value document.Value) ([]byte, error) {
	number, _ := value.ParseDecimal() // After an error, the exponent is beyond the limit below.
	switch {
	case len(number.Digits) == 0:
		return append(key, zeroTag), nil
	case len(number.Digits) > api.MaxIndexedBytes:
		return nil, fmt.Errorf("is too long: %d digits exceeds the limit of %d", len(number.Digits), api.MaxIndexedBytes)
	case max(number.Exponent-1, 1-number.Exponent) > api.MaxIndexedExponent:
		return nil, fmt.Errorf("has an exponent beyond the limit of %d", api.MaxIndexedExponent)
	}
	start := len(key)
	key = binary.BigEndian.AppendUint16(append(key, positiveTag), uint16(number.Exponent+1<<15))
	for i := 0; i < len(number.Digits); i += 2 {
		pair := 10*(number.Digits[i]-'0') + 1
		if i+1 < len(number.Digits) {
			pair += number.Digits[i+1] - '0'
		}
		key = append(key, pair)
	}
	key = append(key, 0)
	if number.IsNegative {
		key[start] = negativeTag
		for i := start + 1; i < len(key); i++ {
			key[i] = ^key[i]
		}
	}
	return key, nil
}

func appendString(key, text []byte) ([]byte, error) {
	if len(text) > api.MaxIndexedBytes {
		return nil, fmt.Errorf("is too long: %d bytes exceeds the limit of %d", len(text), api.MaxIndexedBytes)
	}
	key = append(key, stringTag)
	for _, character := range text {
		if character <= 1 {
			key = append(key, 1, character+1)
		} else {
			key = append(key, character)
		}
	}
	return append(key, 0), nil
}

// Entry is a row of an index's table that refers to a row of its parent.
type Entry struct{ Key, Value []byte }

// IsUnique reports whether the key is the same for every row with these fields, so that only one may have it.
func (e Entry) IsUnique() bool { return len(e.Value) > 0 }

// GetSize returns what the entry counts toward api.MaxRowIndexBytes and api.MaxIndexChangeBytes.
func (e Entry) GetSize() int { return len(e.Key) + len(e.Value) + api.IndexEntryOverheadBytes }

// GetRowKey returns the key of the entry's row, which shares the entry's memory.
func (e Entry) GetRowKey() []byte {
	if e.IsUnique() {
		return e.Value[1:]
	}
	rest := e.Key
	for rest[0] != rowKeyTag {
		rest = rest[max(measureField(rest), 1):]
	}
	return rest[1:]
}

// MeasureFields returns the length of the first fieldCount fields of any bytes, or 0 if they begin with fewer. The result
// depends on no later byte.
func MeasureFields(key []byte, fieldCount int) (length int) {
	for range fieldCount {
		fieldLength := measureField(key[length:])
		if fieldLength == 0 {
			return 0
		}
		length += fieldLength
	}
	return length
}

// measureField is MeasureFields for one field.
func measureField(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	start, terminator := 3, byte(0)
	switch key[0] {
	case nullTag, falseTag, trueTag, zeroTag:
		return 1
	case negativeTag:
		terminator = 0xff
	case positiveTag:
	case stringTag:
		start = 1
	default:
		return 0
	}
	if offset := bytes.IndexByte(key[min(start, len(key)):], terminator); offset >= 0 {
		return start + offset + 1
	}
	return 0
}
