package txn

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/metadata"
)

// memoryShape is a table, and one of the most expensive transactions on it within docs/reference/limits.md.
type memoryShape struct {
	name       string
	indexes    []metadata.Index
	rows       []api.Operation
	operations []api.Operation
	// expectedConflict is a part of its message, or empty.
	expectedConflict string
}

// joinUpTo returns as many children as fit byteCount with their brackets, and at most maxCount.
func joinUpTo(brackets string, byteCount, maxCount int, formatChild func(offset int) string) string {
	var text strings.Builder
	for i, separator := 0, brackets[:1]; i < maxCount; i, separator = i+1, "," {
		child := formatChild(i)
		if text.Len()+len(child)+2 > byteCount {
			break
		}
		text.WriteString(separator + child)
	}
	return text.String() + brackets[1:]
}

func drawText(random *rand.Rand, byteCount int) string {
	text := make([]byte, byteCount)
	for i := range text {
		text[i] = byte(']' + random.IntN('~'-']'))
	}
	return string(text)
}

// documentFormat returns a value of at most byteCount with the most parts of one kind. path selects a part.
type documentFormat struct {
	name   string
	format func(byteCount int) string
	path   func(offset int) string
}

func listDocumentFormats(random *rand.Rand) []documentFormat {
	const chainDepth = document.MaxDepth - 3
	repeatChild := func(child string) func(int) string {
		return func(byteCount int) string {
			return joinUpTo("[]", byteCount, byteCount, func(int) string { return child })
		}
	}
	repeatMember := func(format string) func(int) string {
		return func(byteCount int) string {
			return joinUpTo("{}", byteCount, byteCount, func(offset int) string { return fmt.Sprintf(format, offset) })
		}
	}
	formatPath := func(format string) func(int) string {
		return func(offset int) string { return fmt.Sprintf(format, offset) }
	}
	return []documentFormat{
		{"numbers", repeatChild("0"), formatPath("/%d")},
		{"members", repeatMember(`"%x":0`), formatPath("/%x")},
		{"escaped_members", repeatMember(`"\/%x":0`), formatPath("/~1%x")},
		{"objects", repeatChild(`{"":0}`), formatPath("/%d/")},
		{"chains", repeatChild(strings.Repeat("[", chainDepth) + "0" + strings.Repeat("]", chainDepth)), formatPath("/%d" + strings.Repeat("/0", chainDepth))},
		{"decimals", repeatChild("1." + strings.Repeat("7", document.MaxSumDigits)), formatPath("/%d")},
		{"text", func(byteCount int) string { return `[0,"\n` + drawText(random, byteCount-8) + `"]` }, func(int) string { return "/0" }},
	}
}

func newRowPut(key int, value string) api.Operation {
	return newOperation(api.OpPut, fmt.Sprint(key), value)
}

func repeatOperations(count int, newOperation func(offset int) api.Operation) (operations []api.Operation) {
	for i := range count {
		operations = append(operations, newOperation(i))
	}
	return operations
}

func newCheck(key int, comparison api.Comparison, operand string) api.Operation {
	check := newOperation(api.OpCheck, fmt.Sprint(key), "")
	check.FieldConditions = []api.FieldCondition{{Pointer: []byte("/a"), Comparison: comparison, Operand: []byte(operand)}}
	return check
}

func newJSONPatch(count int, formatOperation func(offset int) string) []api.Operation {
	return []api.Operation{newPatch("0", joinUpTo("[]", api.MaxValueBytes, count, formatOperation))}
}

