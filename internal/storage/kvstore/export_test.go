package kvstore

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

func exportPages(t require.TestingT, snapshot *Snapshot, queries ...ExportQuery) Pages {
	return func(yield func([]byte, error) bool) {
		for _, query := range queries {
			for {
				page, _, err := snapshot.ExportPage(query)
				require.NoError(t, err)
				if len(page) == 0 {
					break
				}
				query.After, err = GetLastKey(page)
				if !yield(page, err) {
					return
				}
			}
		}
	}
}

func TestExportHoldsTheLiveRowsAndNoDeletedOne(t *testing.T) {
	openEmpty := func() *Store {
		opened, err := Open(t.TempDir(), Options{})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
		return opened
	}
	source, target := openEmpty(), openEmpty()
	large := bytes.Repeat([]byte("v"), scanPageBytes)
	for i, logged := range []*logentry.Entry{
		{Kind: logentry.KindCatalog, Catalog: &logentry.Catalog{NextTable: 2, Live: []api.TableID{1},
			Fenced: []api.TableID{1}}},
		{Kind: logentry.KindWrite, Writes: []logentry.Write{
			{Table: 1, Key: []byte("a"), Value: large},
			{Table: 1, Key: []byte("b"), Value: []byte("erased"), ExpiresAt: 5},
			{Table: 1, Key: []byte("erased"), Value: []byte("erased"), ExpiresAt: math.MaxInt64},
		}},
		{Kind: logentry.KindWrite, Writes: []logentry.Write{
			{Table: 1, Key: []byte("b"), Value: large, ExpiresAt: 7}, {Table: 1, Key: []byte("erased"), Delete: true},
		}},
	} {
		frame := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: uint64(i + 1)}, []*logentry.Entry{logged},
			logentry.CompressionNone)
		require.NoError(t, source.Apply([]logentry.Frame{frame}, nil))
		require.NoError(t, source.Flush())
	}
	snapshot, err := source.OpenSnapshot()
	require.NoError(t, err)

	require.NoError(t, target.Import(func(yield func([]byte, error) bool) {
		for page, err := range exportPages(t, snapshot, ExportQuery{}) {
			require.NoError(t, err)
			require.False(t, bytes.Contains(page, []byte("erased")))
			page, _, err := ConvertPage(page, func(data []byte) ([]byte, error) { return data[:3], nil })
			require.True(t, yield(page, err))
		}
	}, nil))
	require.Equal(t, source.GetApplied(), target.GetApplied())
	row, err := target.Get(1, []byte("b"), storedvalue.ReadOptions{})
	require.NoError(t, err)
	require.Equal(t, storedvalue.Value{Found: true, Version: api.Position{Epoch: 1, Index: 3}, ExpiresAt: 7,
		Data: []byte("vvv")}, row)
	rows, _, err := target.ReadRange(storage.RangeQuery{Table: 1, Limit: 10})
	require.NoError(t, err)
	require.Len(t, rows, 2)
	expired, _, err := target.ScanExpired(1, nil, math.MaxInt64, 10)
	require.NoError(t, err)
	require.Equal(t, []storage.ExpiredKey{
		{Key: []byte("b"), Version: row.Version, ValueBytes: len(row.Data), ExpiresAt: row.ExpiresAt},
	}, expired)
}

func FuzzConvertPage(f *testing.F) {
	f.Add([]byte("\x06r\x00\x00\x00\x01k\x04\x01\x01\x00v"))
	keep := func(data []byte) ([]byte, error) { return data, nil }
	f.Fuzz(func(t *testing.T, page []byte) {
		converted, _, err := ConvertPage(page, keep)
		if err != nil {
			return
		}
		again, _, err := ConvertPage(converted, keep)
		require.NoError(t, err)
		require.Equal(t, converted, again)
	})
}
