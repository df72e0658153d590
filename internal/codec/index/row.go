package index

import (
	"slices"

	"github.com/tervola/quorate/internal/codec/document"
)

// Row is a document whose fields several indexes look up. It reads the document's top level once for all of them.
type Row struct {
	value document.Value
	// members is nil unless value is an object. It then has the value of each of names, or nil.
	names   []string
	members []document.Value
}

// AppendMemberNames adds the top-level names that the fields of d begin with, unless names has them.
func (d *Definition) AppendMemberNames(names []string) []string {
	for _, pointer := range d.pointers {
		if len(pointer) > 0 && !slices.Contains(names, pointer[0]) {
			names = append(names, pointer[0])
		}
	}
	return names
}

// NewRow returns the Row of value for the indexes whose AppendMemberNames has returned names. It may use buffer.
func NewRow(value document.Value, names []string, buffer []document.Value) Row {
	if value.GetKind() != document.KindObject {
		return Row{value: value}
	}
	row, foundCount := Row{value, names, append(buffer[:0], make([]document.Value, len(names))...)}, 0
	for name, member := range value.Members() {
		if offset := slices.Index(names, string(name)); offset >= 0 {
			row.members[offset] = member
			foundCount++
		}
		if foundCount == len(names) {
			break
		}
	}
	return row
}

func (r *Row) lookupField(pointer document.Pointer) document.Value {
	value := r.value
	if r.members != nil && len(pointer) > 0 {
		if value, pointer = r.members[slices.Index(r.names, pointer[0])], pointer[1:]; value == nil {
			return document.Null
		}
	}
	field, _ := value.Lookup(pointer)
	return field
}
