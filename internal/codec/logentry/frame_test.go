package logentry

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

var (
	compressions = []Compression{CompressionNone, CompressionS2, CompressionZstd}
	sampleHeader = Header{
		Epoch: 3, FirstIndex: 1042, CommitIndex: 1000, UnixMillis: 1_800_000_000_000,
		Aborted: []uint64{1001, 1007}, Suspended: []uint64{1002}, Decided: []uint64{1003, 1004},
	}
	sampleWrites = []Write{
		{Table: 1, Key: []byte("key"), Value: bytes.Repeat([]byte("value"), 200), ExpiresAt: 1_800_000_060_000},
		{Table: math.MaxUint32, Delete: true, Key: []byte{0}, Value: []byte{}},
	}
	sampleEntries = []*Entry{
		{Kind: KindNoop},
		{
			Kind: KindWrite, ID: api.RequestID{1}, Writes: sampleWrites, Results: []int64{math.MinInt64, 41},
			Dependencies: []uint64{1040}, WeakRules: []uint64{math.MaxUint64},
		},
		{
			Kind: KindMerged, User: "booking", ID: api.RequestID{2}, Writes: sampleWrites[1:],
			Version: api.Position{Epoch: 2, Index: 990},
		},
		{Kind: KindCatalog, Catalog: &Catalog{NextTable: 4, Live: []api.TableID{1, 3}, Fenced: []api.TableID{3}}},
		{Kind: KindDigest},
		{
			Kind: KindWrite, ID: api.RequestID{3}, Fingerprint: math.MaxUint64, Origin: math.MaxUint32,
			User: "booking", Writes: sampleWrites[1:], NeedsDecision: true, Proof: &Proof{Nodes: 0b101, Count: 1},
		},
		{
			Kind: KindConflict, ID: api.RequestID{4}, Fingerprint: 5, IsLaterConflict: true, Dependencies: []uint64{1043},
			Conflict: &Conflict{api.Conflict{Operation: 2, Reason: api.ConflictBelowMin}, "cause", true},
		},
		{Kind: KindCancel, ID: api.RequestID{5}},
	}
)

func TestOnlyFramesWithACatalogSequenceOrClockOffsetHaveVersion4(t *testing.T) {
	for version, header := range map[byte]Header{
		3: {FirstIndex: 1}, 4: {FirstIndex: 1, CatalogSequence: 300, ClockOffsetMillis: -60_000},
	} {
		frame := EncodeFrame(header, sampleEntries, CompressionNone)
		require.Equal(t, version, frame.Data[prefixBytes])
		parsed, err := ParseFrame(frame.Data)
		require.NoError(t, err)
		require.Equal(t, frame, parsed)
	}
}

func TestFramesRoundTrip(t *testing.T) {
	var expected []Frame
	var data []byte
	for _, compression := range compressions {
		frame := EncodeFrame(sampleHeader, sampleEntries, compression)
		require.Equal(t, api.Position{Epoch: 3, Index: 1049}, frame.Last())
		require.Equal(t, compression != CompressionNone, len(frame.Data) < len(sampleWrites[0].Value))
		expected = append(expected, frame)
		data = append(data, frame.Data...)
	}
	frames, err := ParseFrames(data)
	require.NoError(t, err)
	require.Equal(t, expected, frames)
	var decoder Decoder
	for _, frame := range frames {
		entries, err := decoder.Decode(&frame)
		require.NoError(t, err)
		require.Equal(t, sampleEntries, getPointers(entries))
	}
}

// Release 0.2.0 encoded this write under ALL CLUSTER. It acknowledged such writes without a decision.
func TestWriteOfVersion2NeedsNoDecision(t *testing.T) {
	data, err := hex.DecodeString("3f00000039620b17020001050500000001040100000401ff0309000000000000" +
		"000000000000000000000900000000000000000001ffffffff0f0101000000")
	require.NoError(t, err)
	frame, err := ParseFrame(data)
	require.NoError(t, err)
	require.Equal(t, Header{Epoch: 1, FirstIndex: 5, LastIndex: 5, Suspended: []uint64{4}}, frame.Header)
	entries, err := frame.DecodeEntries()
	require.NoError(t, err)
	require.Equal(t, []Entry{{Kind: KindWrite, Fingerprint: 9, Writes: sampleWrites[1:]}}, entries)
}

