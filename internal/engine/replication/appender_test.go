package replication

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/host/hosttest"
	"github.com/tervola/quorate/internal/storage"
)

// steppedHost lets a test interleave the log's worker with the completions on the loop.
type steppedHost struct {
	*hosttest.Host
	tasks       [][2]func()
	completions []func()
}

func (h *steppedHost) Run(_ host.Queue, work, done func()) {
	h.tasks = append(h.tasks, [2]func(){work, done})
}

func (h *steppedHost) runNextWork() {
	if len(h.tasks) > 0 {
		h.tasks[0][0]()
		h.completions = append(h.completions, h.tasks[0][1])
		h.tasks = h.tasks[1:]
	}
}

func (h *steppedHost) runNextCompletion() {
	if len(h.completions) > 0 {
		h.completions[0]()
		h.completions = h.completions[1:]
	}
}

// recordingDisk holds the first index of each frame of each append.
type recordingDisk struct {
	storage.Log
	appends   [][]uint64
	lastIndex uint64
	isFull    bool
}

func (d *recordingDisk) Append(frames []logentry.Frame) error {
	if d.isFull {
		return storage.ErrDiskFull
	}
	var indexes []uint64
	for i := range frames {
		if frames[i].FirstIndex != d.lastIndex+1 {
			return storage.ErrLogCorrupt
		}
		d.lastIndex = frames[i].LastIndex
		indexes = append(indexes, frames[i].FirstIndex)
	}
	d.appends = append(d.appends, indexes)
	return nil
}

type appendFixture struct {
	*Log
	host *steppedHost
	disk *recordingDisk
}

func newAppendFixture() appendFixture {
	h := &steppedHost{Host: hosttest.New()}
	disk := new(recordingDisk)
	log := &Log{host: h, disk: disk, epochEnds: []api.Position{{}}, options: Options{TailBytes: 1 << 20}}
	return appendFixture{log, h, disk}
}

func (f appendFixture) appendFrame() {
	header := logentry.Header{Epoch: 1, FirstIndex: f.Last.Index + 1}
	f.Append(logentry.EncodeFrame(header, []*logentry.Entry{{}}, logentry.CompressionNone))
	f.advanceAppend(f.host.Time)
}

func TestNextWriteStartsWithoutTheLoop(t *testing.T) {
	f := newAppendFixture()
	for range 4 {
		f.appendFrame()
	}
	f.host.runNextWork()
	f.appendFrame()
	f.host.runNextWork()
	f.host.runNextWork()
	require.Equal(t, [][]uint64{{1}, {2, 3, 4}, {5}}, f.disk.appends)
	require.Zero(t, f.Durable.Index)
	for _, expectedIndex := range []uint64{1, 4, 5} {
		require.NotZero(t, f.busySince)
		f.host.runNextCompletion()
		require.Equal(t, expectedIndex, f.Durable.Index)
	}
	require.Zero(t, f.busySince)
}

func TestAppendsLeaveNoGapWhenTheDiskIsSometimesFull(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newAppendFixture()
		advanceTime := func() {
			f.host.Time += diskFullRetryInterval
			f.advanceAppend(f.host.Time)
		}
		steps := []func(){f.appendFrame, f.host.runNextWork, f.host.runNextCompletion, advanceTime}
		for range 200 {
			f.disk.isFull = random.IntN(4) == 0
			steps[random.IntN(len(steps))]()
			require.NoError(t, f.host.Failure, "seed %d", seed)
			require.LessOrEqual(t, f.Durable.Index, f.disk.lastIndex, "seed %d", seed)
		}
		f.disk.isFull = false
		for range 200 {
			for _, step := range steps[1:] {
				step()
			}
		}
		require.Equal(t, f.Last, f.Durable, "seed %d", seed)
		require.Zero(t, f.queuedBytes, "seed %d", seed)
		require.False(t, f.IsDiskFull(), "seed %d", seed)
	}
}
