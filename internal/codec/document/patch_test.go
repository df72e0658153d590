package document

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tervola/quorate/internal/api"
)

const testWorkLimit = 64 << 20

// applyText returns the patched text, or the name of the failure.
func applyText(t require.TestingT, text, patchText string) (result string, work Work) {
	mustParse(t, text)
	patch, err := ParsePatch([]byte(patchText))
	require.NoError(t, err, "%.200s", patchText)
	work.Limit = testWorkLimit
	patched, err := patch.Apply([]byte(text), &work)
	if failure, ok := errors.AsType[*Failure](err); ok {
		return failure.Reason.String(), work
	}
	if err != nil {
		return err.Error(), work
	}
	mustParse(t, string(patched))
	return string(patched), work
}

func TestPatchGivesTheExactText(t *testing.T) {
	for _, example := range [][3]string{
		// Untouched fields keep their order, spelling and spacing.
		{`{"z":1.10,"big":12345678901234567890,"\u0061":"\u00e9"}`, `{"n":1e2}`, `{"z":1.10,"big":12345678901234567890,"\u0061":"\u00e9","n":1e2}`},
		{" {\n  \"a\" : 1 ,\n  \"b\": [ 1, 2 ]\n}\n", `[{"op":"replace","path":"/b/1","value":3}]`, " {\n  \"a\" : 1 ,\n  \"b\": [ 1, 3 ]\n}\n"},
		{`{"\u0061":1,"b":2}`, `[{"op":"add","path":"/a","value":[]}]`, `{"\u0061":[],"b":2}`},
		{`{ }`, `{"a\"":{"b":null,"c":[null]}}`, `{"a\"":{"c":[null]} }`},
		{`{"a":1}`, `[]`, `{"a":1}`},
		// RFC 7396, appendix A.
		{`{"a":"b","b":"c"}`, `{"a":null}`, `{"b":"c"}`},
		{`{"a":{"b":"c"}}`, `{"a":{"b":"d","c":null}}`, `{"a":{"b":"d"}}`},
		{`{"a":[{"b":"c"}]}`, `{"a":[1]}`, `{"a":[1]}`},
		{`{"e":null}`, `{"a":1}`, `{"e":null,"a":1}`},
		{`[1,2]`, `{"a":"b","c":null}`, `{"a":"b"}`},
		{`{}`, `{"a":{"bb":{"ccc":null}}}`, `{"a":{"bb":{}}}`},
		// RFC 6902, appendix A.
		{`{"foo":["bar","baz"]}`, `[{"op":"add","path":"/foo/1","value":"qux"}]`, `{"foo":["bar","qux","baz"]}`},
		{`{"foo":["bar"]}`, `[{"op":"add","path":"/foo/-","value":["abc"],"xyz":1}]`, `{"foo":["bar",["abc"]]}`},
		{`["all","grass","cows","eat"]`, `[{"op":"move","from":"/1","path":"/3"}]`, `["all","cows","eat","grass"]`},
		{`{"foo":"bar"}`, `[{"op":"add","path":"/baz/bat","value":"qux"}]`, "path"},
		{`{"/":9,"~1":10}`, `[{"op":"test","path":"/~01","value":10.0}]`, `{"/":9,"~1":10}`},
		{`{"/":9,"~1":10}`, `[{"op":"test","path":"/~01","value":"10"}]`, "field"},
		{`{"a":1,"b":2}`, `[{"op":"move","from":"/a","path":"/a"}]`, `{"a":1,"b":2}`},
		{`{"a":{"b":1}}`, `[{"op":"move","from":"/a","path":""}]`, `{"b":1}`},
		{`{"a":1}`, `[{"op":"copy","from":"","path":"/b"},{"op":"remove","path":"/b/a"}]`, `{"a":1,"b":{}}`},
		{`[1]`, `[{"op":"add","path":"/2","value":0}]`, "path"},
		{`[1]`, `[{"op":"replace","path":"/-","value":0}]`, "path"},
		{`{}`, `[{"op":"test","path":"/a/b","value":null}]`, `{}`},
		{`{}`, `[{"op":"test","path":"/a","value":0}]`, "field"},
		// The extension.
		{`{"n":1.10}`, `[{"op":"increment","path":"/n","value":-2}]`, `{"n":-0.90}`},
		{`99999999999999999999`, `[{"op":"increment","path":"","value":1}]`, `100000000000000000000`},
		{`{"n":"1"}`, `[{"op":"increment","path":"/n","value":1}]`, "path"},
		{`{}`, `[{"op":"increment","path":"/n","value":1}]`, "path"},
		{`{"n":1e999999}`, `[{"op":"increment","path":"/n","value":1}]`, "invalid_result"},
	} {
		actual, _ := applyText(t, example[0], example[1])
		assert.Equal(t, example[2], actual, example[1])
	}
}

