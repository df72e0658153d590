package archive

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

const (
	// The log passes a boundary of each directory level.
	baseIndex     = 1e9 - 100
	frameInterval = 100 * time.Millisecond
	abortInterval = 7
)

// mockNode has a log that grows by one entry each frameInterval of simulated time.
type mockNode struct {
	source                 Source
	startTime              time.Time
	isFrozen               atomic.Bool
	trimmedIndex, maxIndex atomic.Uint64
	catalogSequence        uint64
}

func (n *mockNode) getLeaderIndex() uint64 {
	return baseIndex + uint64(time.Since(n.startTime)/frameInterval)
}

func (n *mockNode) GetApplied() api.Position {
	return api.Position{Epoch: 1, Index: min(n.getLeaderIndex(), n.maxIndex.Load())}
}

func (n *mockNode) LoadState(uint64) (storage.LogState, error) {
	return storage.LogState{Base: api.Position{Epoch: 1, Index: n.trimmedIndex.Load()}}, nil
}

func (n *mockNode) Read(index uint64, _ int) (frames []logentry.Frame, _ error) {
	for ; index <= n.getLeaderIndex()+5 && len(frames) < 16; index++ {
		logTime := n.startTime.Add(time.Duration(index-baseIndex) * frameInterval)
		header := logentry.Header{Epoch: 1, FirstIndex: index, UnixMillis: logTime.UnixMilli()}
		header.CatalogSequence = n.catalogSequence
		frames = append(frames, logentry.EncodeFrame(header, []*logentry.Entry{{}}, logentry.CompressionNone))
	}
	return frames, nil
}

func (*mockNode) ListAborted(firstIndex, lastIndex uint64) (indexes []uint64, _ error) {
	for index := firstIndex; index <= lastIndex; index++ {
		if index%abortInterval == 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes, nil
}

func (*mockNode) CollectSuperseded(firstIndex, lastIndex uint64) (map[uint64][]uint32, error) {
	superseded := map[uint64][]uint32{}
	for index := firstIndex; index <= lastIndex; index++ {
		superseded[index] = []uint32{uint32(index)}
	}
	return superseded, nil
}

func (n *mockNode) runAdmin(ctx context.Context, _ string, argument any) ([]byte, error) {
	if n.isFrozen.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.source.ReadBatch(argument.(ReadRequest), n.GetApplied().Index, n.getLeaderIndex())
}

type fixture struct {
	*Archive
	t     *testing.T
	mocks []*mockNode
	nodes []Node
}

func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		opened, err := Open(t.TempDir())
		require.NoError(t, err)
		f := &fixture{Archive: opened, t: t}
		for _, address := range []string{"a1", "b1", "c1"} {
			mock := &mockNode{startTime: time.Now()}
			mock.source.Log = mock
			mock.source.Store = mock
			mock.trimmedIndex.Store(baseIndex)
			mock.maxIndex.Store(2 * baseIndex)
			f.mocks = append(f.mocks, mock)
			f.nodes = append(f.nodes, Node{address, mock.runAdmin})
		}
		f.recordState(1)
		test(t, f)
	})
}

func (f *fixture) recordState(version uint64) {
	state := &metadata.State{
		Version: version, ClusterID: "one", NextTable: api.TableID(version), History: metadata.History{
			{Epoch: 1, FirstIndex: 1},
		},
	}
	for _, mock := range f.mocks {
		mock.source.Catalogs.RecordState(state, mock.getLeaderIndex(), time.Now())
	}
}

func (f *fixture) startArchiver() (stop func() error) {
	ctx, cancel := context.WithCancel(f.t.Context())
	archiver, err := NewArchiver(ctx, f.Archive, "one", f.nodes, slog.New(slog.DiscardHandler))
	require.NoError(f.t, err)
	result := make(chan error, 1)
	go func() { result <- archiver.Run(ctx) }()
	return sync.OnceValue(func() error {
		cancel()
		return <-result
	})
}

func (f *fixture) archiveFor(duration time.Duration) {
	stop := f.startArchiver()
	time.Sleep(duration)
	require.NoError(f.t, stop())
}

func (f *fixture) verifyAfter(index, version uint64) (Extent, error) {
	known := &metadata.State{Version: version}
	return f.Verify(f.t.Context(), "one", api.Position{Epoch: 1, Index: index}, known, func(segment *Segment) {
		for _, frame := range segment.Frames {
			aborted, _ := segment.ListAborted(frame.FirstIndex, frame.LastIndex)
			require.Equal(f.t, frame.FirstIndex%abortInterval == 0, len(aborted) == 1)
			if len(aborted) == 0 {
				require.Equal(f.t, []uint32{uint32(frame.FirstIndex)}, segment.Superseded[frame.FirstIndex])
			}
		}
	})
}

