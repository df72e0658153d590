package document

import (
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func measureAllocatedBytes(work func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func formatWideObject(memberCount int, format string) string {
	return "{" + strings.Trim(repeatOperation(memberCount, format), "[]") + "}"
}

func TestLargeValuesAreComparedAndPatchedWithoutATree(t *testing.T) {
	array, object := "["+strings.Repeat("0,", 500_000)+"0]", formatWideObject(90_000, `"%d":0`)
	for _, text := range []string{array, object} {
		value := Value(text)
		allocatedBytes := measureAllocatedBytes(func() {
			operand, err := ParseOperand(value)
			require.NoError(t, err)
			require.True(t, IsEqual(value, operand))
		})
		assert.Less(t, allocatedBytes, ScratchFactor*len(text), "%.20s", text)
	}
	for _, example := range [][2]string{
		{array, `[{"op":"replace","path":"/7","value":1}]`}, {object, repeatOperation(1000, `{"op":"remove","path":"/%d"}`)},
		{object, formatWideObject(90_000, `"%d":1`)},
	} {
		text := []byte(example[0])
		patch, err := ParsePatch([]byte(example[1]))
		require.NoError(t, err)
		allocatedBytes := measureAllocatedBytes(func() { _, err = patch.Apply(text, &Work{Limit: testWorkLimit}) })
		require.NoError(t, err)
		assert.Less(t, allocatedBytes, 8*len(text), "%.40s", example[1])
	}
}

// drawSpelling returns tree with its members in any order, and some characters of their names escaped.
func drawSpelling(t *rapid.T, tree any) string {
	var children []string
	switch container := tree.(type) {
	case []any:
		for _, element := range container {
			children = append(children, drawSpelling(t, element))
		}
		return "[" + strings.Join(children, " ,") + "]"
	case map[string]any:
		for _, name := range []string{"0", "1", "-", "a/~"} {
			if member, exists := container[name]; exists {
				escaped := fmt.Sprintf(`\u%04x%s`, name[0], name[1:])
				children = append(children, `"`+rapid.SampledFrom([]string{name, escaped}).Draw(t, "name")+`" : `+drawSpelling(t, member))
			}
		}
		return "{ " + strings.Join(rapid.Permutation(children).Draw(t, "order"), ",") + "}"
	default:
		text, err := json.Marshal(tree)
		require.NoError(t, err)
		return string(text)
	}
}

func TestEqualityIgnoresTheOrderOfMembersAtAnyDepth(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree := drawTree(t, 3)
		other, _, isChanged := updateModel(tree, rapid.SliceOfN(tokenGenerator, 1, 3).Draw(t, "path"), "remove", nil)
		text := mustParse(t, drawSpelling(t, tree))
		require.True(t, IsEqual(text, mustParse(t, drawSpelling(t, tree))))
		if isChanged {
			otherText := mustParse(t, drawSpelling(t, other))
			require.False(t, IsEqual(text, otherText) || IsEqual(otherText, text))
		}
	})
}

func TestLargeTextHasTheSameRepeatedNamesAsASmallOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := strings.ReplaceAll(drawSpelling(t, drawTree(t, 3)), `"1"`, `"0"`)
		_, expected := Parse([]byte(text))
		_, actual := Parse(slices.Concat([]byte(text), slices.Repeat([]byte(" "), maxSmallTextBytes)))
		require.Equal(t, fmt.Sprint(expected), fmt.Sprint(actual))
	})
}

func TestPanicOfACheckIsAnError(t *testing.T) {
	assert.ErrorContains(t, CheckOperation(nil), "internal error")
}
