package index

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
)

// Bounds selects entries. Each value is JSON text, and a nil one is absent. It needs no Definition, so a gateway encodes it.
type Bounds struct {
	// Equal fixes the leading fields. The other values bound the next one.
	Equal                                      [][]byte
	GreaterOrEqual, Greater, LessOrEqual, Less []byte
	// Cursor is empty, or a result of EncodeCursor.
	Cursor []byte
}

// HasRange reports whether b bounds the field after those of Equal.
func (b *Bounds) HasRange() bool {
	return b.GreaterOrEqual != nil || b.Greater != nil || b.LessOrEqual != nil || b.Less != nil
}

// ApplyTo sets the Key, End and Query.FieldCount of request, which has its Query and Reverse.
func (b *Bounds) ApplyTo(request *api.Request) (err error) {
	fieldCount := len(b.Equal)
	if b.HasRange() {
		fieldCount++
	}
	switch {
	case b.GreaterOrEqual != nil && b.Greater != nil:
		return errors.New("GE and GT are mutually exclusive")
	case b.LessOrEqual != nil && b.Less != nil:
		return errors.New("LE and LT are mutually exclusive")
	case fieldCount > api.MaxIndexFields:
		return fmt.Errorf("the query has bounds for %d fields; the limit is %d", fieldCount, api.MaxIndexFields)
	}
	request.Query.FieldCount = uint8(fieldCount)
	var prefix []byte
	for _, text := range b.Equal {
		if prefix, err = appendOperand(prefix, "EQ", text); err != nil {
			return err
		}
	}
	keys := keyRange{prefix: slices.Clip(prefix), start: prefix, end: append(slices.Clip(prefix), AfterAllTags)}
	if len(prefix) == 0 {
		keys.start = []byte{nullTag}
	}
	err = errors.Join(
		keys.applyBound("GE", b.GreaterOrEqual, keys.raiseStart), keys.applyBound("GT", b.Greater, keys.raiseStart, AfterAllTags),
		keys.applyBound("LE", b.LessOrEqual, keys.lowerEnd, AfterAllTags), keys.applyBound("LT", b.Less, keys.lowerEnd))
	if err == nil && len(b.Cursor) > 0 {
		err = keys.applyCursor(b.Cursor, request)
	}
	if bytes.Compare(keys.start, keys.end) > 0 {
		keys.end = keys.start
	}
	request.Key, request.End = keys.start, keys.end
	return err
}

func appendOperand(key []byte, name string, text []byte) ([]byte, error) {
	value, err := document.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s %.64q is not JSON, in which a string needs double quotes: %w", name, text, err)
	}
	if key, err = appendField(key, value); err != nil {
		return nil, fmt.Errorf("the value of %s %w", name, err)
	}
	return key, nil
}

// keyRange is the keys in [start, end), which all begin with prefix. It only narrows.
type keyRange struct{ prefix, start, end []byte }

func (r *keyRange) raiseStart(key []byte) {
	if bytes.Compare(key, r.start) > 0 {
		r.start = key
	}
}

func (r *keyRange) lowerEnd(key []byte) {
	if bytes.Compare(key, r.end) < 0 {
		r.end = key
	}
}

// applyBound narrows r to the type of text, and calls narrow with the field and suffix. It ignores a nil text.
func (r *keyRange) applyBound(name string, text []byte, narrow func(key []byte), suffix ...byte) error {
	if text == nil {
		return nil
	}
	key, err := appendOperand(r.prefix, name, text)
	if err != nil {
		return err
	}
	firstTag := key[len(r.prefix)] / typeStep * typeStep
	r.raiseStart(append(r.prefix, firstTag))
	r.lowerEnd(append(r.prefix, firstTag+typeStep))
	narrow(append(key, suffix...))
	return nil
}

// applyCursor rejects a cursor outside r or of another index, which no page of this query has returned.
func (r *keyRange) applyCursor(cursor []byte, request *api.Request) error {
	text, tag, hasTag := bytes.Cut(cursor, []byte{tagSeparator})
	key, err := base64.RawURLEncoding.AppendDecode(nil, text)
	isForeign := hasTag && !bytes.Equal(tag, appendTag(nil, request))
	if err != nil || isForeign || bytes.Compare(key, r.start) < 0 || bytes.Compare(key, r.end) > 0 {
		return fmt.Errorf("CURSOR %.64q is not the next of a page of this query", cursor)
	}
	if request.Reverse {
		r.end = key
	} else {
		r.start = key
	}
	return nil
}

// tagSeparator is outside the alphabet of base64.
const tagSeparator = '.'

// appendTag appends a hash of the names of the table and the index that request queries.
func appendTag(buffer []byte, request *api.Request) []byte {
	hash := xxh3.HashStringSeed(request.Query.Index, xxh3.Hash(request.Table))
	return base64.RawURLEncoding.AppendEncode(buffer, binary.LittleEndian.AppendUint64(nil, hash))
}

// EncodeCursor returns the printable form of next, the api.Response.Next of request. Before api.ClusterVersion6 it has no
// tag, which a node or a router of the earlier release would reject.
func EncodeCursor(next []byte, request *api.Request, clusterVersion int) []byte {
	cursor := base64.RawURLEncoding.AppendEncode(nil, next)
	if len(next) == 0 || clusterVersion < api.ClusterVersion6 {
		return cursor
	}
	return appendTag(append(cursor, tagSeparator), request)
}
