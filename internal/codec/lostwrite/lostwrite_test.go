package lostwrite

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func newRecord(value []byte) *Record {
	return &Record{
		UnixMillis: 1000, ID: api.RequestID{1}, IDText: []byte("id"), Fingerprint: 2, Scope: []byte("async"), Rule: "ASYNC",
		Operations: []api.Operation{
			{
				Table: []byte("t"), Key: []byte("k"), Value: value, TTLSeconds: 3, Condition: api.IfVersion,
				Version: api.Position{Epoch: 4, Index: 5},
			},
			{Kind: api.OpAdd, Table: []byte("t"), Key: []byte("c"), Delta: -6, Min: -7, Max: 8},
		},
		Results: []int64{-6},
	}
}

func TestStoredRecordKeepsItsEncoding(t *testing.T) {
	const stored = "d00f01000000000000000000000000000000026964000200000000000000056173796e63054153594e430200020174016b04050176030200017401630b0d1001faffffffffffffffff01"
	require.Equal(t, stored, hex.EncodeToString(newRecord([]byte("v")).Encode()))
}

func TestAssemblerReturnsOnlyWholeRecords(t *testing.T) {
	record := newRecord(bytes.Repeat([]byte{1}, api.MaxValueBytes))
	rows := AppendRows(nil, 9, "alice", record)
	require.EqualValues(t, metadata.LostKindID, rows[0].Key[0], "no prefix of the rows lists the write without its ID")
	chunks := rows[1:]
	require.Len(t, chunks, 3)
	assemble := func(chunks ...api.Operation) (data []byte) {
		var assembler Assembler
		for _, chunk := range chunks {
			key, isValid := metadata.DecodeLostKey(chunk.Key)
			require.True(t, isValid)
			require.Equal(t, metadata.LostKey{Kind: metadata.LostKindWrite, Index: 9, User: "alice", Suffix: key.Suffix}, key)
			require.Nil(t, data)
			data = assembler.AddChunk(key.Suffix, chunk.Value)
		}
		return data
	}
	require.Nil(t, assemble(chunks[:2]...))
	require.Nil(t, assemble(chunks[0], chunks[2]))
	truncated := AppendRows(nil, 9, "alice", newRecord(make([]byte, api.MaxValueBytes)))[1]
	decoded, err := DecodeRecord(assemble(truncated, chunks[0], chunks[1], chunks[2]))
	require.NoError(t, err)
	require.Equal(t, *record, decoded)
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(newRecord([]byte("v")).Encode())
	f.Add(EncodeIndex(1))
	f.Add((&Resubmission{1, []uint64{2}, []uint64{3}, 4, []api.Position{{Epoch: 5, Index: 6}}}).Encode())
	f.Fuzz(func(t *testing.T, input []byte) {
		if index, err := DecodeIndex(input); err == nil {
			require.LessOrEqual(t, len(EncodeIndex(index)), len(input))
		}
		if resubmission, err := DecodeResubmission(input); err == nil {
			require.LessOrEqual(t, len(resubmission.Encode()), len(input))
		}
		if key, isValid := metadata.DecodeLostKey(input); isValid {
			require.NotContains(t, key.User, "\x00")
			new(Assembler).AddChunk(key.Suffix, input)
		}
		if record, err := DecodeRecord(input); err == nil {
			again, err := DecodeRecord(record.Encode())
			require.NoError(t, err)
			require.Equal(t, record, again)
		}
	})
}

func TestRecordKeepsItsZeroBasesWithOrWithoutItsValues(t *testing.T) {
	record := Record{
		ID: api.RequestID{1}, Fingerprint: 1, Operations: []api.Operation{{Table: []byte("t"), Key: []byte("k"), Value: []byte("v")}},
		ZeroBases: api.ZeroBases("").AppendBase(1, api.ZeroBaseStored),
	}
	for isAbridged, encoded := range map[bool][]byte{false: record.Encode(), true: AbridgeRecord(record.Encode())} {
		decoded, err := DecodeRecord(encoded)
		require.NoError(t, err)
		require.Equal(t, isAbridged, decoded.IsAbridged)
		require.Equal(t, record.ZeroBases, decoded.ZeroBases)
	}
}
