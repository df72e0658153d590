package smallzstd

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

const testContent = `{"reference":"","customer":,"status":"confirmed","items":[{"name":"","quantity":}]}`

func generateDocument(random *rand.Rand) []byte {
	document := fmt.Appendf(nil, `{"reference":"%d","customer":%d,"status":"confirmed","items":[`,
		random.Uint64(), random.IntN(60000))
	for range 1 + random.IntN(40) {
		document = fmt.Appendf(document, `{"name":"%x","quantity":%d},`, random.Uint32(), random.IntN(1000))
	}
	return append(document, "]}"...)
}

func generateDocuments(count int) (documents [][]byte) {
	random := rand.New(rand.NewPCG(1, uint64(count)))
	for range count {
		documents = append(documents, generateDocument(random))
	}
	return documents
}

// drawLength is uniform in the logarithm, so that it reaches every length symbol and every header size.
func drawLength(random *rand.Rand, limit int) int {
	return int(math.Pow(float64(limit+1), random.Float64()))
}

// generateMixture alternates literals of a random alphabet with copies from content and from itself.
func generateMixture(random *rand.Rand, content []byte, size int) []byte {
	window := bytes.Clone(content)
	firstSymbol, symbolCount := random.IntN(256), drawLength(random, 300)
	maxLiteralLength, maxMatchLength := drawLength(random, size), drawLength(random, size)
	for offset := 1; len(window) < len(content)+size; {
		for range drawLength(random, maxLiteralLength) - random.IntN(2) {
			window = append(window, byte(firstSymbol+random.IntN(symbolCount)))
		}
		if random.IntN(3) > 0 {
			offset = drawLength(random, len(window))
		}
		for i := drawLength(random, maxMatchLength); i > 0 && offset <= len(window); i-- {
			window = append(window, window[len(window)-offset])
		}
	}
	return window[len(content):][:size]
}

// testCodec pairs an Encoder with the library's decoder.
type testCodec struct {
	encoder *Encoder
	decoder *zstd.Decoder
}

func newTestCodec(t testing.TB, data []byte) testCodec {
	dictionary, err := ParseDictionary(data)
	require.NoError(t, err)
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderDicts(data), zstd.WithDecoderConcurrency(1))
	require.NoError(t, err)
	t.Cleanup(decoder.Close)
	return testCodec{NewEncoder(dictionary), decoder}
}

// checkRoundTrip returns the size of the frame, or that of input if there is none.
func (c testCodec) checkRoundTrip(t testing.TB, input []byte) int {
	const prefix = "prefix"
	output, isShorter := c.encoder.AppendFrame([]byte(prefix), input)
	frame, hasPrefix := bytes.CutPrefix(output, []byte(prefix))
	require.True(t, hasPrefix)
	if !isShorter {
		require.Empty(t, frame)
		return len(input)
	}
	require.Less(t, len(frame), len(input))
	decoded, err := c.decoder.DecodeAll(frame, nil)
	require.NoError(t, err)
	require.True(t, bytes.Equal(input, decoded))
	return len(frame)
}

func buildDictionary(id uint32, content []byte, samples [][]byte) ([]byte, error) {
	return zstd.BuildDict(zstd.BuildDictOptions{ID: id, History: content, Contents: samples, Level: zstd.SpeedFastest})
}

func buildDocumentDictionary(t testing.TB) []byte {
	data, err := buildDictionary(1, []byte(testContent), generateDocuments(128))
	require.NoError(t, err)
	return data
}

func TestLibraryDecodesEveryFrame(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	frameCount := 0
	for range 100 {
		content := generateMixture(random, nil, 7+drawLength(random, MaxContentBytes-7))
		samples := generateDocuments(random.IntN(3))
		for range 10 {
			samples = append(samples, generateMixture(random, content, drawLength(random, MaxInputBytes)))
		}
		data, err := buildDictionary(uint32(drawLength(random, math.MaxInt32)), content, samples)
		if err != nil {
			continue // The library rejects samples without literals or without matches.
		}
		codec := newTestCodec(t, data)
		for range 20 {
			samples = append(samples, generateMixture(random, content, drawLength(random, MaxInputBytes)))
		}
		for _, input := range append(samples, generateMixture(random, content, MaxInputBytes)) {
			if codec.checkRoundTrip(t, input) < len(input) {
				frameCount++
			}
		}
	}
	require.Greater(t, frameCount, 1000)
}

func TestFramesAreAboutAsSmallAsThoseOfTheLibrary(t *testing.T) {
	data := buildDocumentDictionary(t)
	library, err := zstd.NewWriter(nil, zstd.WithEncoderDict(data), zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderCRC(false), zstd.WithSingleSegment(true))
	require.NoError(t, err)
	codec := newTestCodec(t, data)
	ownBytes, libraryBytes := 0, 0
	for _, document := range generateDocuments(500) {
		ownBytes += codec.checkRoundTrip(t, document)
		libraryBytes += len(library.EncodeAll(document, nil))
	}
	require.Less(t, ownBytes, libraryBytes*105/100)
}

func TestOnlyRandomBytesSkipHuffmanCoding(t *testing.T) {
	input := make([]byte, 2000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(input)
	require.True(t, looksRandom(input))
	for i := 200; i < len(input); i++ {
		input[i] = '0' + input[i]%64
	}
	require.False(t, looksRandom(input))
}

func FuzzRoundTrip(f *testing.F) {
	codec := newTestCodec(f, buildDocumentDictionary(f))
	for _, seed := range append(generateDocuments(3), nil, []byte(testContent), make([]byte, MaxInputBytes)) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		codec.checkRoundTrip(t, input[:min(len(input), MaxInputBytes)])
	})
}

func FuzzParseDictionary(f *testing.F) {
	f.Add(buildDocumentDictionary(f))
	document := generateDocuments(1)[0]
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := ParseDictionary(data); err == nil {
			newTestCodec(t, data).checkRoundTrip(t, document)
		}
	})
}

func BenchmarkAppendFrame(b *testing.B) {
	encoder := newTestCodec(b, buildDocumentDictionary(b)).encoder
	documents := generateDocuments(5000)
	var output []byte
	for i := 0; b.Loop(); i++ {
		output, _ = encoder.AppendFrame(output[:0], documents[i%len(documents)])
	}
}