func TestParsePatchRejectsMalformedPatches(t *testing.T) {
	for text, expected := range map[string]string{
		`{"a":`:                               "not JSON",
		`"text"`:                              "is a string",
		`null`:                                "is null",
		`[1]`:                                 "operation 1 of the patch: it is a number",
		`[{"path":"/a"}]`:                     `member "op"`,
		`[{"op":"ADD","path":"","value":1}]`:  `member "op"`,
		`[{"op":"add","value":1}]`:            `member "path"`,
		`[{"op":"add","path":"a","value":1}]`: "does not start with '/'",
		`[{"op":"add","path":"/a"}]`:          `needs the member "value"`,
		`[{"op":"copy","path":"/a"}]`:         `member "from"`,
		`[{"op":"remove","path":""}]`:         "use DELETE",
		`[{"op":"move","from":"/a","path":"/a/b"}]`:                           "into itself",
		`[{"op":"increment","path":"","value":"1"}]`:                          "expected a number",
		`[{"op":"increment","path":"","value":1e5000}]`:                       "more than 1000 digits",
		`[{"op":"test","path":"","value":1e99999999999}]`:                     "exponent",
		`[{"op":"add","path":"/a","value":1,"op":"remove"}]`:                  "duplicate",
		repeatOperation(MaxPatchOperations+1, `{"op":"remove","path":"/%d"}`): "limit of 1000 operations",
	} {
		_, err := ParsePatch([]byte(text))
		assert.ErrorContains(t, err, expected, "%.100s", text)
	}
}

// repeatOperation returns a JSON Patch, in which each operation's offset replaces %d.
func repeatOperation(count int, format string) string {
	operations := make([]string, count)
	for i := range operations {
		operations[i] = strings.ReplaceAll(format, "%d", strconv.Itoa(i))
	}
	return "[" + strings.Join(operations, ",") + "]"
}

func TestPatchesThatMultiplyTheWorkAreStopped(t *testing.T) {
	large := `{"a":"` + strings.Repeat("x", 500_000) + `"}`
	for _, example := range [][3]string{
		{`{"a":1}`, repeatOperation(1000, `{"op":"copy","from":"","path":"/%d"}`), "invalid_result"},
		{large, repeatOperation(3, `{"op":"copy","from":"/a","path":"/%d"}`), "invalid_result"},
		{large, repeatOperation(1000, `{"op":"copy","from":"/a","path":"/b"}`), ErrWorkLimit.Error()},
		{`{"a":{}}`, repeatOperation(200, `{"op":"copy","from":"","path":"/a"}`), "invalid_result"},
		{"[" + strings.Repeat("0,", 500_000) + "0]", repeatOperation(1000, `{"op":"move","from":"/0","path":"/1"}`), ErrWorkLimit.Error()},
	} {
		actual, work := applyText(t, example[0], example[1])
		assert.Equal(t, example[2], actual, "%.60s", example[1])
		assert.LessOrEqual(t, work.Spent, testWorkLimit+api.MaxValueBytes)
	}
}

func TestManyOperationsReadALargeDocumentOnce(t *testing.T) {
	text := "{" + strings.Trim(repeatOperation(60_000, `"k%d":0`), "[]") + "}"
	for _, patch := range []string{
		repeatOperation(1000, `{"op":"increment","path":"/k%d","value":1}`),
		"{" + strings.Trim(repeatOperation(60_000, `"k%d":1`), "[]") + "}",
	} {
		actual, work := applyText(t, text, patch)
		assert.Contains(t, actual, `"k999":1,`)
		assert.Less(t, work.Spent, 5*len(text))
	}
}

