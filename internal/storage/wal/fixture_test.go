package wal

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

const testSegmentBytes = 64 << 10

func newRandom(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 1)) }

// makeFrames returns count frames of last's epoch that continue last, with values of up to maxValueBytes.
func makeFrames(random *rand.Rand, last api.Position, count, maxValueBytes int) []logentry.Frame {
	frames := make([]logentry.Frame, count)
	for i := range frames {
		value := make([]byte, 1+random.IntN(maxValueBytes))
		for offset := 0; offset < len(value); offset += 61 {
			value[offset] = byte(random.Uint32())
		}
		entries := []*logentry.Entry{{Kind: logentry.KindWrite, Writes: []logentry.Write{{Value: value}}}, {}, {}}
		frames[i] = logentry.EncodeFrame(logentry.Header{Epoch: last.Epoch, FirstIndex: last.Index + 1},
			entries[:1+random.IntN(3)], logentry.CompressionNone)
		last = frames[i].Last()
	}
	return frames
}

func getTestOptions(fs vfs.FS) Options {
	return Options{FS: fs, FirstSegmentBytes: testSegmentBytes / 2, SegmentBytes: testSegmentBytes}
}

func openLog(t testing.TB, path string, options Options) *Log {
	t.Helper()
	log, err := Open(path, options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	return log
}

// appendFrames makes appendCount appends of two frames each, and returns the frames.
func appendFrames(t testing.TB, log *Log, appendCount, maxValueBytes int) (appended []logentry.Frame) {
	t.Helper()
	for i := range appendCount {
		frames := makeFrames(newRandom(i), api.Position{Epoch: 1, Index: log.getTail().last.Index}, 2, maxValueBytes)
		require.NoError(t, log.Append(frames))
		appended = append(appended, frames...)
	}
	return appended
}

func readAllFrames(t testing.TB, log *Log) []logentry.Frame {
	t.Helper()
	state, err := log.LoadState(math.MaxUint64)
	require.NoError(t, err)
	frames, err := log.Read(state.Base.Index+1, math.MaxInt)
	require.NoError(t, err)
	return frames
}

// hookedFS calls a replaceable hook before each file operation, and fails the operation with its error.
type hookedFS struct {
	vfs.FS
	mutex sync.Mutex
	hook  func(errorfs.Op) error
}

func newHookedFS(inner vfs.FS) *hookedFS {
	h := &hookedFS{}
	h.FS = errorfs.Wrap(inner, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.hook == nil {
			return nil
		}
		return h.hook(operation)
	}))
	return h
}

func (h *hookedFS) setHook(hook func(errorfs.Op) error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hook = hook
}

func (h *hookedFS) failOperations(err error, kinds ...errorfs.OpKind) {
	h.setHook(func(operation errorfs.Op) error {
		if slices.Contains(kinds, operation.Kind) {
			return err
		}
		return nil
	})
}