// listDocumentShapes needs no index.
func listDocumentShapes(random *rand.Rand) (shapes []memoryShape) {
	for _, kind := range listDocumentFormats(random) {
		value := kind.format(api.MaxValueBytes - 4096 - random.IntN(4096))
		row := []api.Operation{newRowPut(0, `{"a":`+value+`}`)}
		addShape := func(name string, operations []api.Operation, expectedConflict string) {
			shapes = append(shapes, memoryShape{name: name + "/" + kind.name, rows: row, operations: operations, expectedConflict: expectedConflict})
		}
		addShape("largest_operand", []api.Operation{newCheck(0, api.NotEqual, kind.format(api.MaxTransactionBytes-64))}, "")
		addShape("equal_operand", []api.Operation{newCheck(0, api.Equal, value)}, "")
		addShape("merge", []api.Operation{newPatch("0", `{"a":`+value+`}`)}, "")
		addShape("increments", newJSONPatch(document.MaxPatchOperations, func(offset int) string {
			return `{"op":"increment","path":"/a` + kind.path(offset) + `","value":1}`
		}), "")
		addShape("copies", newJSONPatch(document.MaxPatchOperations, func(offset int) string {
			return fmt.Sprintf([]string{
				`{"op":"replace","path":"/a%[2]s","value":1}`, `{"op":"copy","from":"/a","path":"/%[1]d"}`, `{"op":"remove","path":"/%[1]d%[2]s"}`,
			}[offset%3], offset/3, kind.path(0))
		}), "parsed and copied text")
	}
	largeRows := repeatOperations(21, func(key int) api.Operation {
		return newRowPut(key, `{"a":"`+drawText(random, api.MaxValueBytes-64)+`"}`)
	})
	return append(shapes,
		memoryShape{name: "checks_of_large_rows", rows: largeRows, operations: repeatOperations(len(largeRows), func(key int) api.Operation {
			return newCheck(key, api.NotEqual, "0")
		})},
		memoryShape{name: "patches_of_large_rows", rows: largeRows[:4], operations: repeatOperations(4, func(key int) api.Operation {
			return newPatch(fmt.Sprint(key), `{"b":1}`)
		})},
		memoryShape{
			name: "longest_pointers", rows: []api.Operation{newRowPut(0, "{}")},
			operations: newJSONPatch(document.MaxPatchOperations, func(int) string {
				return `{"op":"test","path":"` + strings.Repeat("/", 1000) + `","value":null}`
			}),
		})
}

func newArrayIndexes(count int, isUnique bool) (indexes []metadata.Index) {
	for range count {
		indexes = append(indexes, metadata.Index{Fields: []string{"/a/*"}, IsUnique: isUnique})
	}
	return indexes
}

// newArrayPut returns a row whose elements no other key or generation has.
func newArrayPut(key, generation int) api.Operation {
	return newRowPut(key, `{"a":`+joinUpTo("[]", api.MaxValueBytes, api.MaxIndexedElements, func(offset int) string {
		return fmt.Sprint((key*2+generation)*api.MaxIndexedElements + offset)
	})+"}")
}

func listIndexShapes(random *rand.Rand) (shapes []memoryShape) {
	const limitConflict = "changes of indexes exceed"
	newDelete := func(key int) api.Operation { return newOperation(api.OpDelete, fmt.Sprint(key), "") }
	newOldRow := func(key int) api.Operation { return newArrayPut(key, 0) }
	newNewRow := func(key int) api.Operation { return newArrayPut(key, 1) }
	for _, isUnique := range []bool{false, true} {
		indexes, suffix := newArrayIndexes(api.MaxTableIndexes, isUnique), fmt.Sprint("/unique=", isUnique)
		shapes = append(shapes,
			memoryShape{"largest_insert" + suffix, indexes, nil, repeatOperations(5, newNewRow), ""},
			memoryShape{"excessive_insert" + suffix, indexes, nil, repeatOperations(50+random.IntN(10), newNewRow), limitConflict},
			memoryShape{"replacement" + suffix, indexes, repeatOperations(1, newOldRow), repeatOperations(1, newNewRow), ""},
			memoryShape{"excessive_delete" + suffix, indexes, repeatOperations(7, newOldRow), repeatOperations(7, newDelete), limitConflict})
	}
	scalarIndex := []metadata.Index{{Fields: []string{"/n"}}}
	return append(shapes,
		memoryShape{"bulk_delete", scalarIndex, repeatOperations(api.MaxOperations, func(key int) api.Operation {
			return newRowPut(key, `{"n":1,"text":"`+drawText(random, 15_000)+`"}`)
		}), repeatOperations(api.MaxOperations, newDelete), ""},
		memoryShape{"counters", []metadata.Index{{Fields: []string{""}}}, nil, repeatOperations(api.MaxOperations, func(key int) api.Operation {
			return newOperation(api.OpAdd, fmt.Sprint(key), "")
		}), ""})
}