func drawTree(t *rapid.T, depth int) any {
	switch rapid.IntRange(0, min(depth, 1)*4+1).Draw(t, "kind") {
	case 0:
		return float64(rapid.IntRange(0, 2).Draw(t, "number"))
	case 1:
		return rapid.SampledFrom([]any{nil, true, `"],\`}).Draw(t, "scalar")
	case 2, 3:
		array := []any{}
		for range rapid.IntRange(0, 3).Draw(t, "length") {
			array = append(array, drawTree(t, depth-1))
		}
		return array
	default:
		object := map[string]any{}
		for range rapid.IntRange(0, 3).Draw(t, "length") {
			object[tokenGenerator.Draw(t, "name")] = drawTree(t, depth-1)
		}
		return object
	}
}

var tokenGenerator = rapid.SampledFrom([]string{"0", "0", "1", "-", "a/~"})

// updateModel returns tree with the part at path changed by operation, or false. It is the obvious implementation, on
// decoded values, and changes no argument.
func updateModel(tree any, path Pointer, operation string, value any) (updated, part any, isApplied bool) {
	if len(path) == 0 {
		return value, tree, true
	}
	token, isLast := path[0], len(path) == 1
	switch container := tree.(type) {
	case map[string]any:
		child, exists := container[token]
		container = maps.Clone(container)
		container[token], part, isApplied = updateModel(child, path[1:], operation, value)
		if isLast && operation == "remove" {
			delete(container, token)
		}
		return container, part, isApplied && (exists || (isLast && operation == "add"))
	case []any:
		index, err := strconv.Atoi(token)
		container = slices.Clone(container)
		switch isInsertion := isLast && operation == "add"; {
		case isInsertion && token == "-":
			return append(container, value), nil, true
		case isInsertion && err == nil && index <= len(container):
			return slices.Insert(container, index, value), nil, true
		case err != nil || index >= len(container):
			return nil, nil, false
		}
		container[index], part, isApplied = updateModel(container[index], path[1:], operation, value)
		if isLast && operation == "remove" {
			container = slices.Delete(container, index, index+1)
		}
		return container, part, isApplied
	default:
		return nil, nil, false
	}
}

func mergeModel(tree, patch any) any {
	members, isObject := patch.(map[string]any)
	if !isObject {
		return patch
	}
	merged := map[string]any{}
	if original, isObject := tree.(map[string]any); isObject {
		maps.Copy(merged, original)
	}
	for name, value := range members {
		if merged[name] = mergeModel(merged[name], value); value == nil {
			delete(merged, name)
		}
	}
	return merged
}

func formatTree(t *rapid.T, tree any) string {
	text, err := json.MarshalIndent(tree, "", rapid.SampledFrom([]string{"", " "}).Draw(t, "indent"))
	require.NoError(t, err)
	return string(text)
}

func TestJSONPatchAgreesWithAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree, operations := drawTree(t, 3), []any{}
		text := formatTree(t, tree)
		for range 40 {
			name := rapid.SampledFrom([]string{"add", "add", "remove", "replace", "copy", "move"}).Draw(t, "op")
			path, from := Pointer(rapid.SliceOfN(tokenGenerator, 1, 3).Draw(t, "path")), Pointer(rapid.SliceOfN(tokenGenerator, 0, 2).Draw(t, "from"))
			value := drawTree(t, 2)
			extended := append(operations, map[string]any{"op": name, "path": path.String(), "from": from.String(), "value": value})
			next, hasSource := tree, true
			switch {
			case name == "move" && len(from) < len(path) && slices.Equal(from, path[:len(from)]):
				continue
			case name == "move":
				next, value, hasSource = updateModel(tree, from, "remove", nil)
				name = "add"
			case name == "copy":
				_, value, hasSource = updateModel(tree, from, "replace", nil)
				name = "add"
			}
			next, _, isApplied := updateModel(next, path, name, value)
			actual, _ := applyText(t, text, formatTree(t, extended))
			if !hasSource || !isApplied {
				require.Equal(t, "path", actual)
				continue
			}
			require.JSONEq(t, formatTree(t, next), actual)
			tree, operations = next, extended
		}
	})
}

func TestEqualityAgreesWithAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree := drawTree(t, 2)
		other, _, isChanged := updateModel(tree, rapid.SliceOfN(tokenGenerator, 0, 2).Draw(t, "path"),
			rapid.SampledFrom([]string{"add", "remove", "replace"}).Draw(t, "op"), drawTree(t, 1))
		if !isChanged {
			other = tree
		}
		a, b := mustParse(t, formatTree(t, tree)), mustParse(t, formatTree(t, other))
		require.Equal(t, reflect.DeepEqual(tree, other), IsEqual(a, b))
		require.Equal(t, reflect.DeepEqual(tree, other), IsEqual(b, a))
	})
}

func TestLargeFieldIsNotParsedForASmallOperand(t *testing.T) {
	field := Value("[" + strings.Repeat("0,", 500_000) + "0]")
	assert.LessOrEqual(t, testing.AllocsPerRun(1, func() { IsEqual(field, Value("[0]")) }), 2.0)
}

func TestMergePatchAgreesWithAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree, patch := drawTree(t, 3), map[string]any{"0": drawTree(t, 3), "1": drawTree(t, 3)}
		actual, _ := applyText(t, formatTree(t, tree), formatTree(t, patch))
		require.JSONEq(t, formatTree(t, mergeModel(tree, patch)), actual)
	})
}

func TestConditionsCompareByValueAndType(t *testing.T) {
	// Each example is a field, an operand, and the comparisons that hold.
	for _, example := range [][3]string{
		{"1.0", "1", "EQ LE GE"}, {"12345678901234567890", "12345678901234567891", "NE LT LE"}, {"-1", "-2", "NE GT GE"},
		{`"\u00e9"`, `"z"`, "NE GT GE"}, {"1", `"1"`, "NE"}, {"null", "0", "NE"}, {"null", "null", "EQ LE GE"},
		{"false", "true", "NE LT LE"}, {"[1]", "[1.0]", "EQ"}, {"[1]", "[2]", "NE"}, {"1e99999999999", "1e999999999", "NE GT GE"},
		{"1000", "NOW", "EQ LE GE"}, {"1e3", "NOW", "EQ LE GE"}, {"1000.001", "NOW", "NE GT GE"}, {"999.9", "NOW", "NE LT LE"},
		{"-1e30", "NOW", "NE LT LE"}, {"1e99999999999", "NOW", "NE GT GE"}, {"0", "NOW", "NE LT LE"}, {"null", "NOW", "NE"},
		{`"1970-01-01T02:00:01+02:00"`, "NOW", "EQ LE GE"}, {`"1970-01-01t00:00:01.0001z"`, "NOW", "NE GT GE"}, {`"1000"`, "NOW", "NE"},
	} {
		var matched []string
		for comparison := range api.ComparisonCount {
			condition, err := ParseCondition(&api.FieldCondition{Comparison: comparison, Operand: []byte(example[1]), IsNow: example[1] == "NOW"})
			require.NoError(t, err)
			field := mustParse(t, example[0])
			if (condition.Operand == nil && field.ParseInstant().Matches(comparison, 1000)) || (condition.Operand != nil && condition.Matches(field)) {
				matched = append(matched, comparison.String())
			}
		}
		assert.Equal(t, example[2], strings.Join(matched, " "), example)
	}
}

// FuzzPatch checks that no input panics or changes the row, and that every result is a valid document.
func FuzzPatch(f *testing.F) {
	row := []byte(` {"a": [1, {"b": 2.50}], "c": {}} `)
	f.Add(row, []byte(`{"a": null, "c": {"d": {"e": 1}}}`))
	f.Add(row, []byte(`[{"op":"increment","path":"/a/1/b","value":1e1},{"op":"move","from":"/a/0","path":"/c/x"},`+
		`{"op":"copy","from":"","path":"/a/-"},{"op":"test","path":"/c","value":{"x":1}},{"op":"remove","path":"/a/0"},`+
		`{"op":"add","path":"/a/0","value":[]},{"op":"replace","path":"/c","value":"2027-01-01T00:00:00Z"}]`))
	f.Fuzz(func(t *testing.T, text, patchText []byte) {
		value, err := Parse(text)
		patch, patchErr := ParsePatch(patchText)
		if err != nil || patchErr != nil {
			return
		}
		original := bytes.Clone(text)
		value.ParseInstant()
		if result, err := patch.Apply(text, &Work{Limit: 1 << 20}); err == nil {
			mustParse(t, string(result))
		}
		require.Equal(t, original, text)
	})
}

func BenchmarkPatch(b *testing.B) {
	for _, elementCount := range []int{10, 10_000} {
		elements := repeatOperation(elementCount, `{"number":"TGHU%d","type":"40HC","weight_kg":21500.50,"seal":"A8842%d","hazardous":false}`)
		text := []byte(`{"reference":"B1","containers":` + elements + `,"teu":4,"status":"HELD"}`)
		b.Run(fmt.Sprintf("%dB", len(text)), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, err := Parse(text)
				patch, _ := ParsePatch([]byte(`[{"op":"increment","path":"/teu","value":2}]`))
				_, applyErr := patch.Apply(text, &Work{Limit: testWorkLimit})
				require.NoError(b, errors.Join(err, applyErr))
			}
		})
	}
}

func BenchmarkCondition(b *testing.B) {
	row := Value(`{"reference":"B1","route":{"from":"FIHEL","to":"NLRTM","legs":[1,2,3]},"teu":4,"status":"HELD"}`)
	for name, example := range map[string][2]string{
		"string": {"/status", `"HELD"`}, "object": {"/route", `{"to":"NLRTM","from":"FIHEL","legs":[1,2,3]}`},
	} {
		source := &api.FieldCondition{Pointer: []byte(example[0]), Comparison: api.Equal, Operand: []byte(example[1])}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				condition, err := ParseCondition(source)
				if field, _ := row.Lookup(condition.Pointer); err != nil || !condition.Matches(field) {
					b.Fatal("expected a match", err)
				}
			}
		})
	}
}
