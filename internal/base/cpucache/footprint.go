package cpucache

import "reflect"

// maxRangeCount is the capacity of a Footprint.
const maxRangeCount = 5

// Footprint holds the addresses of objects that another package reaches through a chain of pointers. That package would
// miss the cache once for each pointer, one after the other. With the addresses at hand, all those misses overlap.
//
// It does not keep the objects alive. If their owner replaces one, a prefetch of the old address is useless but safe.
// The zero value is empty.
type Footprint struct {
	starts     [maxRangeCount]uintptr
	byteCounts [maxRangeCount]uint16
	count      uint8
}

// AddObject adds the object that root points to, or the one that the chain of fieldNames leads to from there. The fields may
// be unexported, and nothing may write them meanwhile. For a slice it adds the array, up to 1 KiB. It reports
// whether the object exists and the Footprint had capacity.
func (f *Footprint) AddObject(root any, fieldNames ...string) bool {
	value := reflect.ValueOf(root)
	for _, name := range fieldNames {
		if value = reflect.Indirect(value); value.Kind() != reflect.Struct {
			return false
		}
		if value = value.FieldByName(name); value.Kind() == reflect.Interface {
			value = value.Elem()
		}
	}
	if (value.Kind() != reflect.Pointer && value.Kind() != reflect.Slice) || value.IsNil() || f.count == maxRangeCount {
		return false
	}
	byteCount := int(value.Type().Elem().Size())
	if value.Kind() == reflect.Slice {
		byteCount *= value.Cap()
	}
	f.starts[f.count], f.byteCounts[f.count] = value.Pointer(), uint16(min(byteCount, maxSliceBytes))
	f.count++
	return true
}

// Prefetch starts to load the objects.
func (f *Footprint) Prefetch() {
	for i := range f.count {
		prefetchRange(f.starts[i], uintptr(f.byteCounts[i]))
	}
}
