package admin_test

import (
	"bytes"
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/admin"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/wal"
)

// archiveCluster has a leader whose log has two entries, of which no failover can lose the first.
type archiveCluster struct {
	*mockCluster
	source *backup.Source
}

func (c archiveCluster) GetBackupSource() *backup.Source { return c.source }

func (archiveCluster) Execute(_ context.Context, request *api.Request) (api.Response, error) {
	if request.Kind == api.KindPosition {
		return api.Response{Version: api.Position{Epoch: 1, Index: 2}, Value: api.EncodeTracedIndex(1)}, nil
	}
	return api.Response{}, nil
}

// With the lost write, the archive would end in another history, and never advance again (F1020).
func TestArchiveOmitsAnAppliedWriteThatAFailoverCanLose(t *testing.T) {
	log, err := wal.Open(t.TempDir(), wal.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	store, err := kvstore.NewMemoryDisk().Open()
	require.NoError(t, err)
	var frames []logentry.Frame
	for offset, key := range []string{"first", "second"} {
		entry := &logentry.Entry{Kind: logentry.KindWrite, Writes: []logentry.Write{{Table: 1, Key: []byte(key)}}}
		header := logentry.Header{Epoch: 1, FirstIndex: uint64(offset + 1)}
		frames = append(frames, logentry.EncodeFrame(header, []*logentry.Entry{entry}, logentry.CompressionNone))
	}
	require.NoError(t, log.Append(frames))
	require.NoError(t, store.Apply(frames, nil))
	cluster := archiveCluster{newMockCluster(t), backup.NewSource(store, nil)}
	cluster.state.History = metadata.History{{Epoch: 1, FirstIndex: 1}}
	cluster.source.Archive = &archive.Source{Log: log, Store: store}
	cluster.source.Archive.Catalogs.RecordState(cluster.state, 2, time.Now())

	request, err := json.Marshal(archive.ReadRequest{Release: api.GetRelease()})
	require.NoError(t, err)
	batch, err := admin.New(cluster).Handle(t.Context(), "", api.AdminArchiveRead, request)
	require.NoError(t, err)
	require.True(t, bytes.Contains(batch, frames[0].Data))
	require.False(t, bytes.Contains(batch, frames[1].Data))
}
