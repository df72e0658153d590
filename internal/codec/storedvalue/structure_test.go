package storedvalue

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

func TestSplitStructureKeepsOnlyGenericFieldsAndPunctuation(t *testing.T) {
	for document, expected := range map[string][]string{
		`{"customerId":"status","tags":[1,2],"note":null}`: {`{"customerId":"`, `","tags":[`, `,`, `],"note":null}`},
		`{"jane_doe": {"total": 5}, "acct4711": true}`:     {`{"`, `": {"total": `, `}, "`, `": `, `}`},
		`{"name":"a\",\"name\":\"b","city":"Hels`:          {`{"name":"`, `","city":`, ``},
		`name=Jane account`:                                {``, ` `, ``},
	} {
		require.Equal(t, expected, splitStructure(document), document)
	}
}

func FuzzStructureHoldsNoData(f *testing.F) {
	f.Add(`{"name":"Jane","jane":{"line1":12345,"x":null}}`)
	longNumber := regexp.MustCompile(`\d\d`)
	f.Fuzz(func(t *testing.T, document string) {
		for _, fragment := range splitStructure(document) {
			require.NotRegexp(t, longNumber, fragment)
			for text := range strings.FieldsFuncSeq(fragment, func(r rune) bool {
				return strings.ContainsRune(punctuation+`"`, r)
			}) {
				require.True(t, isGenericField(strings.ReplaceAll(text, "null", "id")), "%q in %q", text, fragment)
			}
		}
	})
}

// generatePersonalDocument has the same person in values and in field names.
func generatePersonalDocument(random *rand.Rand) []byte {
	return fmt.Appendf(nil, `{"customer_name":"Zebulon Quackenbush","account_number":8812345600000785,"permissions":`+
		`{"quackenbush":true,"zebulon@example.org":%d,"8812345600000785":1},"transaction_reference":"%d"}`, random.IntN(99),
		random.Uint32())
}

// trainTable writes enough values for one round of training, and returns the stored form of a later one.
func trainTable(state *metadata.State) (stored []byte) {
	codec := NewCodec(func(command metadata.Command) error {
		state.LastDictionary++
		state.Tables[0].Dictionaries = append(state.Tables[0].Dictionaries, command.AddDictionary.Dictionary)
		return nil
	})
	codec.SetState(state)
	random := rand.New(rand.NewPCG(1, 2))
	for range firstRound + sampleCount {
		encodeValue(codec, generatePersonalDocument(random))
	}
	synctest.Wait()
	codec.SetState(state)
	time.Sleep(activationDelay)
	return encodeValue(codec, generatePersonalDocument(random))
}

func TestLeaderEncodesWithADictionaryOnlyOnceAValueHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := &metadata.State{Tables: []metadata.Table{{ID: 1, Name: "t"}}}
		stored, leader := trainTable(state), NewCodec(nil)
		leader.SetState(state)
		value := generatePersonalDocument(rand.New(rand.NewPCG(3, 4)))
		require.Zero(t, GetDictionaryID(leader.EncodeRow([]byte("t"), value)))
		_, err := leader.Decode(stored)
		require.Nil(t, err)
		require.Equal(t, state.LastDictionary, GetDictionaryID(leader.EncodeRow([]byte("t"), value)))
		require.Zero(t, GetDictionaryID(leader.EncodeRow([]byte("other"), value)))

		state.Tables[0].DictionaryMode = metadata.DictionaryNone
		leader.SetState(state)
		require.Zero(t, GetDictionaryID(leader.EncodeRow([]byte("t"), value)))
	})
}

func TestOnlyTheContentModeKeepsTextOfRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := &metadata.State{Tables: []metadata.Table{{ID: 1, Name: "t", DictionaryMode: metadata.DictionaryNone}}}
		table := &state.Tables[0]
		require.Zero(t, GetDictionaryID(trainTable(state)))
		require.Empty(t, table.Dictionaries)

		table.DictionaryMode = metadata.DictionaryContent
		withContent := trainTable(state)
		require.EqualValues(t, 1, GetDictionaryID(withContent))
		require.True(t, bytes.Contains(table.Dictionaries[0].Data, []byte("ckenbush")))

		table.DictionaryMode = ""
		require.EqualValues(t, 2, GetDictionaryID(trainTable(state)))
		structure, err := zstd.InspectDictionary(table.Dictionaries[1].Data)
		require.NoError(t, err)
		require.Equal(t, punctuation+`{"customer_name":"","account_number":,"permissions":{"},"transaction_reference":"`,
			string(structure.Content()))

		purger, reader := NewPurger(state), NewCodec(nil)
		require.Equal(t, table.Dictionaries[1:], purger.State.Tables[0].Dictionaries)
		expected, decodeErr := purger.codec.Decode(withContent)
		require.Nil(t, decodeErr)
		converted, err := purger.Convert(withContent)
		require.NoError(t, err)
		reader.SetState(purger.State)
		actual, decodeErr := reader.Decode(converted)
		require.Nil(t, decodeErr)
		require.Equal(t, expected, actual)
	})
}
