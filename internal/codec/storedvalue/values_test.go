package storedvalue

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func encodeValue(codec *Codec, value []byte) []byte {
	request := api.Request{Operations: []api.Operation{{Table: []byte("t"), Value: value}}}
	codec.EncodeRequest(&request)
	return request.Operations[0].Value
}

func generateDocument(random *rand.Rand) []byte {
	return fmt.Appendf(nil, `{"reference":"%d","customer_account":%d,"status":"confirmed","origin_port":"FIHEL",`+
		`"destination_port":"NLRTM","gross_weight_kg":%d,"commodity":"sawn timber"}`, random.Uint32(), random.IntN(60000),
		random.IntN(28000))
}

func generateSamples(generate func(*rand.Rand) []byte) (samples [][]byte) {
	random := rand.New(rand.NewPCG(1, 2))
	for range sampleCount {
		samples = append(samples, generate(random))
	}
	return samples
}

func FuzzRoundTrip(f *testing.F) {
	codec, samples := NewCodec(nil), generateSamples(generateDocument)
	data, err := trainDictionary(1, true, samples, codec.plain)
	require.NoError(f, err)
	trained, err := newDictionary(data)
	require.NoError(f, err)
	for _, seed := range [][]byte{
		{}, []byte("41"), framePrefix, samples[0], trained.encode(nil, samples[0]), make([]byte, api.MaxValueBytes),
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		for _, stored := range [][]byte{encodeValue(codec, value), trained.encode(nil, value)} {
			decoded, err := trained.decode(nil, stored)
			require.NoError(t, err)
			require.True(t, bytes.Equal(value, decoded))
			require.Len(t, value, GetSize(stored))
			require.NoError(t, CheckSizes([]api.Operation{{Value: stored}}))
		}
	})
}

func TestTrainedDictionaryIsUsedAfterActivationDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := &metadata.State{Tables: []metadata.Table{{ID: 1, Name: "t"}}}
		writer := NewCodec(func(command metadata.Command) error {
			state.Tables[0].Dictionaries = []metadata.Dictionary{command.AddDictionary.Dictionary}
			state.LastDictionary = 1
			return nil
		})
		writer.SetState(state)
		random := rand.New(rand.NewPCG(1, 2))
		for range firstRound + sampleCount {
			encodeValue(writer, generateDocument(random))
		}
		synctest.Wait()
		writer.SetState(state)

		value, reader := generateDocument(random), NewCodec(nil)
		early := encodeValue(writer, value)
		_, err := reader.Decode(early)
		require.Nil(t, err)
		time.Sleep(activationDelay)
		stored := encodeValue(writer, value)
		require.Less(t, len(stored), len(early)*3/4)
		_, err = reader.Decode(stored)
		require.Equal(t, api.CodeRefused, err.Code)
		reader.SetState(state)
		decoded, err := reader.Decode(stored)
		require.Nil(t, err)
		require.Equal(t, value, decoded)
	})
}

func TestDegenerateSamplesGiveNoDictionary(t *testing.T) {
	checkDegenerateSamples(t, true)
	checkDegenerateSamples(t, false)
}

func checkDegenerateSamples(t *testing.T, isStructure bool) {
	_, err := trainDictionary(1, isStructure, generateSamples(func(random *rand.Rand) []byte {
		value := make([]byte, 200)
		for i := range value {
			value[i] = byte(random.Uint32())
		}
		return value
	}), NewCodec(nil).plain)
	require.Error(t, err)
	t.Log(err)
}
