package index

import (
	"bytes"
	"cmp"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/metadata"
)

// ascendingValues holds groups of equal values.
var ascendingValues = [][]string{
	{"null"}, {"false"}, {"true"}, {"-1e32000"}, {"-100000000000000000001"}, {"-1e20", "-100000000000000000000"}, {"-12.05"},
	{"-12"}, {"-1.01"}, {"-1"}, {"-1e-32000"}, {"0", "-0", "0.000", "0e99999999999"}, {"1e-32000"}, {"0.1", "1E-1"},
	{"1", "1.0", "10e-1"}, {"1.001"}, {"1.1", "1.10"}, {"9"}, {"10"}, {"99"}, {"9007199254740992"}, {"9007199254740993"},
	{"9.9e32000"}, {`""`}, {`"\u0000"`}, {`"\u0000\u0000"`}, {`"\u0001"`}, {`"\u0002"`}, {`"a"`, `"\u0061"`}, {`"a\u0000"`},
	{`"ab"`}, {`"é"`, `"\u00e9"`}, {`"\uffff"`}, {`"😀"`, `"\ud83d\ude00"`},
}

func newDefinition(isUnique bool, fields ...string) *Definition {
	return NewDefinition(&metadata.Table{ID: 2, Index: &metadata.Index{Name: "i", Fields: fields, IsUnique: isUnique}})
}

func listEntries(t testing.TB, d *Definition, rowKey, text string) ([]Entry, error) {
	value, err := document.Parse([]byte(text))
	require.NoError(t, err)
	return d.AppendEntries(nil, []byte(rowKey), value)
}

func TestKeysSortAsTheirFields(t *testing.T) {
	d := newDefinition(false, "/0", "/1")
	for i, lefts := range ascendingValues {
		for j, rights := range ascendingValues {
			// The later field and the row's key must not outweigh the first field.
			left, err := listEntries(t, d, "\xff\x00", "["+lefts[0]+`,"z"]`)
			require.NoError(t, err)
			require.Equal(t, "\xff\x00", string(left[0].GetRowKey()))
			for _, text := range rights {
				right, err := listEntries(t, d, "\x00", "["+text+",null]")
				require.NoError(t, err)
				require.Equal(t, cmp.Or(cmp.Compare(i, j), 1), bytes.Compare(left[0].Key, right[0].Key), "%s, %s", lefts[0], text)
			}
		}
	}
}

// FuzzFieldOrder compares numbers with math/big, which shares no code with the encoding.
func FuzzFieldOrder(f *testing.F) {
	for i := 1; i < len(ascendingValues); i++ {
		f.Add(ascendingValues[i-1][0], ascendingValues[i][0], []byte{byte(i)})
	}
	d := newDefinition(false, "")
	f.Fuzz(func(t *testing.T, leftText, rightText string, rowKey []byte) {
		var values [2]document.Value
		var keys [2][]byte
		for i, text := range []string{leftText, rightText} {
			var err error
			if values[i], err = document.Parse([]byte(text)); err != nil {
				return
			}
			entries, err := d.AppendEntries(nil, rowKey, values[i])
			if err != nil {
				return
			}
			keys[i] = entries[0].Key
			require.Equal(t, string(rowKey), string(entries[0].GetRowKey()))
		}
		expected := document.Compare(values[0], values[1])
		left, isLeftNumber := new(big.Rat).SetString(string(values[0]))
		if right, isRightNumber := new(big.Rat).SetString(string(values[1])); isLeftNumber && isRightNumber {
			expected = left.Cmp(right)
		}
		require.Equal(t, expected, bytes.Compare(keys[0], keys[1]))
	})
}

func TestBoundsSelectExactlyTheValuesOfTheirType(t *testing.T) {
	getType := func(text string) document.Kind {
		return document.Value(strings.Replace(text, "true", "false", 1)).GetKind()
	}
	for _, isUnique := range []bool{false, true} {
		d := newDefinition(isUnique, "/0", "/1")
		for i, bounds := range ascendingValues {
			bound, equal := []byte(bounds[len(bounds)-1]), [][]byte{[]byte("7")}
			for j, values := range ascendingValues {
				isSameType := getType(bounds[0]) == getType(values[0])
				for b, expected := range map[*Bounds]bool{
					{}:                                    true,
					{Equal: equal}:                        true,
					{Equal: [][]byte{[]byte("7.01")}}:     false,
					{Equal: append(equal, bound)}:         j == i,
					{Equal: equal, GreaterOrEqual: bound}: isSameType && j >= i,
					{Equal: equal, Greater: bound}:        isSameType && j > i,
					{Equal: equal, LessOrEqual: bound}:    isSameType && j <= i,
					{Equal: equal, Less: bound}:           isSameType && j < i,
					{Equal: equal, GreaterOrEqual: bound, LessOrEqual: []byte("1")}: isSameType && j >= i &&
						getType(values[0]) == document.KindNumber && document.Compare([]byte(values[0]), []byte("1")) <= 0,
				} {
					request := api.Request{Kind: api.KindQuery, Query: new(api.Query), Limit: 1}
					require.NoError(t, b.ApplyTo(&request))
					require.Nil(t, request.Validate())
					require.Greater(t, string(request.Key), string(ProgressKey))
					entries, _ := listEntries(t, d, "\xff", "[7,"+values[0]+"]")
					key := string(entries[0].Key)
					require.Equal(t, expected, string(request.Key) <= key && key < string(request.End), "%s in %q", values[0], *b)
				}
			}
		}
	}
}