// requireCurrent also fails if the archive has an entry that is not applied yet.
func (f *fixture) requireCurrent() {
	for range 30 {
		time.Sleep(500 * time.Millisecond)
		last, err := f.ReadLastSegment(f.t.Context())
		require.NoError(f.t, err)
		require.WithinRange(f.t, last.GetLastTime(), time.Now().Add(-10*time.Second), time.Now())
	}
}

func TestArchiveStaysCurrentWhileNodesFail(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stop := f.startArchiver()
		f.requireCurrent()
		f.mocks[0].maxIndex.Store(f.mocks[0].getLeaderIndex())
		f.requireCurrent()
		f.mocks[1].isFrozen.Store(true)
		f.requireCurrent()
		f.mocks[2].trimmedIndex.Store(2 * baseIndex)
		f.mocks[0].maxIndex.Store(2 * baseIndex)
		f.requireCurrent()
		leaderIndex := f.mocks[0].getLeaderIndex()
		require.NoError(t, stop())
		extent, err := f.verifyAfter(baseIndex, 0)
		require.NoError(t, err)
		require.GreaterOrEqual(t, extent.Last.Index, leaderIndex)
	})
}

func TestArchiversShareAndResumeAnArchive(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stop := f.startArchiver()
		time.Sleep(700 * time.Millisecond)
		f.archiveFor(10 * time.Second)
		require.NoError(t, stop())
		const lastVersion = 3 * maxBatchCatalogs
		for version := range uint64(lastVersion + 1) {
			f.recordState(version)
			time.Sleep(frameInterval)
		}
		f.archiveFor(time.Second)
		extent, err := f.verifyAfter(baseIndex, 0)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), extent.LastTime, time.Second)
		catalogs, err := f.ListCatalogs(t.Context(), 0, lastVersion)
		require.NoError(t, err)
		require.Len(t, catalogs, lastVersion)

		_, err = NewArchiver(t.Context(), f.Archive, "other", f.nodes, slog.New(slog.DiscardHandler))
		require.ErrorIs(t, err, ErrOtherCluster)
		time.Sleep(time.Second)
		for _, mock := range f.mocks {
			mock.trimmedIndex.Store(mock.getLeaderIndex())
		}
		stop = f.startArchiver()
		time.Sleep(time.Second)
		require.ErrorIs(t, stop(), ErrGap)
		require.ErrorContains(t, stop(), "no node retains the log after "+extent.Last.String())
	})
}

func TestEveryDamagedOrMissingObjectIsNamed(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.archiveFor(3 * time.Second)
		f.recordState(2)
		f.archiveFor(9 * time.Second)
		catalogs, _ := filepath.Glob(f.store.FormatName("catalog/*"))
		segments, _ := filepath.Glob(f.store.FormatName("log/*/*/*"))
		require.Len(t, catalogs, 2)
		for _, path := range append(catalogs, segments[:len(segments)-1]...) {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			flipped := append([]byte{}, data...)
			flipped[len(data)/2] ^= 1
			for _, damaged := range [][]byte{flipped, data[:len(data)/2], {}} {
				require.NoError(t, os.WriteFile(path, damaged, 0o600))
				_, err = f.verifyAfter(baseIndex, 0)
				require.ErrorIs(t, err, ErrDamaged)
				require.ErrorContains(t, err, path)
			}
			require.NoError(t, os.Remove(path))
			_, err = f.verifyAfter(baseIndex, 0)
			require.ErrorIs(t, err, ErrGap)
			require.ErrorContains(t, err, path)
			require.NoError(t, os.WriteFile(path, data, 0o600))
		}
	})
}

func TestPruneKeepsWhatAReplayNeeds(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for version := range uint64(4) {
			f.recordState(version + 1)
			f.archiveFor(5 * time.Second)
		}
		const index, version = baseIndex + 140, 3
		plannedCount, err := f.Prune(t.Context(), index, &metadata.State{Version: version}, true)
		require.NoError(t, err)
		_, err = f.verifyAfter(baseIndex, 0)
		require.NoError(t, err)
		deletedCount, err := f.Prune(t.Context(), index, &metadata.State{Version: version}, false)
		require.NoError(t, err)
		require.Equal(t, plannedCount, deletedCount)
		_, err = f.verifyAfter(index, version)
		require.NoError(t, err)
		_, err = f.ReadSegment(t.Context(), index-30)
		require.ErrorIs(t, err, ErrGap)
		versions, err := f.listCatalogVersions(t.Context())
		require.NoError(t, err)
		require.Equal(t, []uint64{3, 4}, versions)
	})
}

