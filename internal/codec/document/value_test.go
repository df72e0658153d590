package document

import (
	"encoding/json"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func mustParse(t require.TestingT, text string) Value {
	value, err := Parse([]byte(text))
	require.NoError(t, err, text)
	return value
}

func mustParsePointer(t require.TestingT, text string) Pointer {
	pointer, err := ParsePointer(text)
	require.NoError(t, err, text)
	return pointer
}

func TestParseRejectsInvalidText(t *testing.T) {
	for text, expected := range map[string]string{
		"":                   "the text is empty",
		" \n":                "the text is empty",
		`{not json`:          "at byte 1",
		`{"a":1,"\u0061":2}`: "duplicate object member name",
		"\"\xff\"":           "invalid UTF-8",
		`"\ud800"`:           "surrogate",
		`1 2`:                "at byte 2: text follows the value",
		`[1,]`:               "invalid character",
		`01`:                 "text follows the value",
		strings.Repeat("[", MaxDepth+1) + strings.Repeat("]", MaxDepth+1): "nested more than 128 deep",
		strings.Repeat("[", 1<<20):                                        "nested more than 128 deep",
	} {
		_, err := Parse([]byte(text))
		assert.ErrorContains(t, err, expected, "%.40q", text)
	}
}

func TestParseAcceptsTextAtTheLimits(t *testing.T) {
	assert.Equal(t, Value(`{ "a" : 1 }`), mustParse(t, " { \"a\" : 1 }\r\n"))
	mustParse(t, strings.Repeat("[", MaxDepth)+strings.Repeat("]", MaxDepth))
	mustParse(t, `["\"`+strings.Repeat("[", 2*MaxDepth)+`"`+strings.Repeat(",[]", 2*MaxDepth)+"]")
}

func TestLookupFollowsRFC6901(t *testing.T) {
	document := mustParse(t, `{ "foo": ["bar", {"x": [1.10 , 2]}], "": 0, "a/b": 1, "k\"l": 6, "m~n": 8, "\u00e9": "]}", "0": true }`)
	for pointer, expected := range map[string]string{
		"": string(document), "/foo/0": `"bar"`, "/foo/1/x/0": "1.10", "/foo/1/x": "[1.10 , 2]", "/": "0", "/a~1b": "1",
		`/k"l`: "6", "/m~0n": "8", "/é": `"]}"`, "/0": "true",
		"/foo/2": "", "/foo/-": "", "/foo/01": "", "/foo/+1": "", "/foo/": "", "/foo/0/0": "", "/missing": "",
	} {
		parsed := mustParsePointer(t, pointer)
		assert.Equal(t, pointer, parsed.String())
		value, isFound := document.Lookup(parsed)
		assert.Equal(t, expected != "", isFound, pointer)
		if !isFound {
			expected = "null"
		}
		assert.Equal(t, expected, string(value), pointer)
	}
	for _, pointer := range []string{"status", "/a~", "/a~2", "/\xff", "/" + strings.Repeat("a", MaxPointerBytes)} {
		_, err := ParsePointer(pointer)
		assert.ErrorContains(t, err, "pointer", pointer)
	}
}

func TestProjectionIsKeyedByPointer(t *testing.T) {
	projection, err := ParseProjection([]string{"/b/0", "/missing", `/"`, "/b/0"})
	require.NoError(t, err)
	output, err := projection.Append(nil, mustParse(t, `{"\"": "x", "b": [1.10]}`))
	require.NoError(t, err)
	assert.Equal(t, `{"/b/0":1.10,"/missing":null,"/\"":"x"}`, string(output))

	projection, err = ParseProjection([]string{"", "/0", "/0/0", "/0/0/0", "/0/0/0/0"})
	require.NoError(t, err)
	_, err = projection.Append(nil, mustParse(t, `[[[["`+strings.Repeat("x", 1<<20-16)+`"]]]]`))
	assert.ErrorContains(t, err, "exceed the limit")
}

func TestEqualityIgnoresSpellingAndMemberOrder(t *testing.T) {
	for _, pair := range [][2]string{
		{"1", "1.0"}, {"-0", "0e7"}, {"100", "1E+2"}, {`"é"`, `"\u00e9"`}, {`{"a":[1,{}],"b":null}`, `{ "b":null, "\u0061":[1.0,{ }]}`},
	} {
		assert.True(t, IsEqual(mustParse(t, pair[0]), mustParse(t, pair[1])), pair)
	}
	for _, pair := range [][2]string{
		{"12345678901234567890", "12345678901234567891"}, {"1", `"1"`}, {"true", "false"}, {"[1,2]", "[2,1]"}, {"[]", "{}"},
		{`{"a":1}`, `{"b":1}`}, {`{"a":null}`, `{}`}, {"1e999999999", "1e99999999999999999999"}, {"0", "1e-99999999999999999999"},
	} {
		assert.False(t, IsEqual(mustParse(t, pair[0]), mustParse(t, pair[1])), pair)
	}
	_, err := ParseOperand([]byte(`{"1e9999999999":[1,-1e1000000000]}`))
	assert.ErrorIs(t, err, errExponent)
}

var numberGenerator = rapid.StringMatching(`-?(0|[1-9][0-9]{0,24})(\.[0-9]{1,24})?([eE][-+]?[0-9]{1,2})?`)

func parseRational(text string) *big.Rat {
	rational, _ := new(big.Rat).SetString(text)
	return rational
}

func TestNumbersAgreeWithRationalArithmetic(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := numberGenerator.Draw(t, "a"), numberGenerator.Draw(t, "b")
		require.Equal(t, parseRational(a).Cmp(parseRational(b)), Compare(mustParse(t, a), mustParse(t, b)))
		var sum Sum
		require.NoError(t, sum.Add(Value(a)))
		require.NoError(t, sum.Add(Value(b)))
		direct, err := addNumbers(Value(a), Value(b))
		require.NoError(t, err)
		require.Equal(t, sum.GetValue(), direct)
		actual := parseRational(string(mustParse(t, string(sum.GetValue()))))
		require.Zero(t, actual.Cmp(new(big.Rat).Add(parseRational(a), parseRational(b))))
	})
}