func TestInvalidBoundsAreRejected(t *testing.T) {
	one := []byte("1")
	for message, b := range map[string]Bounds{
		"needs double quotes": {Equal: [][]byte{[]byte("CONFIRMED")}},
		"is an array":         {Less: []byte("[]")},
		"is not JSON":         {Less: []byte{}},
		"GE and GT":           {GreaterOrEqual: one, Greater: one},
		"LE and LT":           {LessOrEqual: one, Less: one},
		"bounds for 9 fields": {Equal: slices.Repeat([][]byte{one}, 8), Less: one},
		`CURSOR "!"`:          {Cursor: []byte("!")},
		`CURSOR "AA"`:         {Cursor: EncodeCursor(ProgressKey, nil, api.ClusterVersion5)},
		`CURSOR "QA"`:         {Equal: [][]byte{one}, Cursor: EncodeCursor([]byte{stringTag}, nil, api.ClusterVersion5)},
	} {
		require.ErrorContains(t, b.ApplyTo(&api.Request{Query: new(api.Query)}), message)
	}
}

func TestCursorBelongsToOneIndexOfOneTable(t *testing.T) {
	newQuery := func(table, index string) *api.Request {
		return &api.Request{Table: []byte(table), Query: &api.Query{Index: index}}
	}
	next := []byte{stringTag, 'k'}
	for _, version := range []int{api.ClusterVersion5, api.ClusterVersion6} {
		request := newQuery("bookings", "by_price")
		require.NoError(t, (&Bounds{Cursor: EncodeCursor(next, request, version)}).ApplyTo(request))
		require.Equal(t, next, request.Key)
		require.Empty(t, EncodeCursor(nil, request, version))
	}
	bounds := Bounds{Cursor: EncodeCursor(next, newQuery("bookings", "by_price"), api.ClusterVersion6)}
	for _, other := range []*api.Request{newQuery("bookings", "by_teu"), newQuery("quotes", "by_price")} {
		require.ErrorContains(t, bounds.ApplyTo(other), "is not the next of a page of this query")
	}
}

func TestWildcardYieldsEachDistinctElement(t *testing.T) {
	d := newDefinition(true, "/port", "/containers/*/number")
	for text, expected := range map[string][]bool{
		`{"port":1}`: nil, `{"containers":[]}`: nil, `{"containers":null}`: nil, `7`: nil,
		`{"port":1,"containers":[{"number":2},{"number":1},{"number":2.0}]}`: {true, true},
		`{"port":1,"containers":[{"number":2},{},3]}`:                        {false, true},
		`{"containers":[{"number":2}]}`:                                      {false},
	} {
		entries, err := listEntries(t, d, "row", text)
		require.NoError(t, err)
		var areUnique []bool
		for _, entry := range entries {
			require.Equal(t, "row", string(entry.GetRowKey()))
			areUnique = append(areUnique, entry.IsUnique())
		}
		require.Equal(t, expected, areUnique, text)
	}
}

func TestRejectedValuesNameTheFieldAndNothingOfTheRow(t *testing.T) {
	d := newDefinition(false, "/a", "/b/*")
	longest := `"` + strings.Repeat("s", api.MaxIndexedBytes) + `"`
	for text, message := range map[string]string{
		`{"a":{"secret":1},"b":[1]}`: `field "/a" is an object`,
		`{"b":[["secret"]]}`:         `field "/b/*" is an array`,
		`{"b":"secret"}`:             `field "/b" is a string; expected an array`,
		`{"b":[1e32001]}`:            "exponent", `{"b":[1e-32001]}`: "exponent", `{"b":[1e99999999999999999999]}`: "exponent",
		`{"b":["secret` + longest[1:] + `]}`:                                  "518 bytes exceeds the limit of 512",
		`{"b":[` + strings.Repeat("1", 513) + `]}`:                            "513 digits",
		`{"b":[` + strings.Repeat("1,", api.MaxIndexedElements) + `1]}`:       "the limit is 1000 elements",
		fmt.Sprintf(`{"a":%s,"b":[%s1]}`, longest, strings.Repeat("1,", 200)): "98304 bytes",
	} {
		entries, err := listEntries(t, d, "row", text)
		require.ErrorContains(t, err, message)
		require.NotContains(t, err.Error(), "secret")
		require.Empty(t, entries)
	}
}

func TestInvalidFieldsAreRejected(t *testing.T) {
	for _, fields := range [][]string{nil, {"status"}, {"/a", "/a"}, {"/*/*"}, {"/a/*", "/b/*"}, make([]string, 9)} {
		require.Error(t, ValidateFields(fields), fields)
	}
	require.NoError(t, ValidateFields([]string{"", "/a/*/b", "/a~1b"}))
}

func TestProgressRoundTrip(t *testing.T) {
	progress := Progress{IsReady: true, NextKey: []byte("\x00k"), RowCount: 1 << 40, Percent: 99}
	require.Equal(t, progress, DecodeProgress(progress.Encode()))
	require.Equal(t, Progress{}, DecodeProgress(nil))
}

func TestRowHasTheFieldsOfAPlainLookup(t *testing.T) {
	definitions := []*Definition{newDefinition(false, "/b/c", "/0"), newDefinition(false, "", "/a/*", "/b"), newDefinition(false, "")}
	var names []string
	for _, d := range definitions {
		names = d.AppendMemberNames(names)
	}
	for _, text := range []string{`{}`, `[1]`, `"b"`, `{"x":{"a":1},"\u0062":{"c":2},"a":[3],"0":4,"y":5}`, `{ "b" : null }`} {
		for _, d := range definitions {
			row := NewRow(document.Value(text), names, nil)
			require.Equal(t, d.LookupFields(&Row{value: document.Value(text)}), d.LookupFields(&row), text)
		}
	}
}
