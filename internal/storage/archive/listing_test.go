package archive

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// mockBucket serves an archive whose segments start at firstIndexes. The last element only ends the last segment.
type mockBucket struct {
	firstIndexes []uint64
	names        []string
	pageCount    atomic.Int32
	// truncatesNextBody ends one reply early.
	truncatesNextBody atomic.Bool
}

func openMockBucket(t *testing.T, firstIndexes []uint64) (*mockBucket, *Archive) {
	bucket := &mockBucket{firstIndexes: firstIndexes}
	for _, firstIndex := range firstIndexes[:len(firstIndexes)-1] {
		bucket.names = append(bucket.names, formatSegmentName(firstIndex))
	}
	server := httptest.NewServer(bucket)
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_SESSION_TOKEN", "")
	opened, err := Open("s3://bucket?region=test&endpoint=" + server.URL)
	require.NoError(t, err)
	return bucket, opened
}

func (b *mockBucket) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	name := strings.TrimPrefix(request.URL.Path, "/bucket/")
	writer.Header().Set("Last-Modified", "Sat, 09 Jan 2027 00:00:00 GMT")
	offset, isFound := slices.BinarySearch(b.names, name)
	switch query := request.URL.Query(); {
	case name == "":
		after := max(query.Get("start-after"), query.Get("continuation-token"))
		_, _ = writer.Write(b.listPage(query.Get("prefix"), after))
	case name == clusterName:
		_, _ = writer.Write(finishObject(append(beginObject(0), "one"...)))
	case isFound:
		firstIndex := b.firstIndexes[offset]
		segment := newSegment("one", api.Position{Epoch: 1, Index: firstIndex - 1})
		entries := slices.Repeat([]*logentry.Entry{{}}, int(b.firstIndexes[offset+1]-firstIndex))
		segment.Frames = append(segment.Frames, logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: firstIndex},
			entries, logentry.CompressionNone))
		data := segment.encodeObject()
		writer.Header().Set("Content-Length", fmt.Sprint(len(data)))
		if b.truncatesNextBody.Swap(false) {
			data = data[:len(data)/2]
		}
		_, _ = writer.Write(data)
	default:
		writer.WriteHeader(http.StatusNotFound)
	}
}

func (b *mockBucket) listPage(prefix, after string) []byte {
	const pageLength = 1000
	b.pageCount.Add(1)
	page, count := []byte("<ListBucketResult>"), 0
	for _, name := range b.names {
		rest, hasPrefix := strings.CutPrefix(name, prefix)
		child := prefix + strings.SplitAfter(rest, "/")[0]
		if !hasPrefix || child <= after {
			continue
		}
		if count++; count > pageLength {
			page = fmt.Appendf(page, "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", after)
			break
		}
		if after = child; strings.HasSuffix(child, "/") {
			page = fmt.Appendf(page, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", child)
		} else {
			page = fmt.Appendf(page, "<Contents><Key>%s</Key></Contents>", child)
		}
	}
	return append(page, "</ListBucketResult>"...)
}

func TestReadSegmentListsLittleOfALargeDirectory(t *testing.T) {
	var firstIndexes []uint64
	for index := uint64(11); index < 1_000_000; index += 20 {
		firstIndexes = append(firstIndexes, index)
	}
	bucket, opened := openMockBucket(t, append(firstIndexes, 1_000_011, 1_100_000, 1_100_001))
	for _, test := range []struct{ index, firstIndex, maxPageCount uint64 }{
		{500_011, 500_011, 0}, {12, 11, 3}, {500_030, 500_011, 3}, {1_000_000, 999_991, 4}, {1_099_999, 1_000_011, 6},
	} {
		segment, err := opened.ReadSegment(t.Context(), test.index)
		require.NoError(t, err)
		require.Equal(t, test.firstIndex, segment.After.Index+1)
		require.LessOrEqual(t, uint64(bucket.pageCount.Swap(0)), test.maxPageCount, test.index)
	}
	for _, index := range []uint64{5, 1_100_001} {
		_, err := opened.ReadSegment(t.Context(), index)
		require.ErrorIs(t, err, ErrGap)
	}
}

func TestReadSegmentRepeatsAnInterruptedTransfer(t *testing.T) {
	bucket, opened := openMockBucket(t, []uint64{1, 100})
	bucket.truncatesNextBody.Store(true)
	_, err := opened.ReadSegment(t.Context(), 1)
	require.NoError(t, err)
}
