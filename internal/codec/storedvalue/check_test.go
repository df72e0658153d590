package storedvalue

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// newTrainedState has the tables "t", which no longer allows its dictionary 1, and "u".
func newTrainedState(t testing.TB) (state *metadata.State, stored []byte) {
	samples := generateSamples(generateDocument)
	data, err := trainDictionary(1, false, samples, NewCodec(nil).plain)
	require.NoError(t, err)
	trained, err := newDictionary(data)
	require.NoError(t, err)
	return &metadata.State{LastDictionary: 1, Tables: []metadata.Table{
		{ID: 1, Name: "t", Dictionaries: []metadata.Dictionary{{ID: 1, Data: data}}}, {ID: 2, Name: "u"},
	}}, trained.encode(nil, samples[0])
}

// Whatever a link accepts has the size that it states or gives a permanent error, and stops no backup.
func FuzzUntrustedStoredForm(f *testing.F) {
	state, stored := newTrainedState(f)
	purger, reader := NewPurger(state), NewCodec(nil)
	reader.SetState(purger.State)
	short, long := reader.plain.encode(nil, framePrefix), reader.plain.encode(nil, make([]byte, api.MaxValueBytes))
	for _, seed := range [][]byte{
		stored, stored[:len(stored)-3], long, slices.Concat(short, long[1:]), slices.Concat(short, short[1:]),
		[]byte(truncatedFrame),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, stored []byte) {
		if CheckSizes([]api.Operation{{Value: stored}}) != nil || GetDictionaryID(stored) > 1 {
			return // The leader refuses a dictionary of no table.
		}
		expected, expectedErr := purger.codec.Decode(stored)
		converted, err := purger.Convert(stored)
		require.NoError(t, err)
		actual, actualErr := reader.Decode(converted)
		if expectedErr != nil {
			require.Equal(t, []api.Code{api.CodeErr, api.CodeErr}, []api.Code{expectedErr.Code, actualErr.Code})
			return
		}
		require.Nil(t, actualErr)
		require.Equal(t, string(expected), string(actual))
		require.Len(t, expected, GetSize(stored))
	})
}

func TestSamplesUseNoDictionaryOfAnotherTable(t *testing.T) {
	state, stored := newTrainedState(t)
	state.Tables[0].DictionaryMode = metadata.DictionaryContent
	codec := NewCodec(func(metadata.Command) error { return nil })
	codec.SetState(state)
	for name, expectedCount := range map[string]int{"t": 1, "u": 0} {
		codec.SampleStored(slices.Repeat([]api.Operation{{Table: []byte(name), Value: stored}}, firstRound))
		require.Len(t, codec.catalog.Load().tables[name].sampler.samples, expectedCount, name)
	}
}

// Release 0.3.0 could store a value that fails to decode.
func TestErrorOfADamagedRowNamesItsKey(t *testing.T) {
	damaged := slices.Concat(framePrefix, []byte("\x20\x05damaged"))
	response := api.Response{Rows: []api.Row{{Key: []byte("a")}, {Key: []byte("k"), Value: damaged}}}
	NewCodec(nil).DecodeResponse(&response)
	require.Contains(t, response.Error.FormatReply(), `ERR key "k": the stored value cannot be decompressed`)
}
