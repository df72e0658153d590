package jsonl

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

// mockSnapshotSource fails one read with each of readErrors, and every renewal with renewalErr.
type mockSnapshotSource struct {
	readErrors []error
	renewalErr error
}

func (s *mockSnapshotSource) GetRange(context.Context, client.RangeQuery) (page client.Page, err error) {
	if len(s.readErrors) > 0 {
		err, s.readErrors = s.readErrors[0], s.readErrors[1:]
	}
	return page, err
}

func (s *mockSnapshotSource) RenewSnapshot(context.Context, string, time.Duration) (client.Snapshot, error) {
	return client.Snapshot{}, s.renewalErr
}

func TestPageIsReadAgainAfterATimeoutWhileTheClusterWorks(t *testing.T) {
	timeouts := []error{os.ErrDeadlineExceeded, os.ErrDeadlineExceeded}
	for name, test := range map[string]struct {
		source   mockSnapshotSource
		expected error
	}{
		"pending write":       {mockSnapshotSource{timeouts, nil}, nil},
		"unavailable cluster": {mockSnapshotSource{timeouts, client.ErrRefused}, os.ErrDeadlineExceeded},
		"lost snapshot":       {mockSnapshotSource{[]error{client.ErrLost}, nil}, client.ErrLost},
	} {
		_, err := readPage(t.Context(), &test.source, client.RangeQuery{})
		require.ErrorIs(t, err, test.expected, name)
	}
}