func TestSumKeepsDecimalsAndRejectsHugeTerms(t *testing.T) {
	for _, example := range [][3]string{
		{"1.10", "1", "2.10"}, {"0.1", "0.2", "0.3"}, {"1e3", "1", "1001"}, {"0.05", "-0.1", "-0.05"}, {"1", "-1", "0"},
	} {
		var sum Sum
		require.NoError(t, sum.Add(Value(example[0])))
		require.NoError(t, sum.Add(Value(example[1])))
		assert.Equal(t, example[2], string(sum.GetValue()))
	}
	for _, term := range []string{"1e1000", "1e-1001", "1e999999999", "0e-99999999999999999999", strings.Repeat("9", 1<<20)} {
		assert.ErrorIs(t, new(Sum).Add(Value(term)), errSumDigits, "%.20s", term)
	}
}

// Each text is a valid one with a few bytes changed.
func TestPlainScannerAcceptsOnlyWhatTheFullParserAccepts(t *testing.T) {
	const characters = "\"\"\\\\{}[]|:, \n\x00\x1f\x7f\x80\xc3\xed\xa0-+.0019eEuadDn/"
	random, acceptedCount := rand.New(rand.NewPCG(1, 2)), 0
	texts := []string{
		`{"a":1,"b":{"a":[true,false,null],"c":-0.5e+10},"long name a":"\"]\\","long name d":"é\u00e9\ua800", "d" : [ ] }`,
		`["text of more than two words {[|", {}, 10, 0, 1.0E1, "\\\\\"", {"a":{"a":0},"d":0,"\u0065":0}]`,
		`{"a":0,"d":0,"e":0}`, `"\n"`, ` -10 `, strings.Repeat("[", MaxDepth) + "0,0" + strings.Repeat("]", MaxDepth),
	}
	for range 300_000 {
		text := []byte(texts[random.IntN(len(texts))])
		for range random.IntN(4) {
			offset, character := random.IntN(len(text)), characters[random.IntN(len(characters))]
			text = slices.Replace(text, offset, offset+random.IntN(2), []byte{character}[:random.IntN(2)]...)
		}
		if checkPlainValue(t, text) {
			acceptedCount++
		}
	}
	require.Greater(t, acceptedCount, 50_000)
	require.Nil(t, findPlainValue([]byte(strings.Repeat("[", MaxDepth+1)+strings.Repeat("]", MaxDepth+1))))
}

func checkPlainValue(t *testing.T, text []byte) (isAccepted bool) {
	expected, err := parseFully(text)
	value := findPlainValue(text)
	if value != nil && (err != nil || string(value) != string(expected)) {
		t.Fatalf("the plain scanner accepts %q, for which the full parser has %q and error %v", text, expected, err)
	}
	if err == nil && skipValue(append(slices.Clone(expected), `,"]}",[]]}`...), 0) != len(expected) {
		t.Fatalf("skipValue misses the end of %q", expected)
	}
	return value != nil
}

// FuzzParse checks the functions that trust Parse against encoding/json.
func FuzzParse(f *testing.F) {
	f.Add([]byte(`{"a": [1, -2.5e3, {"b\\": "\"]"}], "c": null}`), "/a/2/b\\")
	f.Fuzz(func(t *testing.T, text []byte, pointerText string) {
		checkPlainValue(t, text)
		value, err := ParseOperand(text)
		pointer, pointerErr := ParsePointer(pointerText)
		if err != nil || pointerErr != nil {
			return
		}
		require.True(t, json.Valid(text))
		require.Equal(t, pointerText, pointer.String())
		require.Equal(t, len(value), skipValue(value, 0))
		require.True(t, IsEqual(value, value))
		part, _ := value.Lookup(pointer)
		require.True(t, json.Valid(part))
	})
}