func TestArchiversThatStartTogetherWriteOneChain(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(3 * time.Second)
		f.mocks[1].trimmedIndex.Store(baseIndex + 5)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var archivers []*Archiver
		for offset := range 2 {
			archiver, err := NewArchiver(ctx, f.Archive, "one", f.nodes[offset:], slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			archivers = append(archivers, archiver)
		}
		var running sync.WaitGroup
		for _, archiver := range archivers {
			running.Go(func() { assert.NoError(t, archiver.Run(ctx)) })
		}
		running.Wait()
		var lastIndex uint64
		for firstIndex, err := range f.listSegments(t.Context(), 0, ascending) {
			require.NoError(t, err)
			segment, err := f.readSegment(t.Context(), firstIndex)
			require.NoError(t, err)
			require.Contains(t, []uint64{0, firstIndex - 1}, lastIndex)
			lastIndex = segment.GetLast().Index
		}
		require.Greater(t, lastIndex, uint64(baseIndex+70))
	})
}

func TestOverlappingChainsOfAnEarlierReleaseHaveNoGap(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		f.archiveFor(5 * time.Second)
		first, err := f.ReadFirstSegment(t.Context())
		require.NoError(t, err)
		ended := *first
		ended.After, ended.Frames = first.Frames[0].Last(), first.Frames[1:3]
		require.NoError(t, f.store.CreateObject(t.Context(), formatSegmentName(baseIndex+2), ended.encodeObject()))
		_, err = f.Prune(t.Context(), baseIndex+5, &metadata.State{Version: 1}, false)
		require.NoError(t, err)
		_, err = f.verifyAfter(baseIndex+5, 0)
		require.NoError(t, err)
	})
}

// Renames stand in for the unmount and the mount.
func TestUnmountedArchiveGetsNoGapAndReportsNone(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		mountPoint, unmounted := f.String(), filepath.Join(t.TempDir(), "unmounted")
		for _, startsUnmounted := range []bool{false, true} {
			f.archiveFor(3 * time.Second)
			var stop func() error
			if !startsUnmounted {
				stop = f.startArchiver()
				time.Sleep(time.Second)
			}
			synctest.Wait()
			require.NoError(t, errors.Join(os.Rename(mountPoint, unmounted), os.Mkdir(mountPoint, 0o700)))
			if startsUnmounted {
				stop = f.startArchiver()
			} else {
				_, err := f.ReadSegment(t.Context(), baseIndex+1)
				assert.ErrorContains(t, err, "is no archive")
				assert.NotErrorIs(t, err, ErrGap)
			}
			time.Sleep(7 * time.Second)
			synctest.Wait()
			require.NoError(t, errors.Join(os.RemoveAll(mountPoint), os.Rename(unmounted, mountPoint)))
			time.Sleep(5 * time.Second)
			require.NoError(t, stop())
			extent, err := f.verifyAfter(baseIndex, 0)
			require.NoError(t, err)
			require.WithinDuration(t, time.Now(), extent.LastTime, time.Second)
		}
	})
}

// The first segments of the two archives have the same name, but the hidden one reaches further than the whole other.
func TestArchiverThatStartsBeforeTheMountLeavesNoGap(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		mountPoint, unmounted := f.String(), filepath.Join(t.TempDir(), "unmounted")
		f.archiveFor(200 * time.Millisecond)
		require.NoError(t, os.Chtimes(f.store.FormatName(clusterName), time.Now(), time.Now()))
		require.NoError(t, errors.Join(os.Rename(mountPoint, unmounted), os.Mkdir(mountPoint, 0o700)))
		time.Sleep(time.Second)
		stop := f.startArchiver()
		time.Sleep(time.Second)
		synctest.Wait()
		require.NoError(t, errors.Join(os.RemoveAll(mountPoint), os.Rename(unmounted, mountPoint)))
		time.Sleep(5 * time.Second)
		require.NoError(t, stop())
		extent, err := f.verifyAfter(baseIndex, 0)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), extent.LastTime, time.Second)
	})
}

func TestPruneDeletesTheTemporaryFileOfAKilledArchiver(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.archiveFor(9 * time.Second)
		temporary := filepath.Join(filepath.Dir(f.store.FormatName(formatSegmentName(baseIndex))), ".incomplete-1")
		require.NoError(t, os.WriteFile(temporary, []byte("rows"), 0o600))
		_, err := f.Prune(t.Context(), baseIndex+80, &metadata.State{Version: 1}, false)
		require.NoError(t, err)
		require.NoFileExists(t, temporary)
	})
}

func FuzzDecodeSegment(f *testing.F) {
	frame := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 1}, []*logentry.Entry{{}},
		logentry.CompressionNone)
	seed := &Segment{Frames: []logentry.Frame{frame}, Aborted: []uint64{1}, Superseded: map[uint64][]uint32{1: {0}}}
	f.Add(seed.appendTo(nil))
	f.Add(seed.appendTo(wire.AppendBytes(nil, `{"catalogs": [{}]}`)))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = decodeBatch(body)
		_, _ = decodeBatch(finishObject(append(beginObject(0), body...)))
		if segment, err := decodeSegment(wire.NewReader(body)); err == nil {
			again, err := decodeSegment(wire.NewReader(segment.appendTo(nil)))
			require.NoError(t, err)
			require.Equal(t, segment, again)
		}
	})
}
