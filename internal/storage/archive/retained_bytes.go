package archive

import (
	"reflect"
	"unsafe"

	"github.com/tervola/quorate/internal/metadata"
)

// mapEntryBytes covers an entry of two strings, its share of the free slots, and a name of the greatest length.
const mapEntryBytes = 144

// measureUnsharedBytes estimates the memory that state retains beside successor. States share the slices and maps that a
// command has not changed, so that is a few KiB for most, and the whole catalog for some.
func measureUnsharedBytes(state, successor *metadata.State) int {
	sizer := memorySizer{seen: map[unsafe.Pointer]bool{}}
	sizer.measureValue(reflect.ValueOf(successor))
	return sizer.measureValue(reflect.ValueOf(state))
}

// memorySizer counts each slice, map and pointer once. It counts each string in those, although most are shared.
type memorySizer struct {
	seen map[unsafe.Pointer]bool
}

// measureValue returns the size of what value refers to.
func (s *memorySizer) measureValue(value reflect.Value) (byteCount int) {
	switch kind := value.Kind(); {
	case kind == reflect.String:
		return value.Len()
	case kind == reflect.Struct:
		for i := range value.NumField() {
			byteCount += s.measureValue(value.Field(i))
		}
		return byteCount
	case kind != reflect.Pointer && kind != reflect.Slice && kind != reflect.Map, value.IsNil(), s.seen[value.UnsafePointer()]:
		return 0
	}
	s.seen[value.UnsafePointer()] = true
	element := value.Type().Elem()
	switch value.Kind() {
	case reflect.Pointer:
		byteCount = int(element.Size()) + s.measureValue(value.Elem())
	case reflect.Slice:
		byteCount = value.Cap() * int(element.Size())
		for i := 0; i < value.Len() && element.Kind() != reflect.Uint8; i++ {
			byteCount += s.measureValue(value.Index(i))
		}
	default:
		// The entries are not visited, because the users' rights can have half a million.
		byteCount = value.Len() * mapEntryBytes
	}
	return byteCount
}