func TestFrameHoldsEachUserNameOnce(t *testing.T) {
	const entryCount, nameBytes = 600, 8
	var decoder Decoder
	for _, userCount := range []int{1, 127, 300, 2} {
		var named, anonymous []*Entry
		for i := range entryCount {
			named = append(named, &Entry{Kind: KindWrite, User: fmt.Sprintf("user%04d", i%userCount), Writes: sampleWrites[1:]})
			anonymous = append(anonymous, &Entry{Kind: KindWrite, Writes: sampleWrites[1:]})
		}
		frame := EncodeFrame(sampleHeader, named, CompressionNone)
		entries, err := decoder.Decode(&frame)
		require.NoError(t, err)
		require.Equal(t, named, getPointers(entries))
		if userCount < 128 {
			baseBytes := len(EncodeFrame(sampleHeader, anonymous, CompressionNone).Data)
			require.Len(t, frame.Data, baseBytes+userCount*(1+nameBytes))
		}
	}
}

func getPointers(entries []Entry) (pointers []*Entry) {
	for i := range entries {
		pointers = append(pointers, &entries[i])
	}
	return pointers
}

func TestEstimateSizeIsAnUpperBound(t *testing.T) {
	for _, logEntry := range sampleEntries {
		require.GreaterOrEqual(t, logEntry.EstimateSize(), len(appendEntries(nil, formatVersion, []*Entry{logEntry})))
	}
}

func TestEveryBitFlipAndTruncationIsRejected(t *testing.T) {
	data := EncodeFrame(sampleHeader, sampleEntries, CompressionS2).Data
	for bit := range 8 * len(data) {
		damaged := slices.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		for _, input := range [][]byte{damaged, data[:bit/8]} {
			_, err := ParseFrame(input)
			require.ErrorIs(t, err, ErrInvalidFrame, "bit %d", bit)
		}
	}
}

// FuzzDecode gives its input a valid size and checksum, so that it reaches the decoders.
func FuzzDecode(f *testing.F) {
	for _, compression := range compressions {
		f.Add(EncodeFrame(sampleHeader, sampleEntries, compression).Data[prefixBytes:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		prefix := binary.LittleEndian.AppendUint32(nil, uint32(prefixBytes+len(body)))
		frame, err := ParseFrame(append(binary.LittleEndian.AppendUint32(prefix, crc32.Checksum(body, checksumTable)),
			body...))
		var entries []Entry
		if err == nil {
			entries, err = frame.DecodeEntries()
		}
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidFrame)
			return
		}
		encoded := EncodeFrame(frame.Header, getPointers(entries), CompressionNone)
		require.Equal(t, frame.Header, encoded.Header)
		decoded, err := encoded.DecodeEntries()
		require.NoError(t, err)
		require.Equal(t, entries, decoded)
	})
}

// BenchmarkDecodeFrame decodes 100 entries of the booking workload, as every replica does.
func BenchmarkDecodeFrame(b *testing.B) {
	var entries []*Entry
	for i := range 100 {
		put := Write{Table: 1, Key: make([]byte, 30), Value: make([]byte, 400)}
		logEntry := &Entry{Kind: KindWrite, Origin: 1 << 31, Writes: []Write{put}}
		if i%10 < 3 {
			logEntry.Results = []int64{999_999}
			logEntry.Writes = append(logEntry.Writes, Write{Table: 2, Key: make([]byte, 20), Value: []byte("999999")})
		}
		entries = append(entries, logEntry)
	}
	frame := EncodeFrame(Header{Epoch: 1, FirstIndex: 1}, entries, CompressionNone)
	var decoder Decoder
	b.ReportAllocs()
	for b.Loop() {
		if _, err := decoder.Decode(&frame); err != nil {
			b.Fatal(err)
		}
	}
}
