package index

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/metadata"
)

const wildcardToken = "*"

// Definition derives the entries of one index. It is immutable.
type Definition struct {
	// Table holds the entries.
	Table api.TableID
	*metadata.Index
	// pointers has one element for each field. That of the field at arrayField, unless that is -1, ends before its *, and
	// elementPointer is the rest.
	pointers       []document.Pointer
	arrayField     int
	elementPointer document.Pointer
}

// ValidateFields returns why fields cannot define an index, or nil.
func ValidateFields(fields []string) error { return new(Definition).parseFields(fields) }

// NewDefinition takes a table with an Index, whose fields have passed ValidateFields.
func NewDefinition(table *metadata.Table) *Definition {
	d := &Definition{Table: table.ID, Index: table.Index}
	_ = d.parseFields(d.Fields)
	return d
}

func (d *Definition) parseFields(fields []string) error {
	if len(fields) == 0 || len(fields) > api.MaxIndexFields {
		return fmt.Errorf("the index has %d fields; the limit is 1 to %d", len(fields), api.MaxIndexFields)
	}
	d.arrayField = -1
	for i, text := range fields {
		pointer, err := document.ParsePointer(text)
		if err != nil {
			return err
		}
		if slices.Contains(fields[:i], text) {
			return fmt.Errorf("field %q is repeated", text)
		}
		if offset := slices.Index(pointer, wildcardToken); offset >= 0 {
			if d.arrayField >= 0 || slices.Contains(pointer[offset+1:], wildcardToken) {
				return errors.New("the fields of an index may have only one * together")
			}
			d.arrayField, d.elementPointer, pointer = i, pointer[offset+1:], pointer[:offset]
		}
		d.pointers = append(d.pointers, pointer)
	}
	return nil
}

// AppendEntries appends the distinct entries of the row with rowKey and value, in the order of their keys. If the index
// rejects the row, it appends none, and the error quotes nothing of the row.
func (d *Definition) AppendEntries(entries []Entry, rowKey []byte, value document.Value) ([]Entry, error) {
	fields := d.LookupFields(&Row{value: value})
	return d.AppendFieldEntries(entries, new([]byte), rowKey, &fields)
}

// Fields holds the text of each field of one index in one row, with the whole array of a field with *. The entries of a row
// follow from its key and its Fields.
type Fields [api.MaxIndexFields]document.Value

// IsEqual reports whether the texts are equal.
func (f *Fields) IsEqual(other *Fields) bool {
	return slices.EqualFunc(f[:], other[:], func(left, right document.Value) bool { return bytes.Equal(left, right) })
}

// LookupFields returns the fields of row. If that has members, they must include those that d uses.
func (d *Definition) LookupFields(row *Row) (fields Fields) {
	for i, pointer := range d.pointers {
		fields[i] = row.lookupField(pointer)
	}
	return fields
}

// AppendFieldEntries is AppendEntries for a result of LookupFields. The entries that fit take their bytes from the front of
// *memory, and the others are allocated.
func (d *Definition) AppendFieldEntries(entries []Entry, memory *[]byte, rowKey []byte, fields *Fields) ([]Entry, error) {
	start := len(entries)
	var changedFields Fields
	entries, err := d.appendUnsorted(entries, memory, rowKey, append(changedFields[:0], fields[:len(d.pointers)]...))
	if err != nil {
		return entries[:start], fmt.Errorf("index %q rejects the value: %w", d.Name, err)
	}
	slices.SortFunc(entries[start:], func(left, right Entry) int { return bytes.Compare(left.Key, right.Key) })
	distinct := slices.CompactFunc(entries[start:], func(left, right Entry) bool { return bytes.Equal(left.Key, right.Key) })
	return entries[:start+len(distinct)], nil
}

func (d *Definition) appendUnsorted(entries []Entry, memory *[]byte, rowKey []byte, fields []document.Value) ([]Entry, error) {
	if d.arrayField < 0 {
		entry, err := d.encodeEntry(memory, rowKey, fields)
		return append(entries, entry), err
	}
	array := fields[d.arrayField]
	if kind := array.GetKind(); kind == document.KindNull {
		return entries, nil
	} else if kind != document.KindArray {
		return entries, fmt.Errorf("field %q is %v; expected an array", d.pointers[d.arrayField], kind)
	}
	elementCount, byteCount := 0, 0
	for element := range array.Elements() {
		fields[d.arrayField], _ = element.Lookup(d.elementPointer)
		entry, err := d.encodeEntry(memory, rowKey, fields)
		if err != nil {
			return entries, err
		}
		entries = append(entries, entry)
		elementCount, byteCount = elementCount+1, byteCount+entry.GetSize()
		if elementCount > api.MaxIndexedElements || byteCount > api.MaxRowIndexBytes {
			return entries, fmt.Errorf("field %q is too long: the limit is %d elements, and %d bytes for their entries",
				d.pointers[d.arrayField], api.MaxIndexedElements, api.MaxRowIndexBytes)
		}
	}
	return entries, nil
}

func (d *Definition) encodeEntry(memory *[]byte, rowKey []byte, fields []document.Value) (_ Entry, err error) {
	var scratch [128]byte
	key, isUnique := scratch[:0], d.IsUnique
	for i, field := range fields {
		if key, err = appendField(key, field); err != nil {
			return Entry{}, fmt.Errorf("field %q %w", d.Fields[i], err)
		}
		isUnique = isUnique && field.GetKind() != document.KindNull
	}
	var encoded []byte
	if size := len(key) + 1 + len(rowKey); size <= len(*memory) {
		encoded, *memory = (*memory)[:0:size], (*memory)[size:]
	} else {
		encoded = make([]byte, 0, size)
	}
	encoded = append(append(append(encoded, key...), rowKeyTag), rowKey...)
	if isUnique {
		return Entry{Key: encoded[:len(key):len(key)], Value: encoded[len(key):]}, nil
	}
	return Entry{Key: encoded}, nil
}
