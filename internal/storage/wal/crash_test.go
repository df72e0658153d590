package wal

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// logModel is the expected log. It keeps trimmed frames, because a crash may restore them.
type logModel struct {
	origin, base api.Position
	frames       []logentry.Frame
	orphans      map[uint64][]logentry.Frame
}

func (m logModel) getEnd(frameCount int) api.Position {
	if frameCount == 0 {
		return m.origin
	}
	return m.frames[frameCount-1].Last()
}

func (m logModel) getLast() api.Position { return m.getEnd(len(m.frames)) }

// countFrames returns how many frames end at or below index.
func (m logModel) countFrames(index uint64) int {
	count, _ := slices.BinarySearchFunc(m.frames, index+1, func(frame logentry.Frame, index uint64) int {
		return cmp.Compare(frame.LastIndex, index)
	})
	return count
}

type crashTest struct {
	*testing.T
	random *rand.Rand
	memory *vfs.MemFS
	hooked *hookedFS
	log    *Log
	model  logModel
	epoch  uint64
}

// TestPowerLoss cuts the power inside random operations, keeping a random subset of the unsynced blocks
// and directory entries, and continues from what survives.
func TestPowerLoss(t *testing.T) {
	seedCount := 40
	if testing.Short() {
		seedCount = 5
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := &crashTest{T: t, random: newRandom(seed), epoch: 1, model: logModel{orphans: map[uint64][]logentry.Frame{}}}
			c.openImage(vfs.NewCrashableMem())
			for range 150 {
				c.runStep()
			}
		})
	}
}

func (c *crashTest) openImage(image *vfs.MemFS) {
	c.memory, c.hooked = image, newHookedFS(image)
	c.log = openLog(c, "/log", getTestOptions(c.hooked))
}

func (c *crashTest) runStep() {
	before := c.model
	if c.random.IntN(8) > 0 {
		c.runOperation()
		c.checkContents(c.model)
		return
	}
	var image *vfs.MemFS
	remainingCount := c.random.IntN(1 << c.random.IntN(6))
	crash := vfs.CrashCloneCfg{UnsyncedDataPercent: c.random.IntN(101), RNG: newRandom(c.random.Int())}
	c.hooked.setHook(func(errorfs.Op) error {
		remainingCount--
		if remainingCount == -2 {
			image = c.memory.CrashClone(crash)
		}
		return nil
	})
	c.runOperation()
	c.hooked.setHook(nil)
	if image == nil {
		image = c.memory.CrashClone(crash)
		before = c.model
	}
	require.NoError(c, c.log.Close())
	c.openImage(image)
	c.checkContents(before)
}

func (c *crashTest) runOperation() {
	m := &c.model
	m.orphans = maps.Clone(m.orphans)
	switch choice := c.random.IntN(100); {
	case choice < 72:
		frames := makeFrames(c.random, api.Position{Epoch: c.epoch, Index: m.getLast().Index}, 1+c.random.IntN(4), 6000)
		if choice == 0 {
			frames = makeFrames(c.random, api.Position{Epoch: c.epoch, Index: m.getLast().Index}, 4, targetRecordBytes)
		}
		require.NoError(c, c.log.Append(frames))
		m.frames = slices.Concat(m.frames, frames)
	case choice < 87:
		maxIndex := c.random.Uint64N(m.getLast().Index + 1)
		base, err := c.log.Trim(maxIndex, c.random.Int64N(2*testSegmentBytes))
		require.NoError(c, err)
		require.LessOrEqual(c, base.Index, max(maxIndex, m.base.Index))
		m.base = base
	case choice < 95:
		c.truncateLog()
	case choice < 98:
		epoch := 1 + c.random.Uint64N(c.epoch)
		require.NoError(c, c.log.DeleteOrphans(epoch))
		delete(m.orphans, epoch)
	default:
		c.epoch++
		base := api.Position{Epoch: c.epoch, Index: c.random.Uint64N(m.getLast().Index + 20)}
		require.NoError(c, c.log.Reset(base))
		m.origin = base
		m.base = base
		m.frames = nil
	}
}

func (c *crashTest) truncateLog() {
	m := &c.model
	keepCount := max(m.countFrames(m.base.Index), len(m.frames)-c.random.IntN(30))
	epochs := []uint64{c.epoch, c.epoch - 1, c.epoch - 2}[c.random.IntN(2):]
	require.NoError(c, c.log.Truncate(m.getEnd(keepCount), epochs))
	for _, frame := range m.frames[keepCount:] {
		if slices.Contains(epochs, frame.Epoch) {
			orphans := append(slices.Clone(m.orphans[frame.Epoch]), frame)
			slices.SortFunc(orphans, func(a, b logentry.Frame) int { return cmp.Compare(a.LastIndex, b.LastIndex) })
			m.orphans[frame.Epoch] = slices.CompactFunc(orphans, isSameFrame)
		}
	}
	m.frames = m.frames[:keepCount]
	c.epoch++
}

func isSameFrame(a, b logentry.Frame) bool { return string(a.Data) == string(b.Data) }

func areSameFrames(a, b []logentry.Frame) bool { return slices.EqualFunc(a, b, isSameFrame) }

// checkContents requires the log to lie between before and c.model, and makes c.model equal to it.
func (c *crashTest) checkContents(before logModel) {
	state, err := c.log.LoadState(0)
	require.NoError(c, err)
	after, expected := c.model, c.model
	isAppend := len(after.frames) > len(before.frames)
	switch {
	case state.Last == before.getLast():
		expected.origin = before.origin
		expected.frames = before.frames
	case isAppend:
		require.Greater(c, state.Last.Index, before.getLast().Index)
		expected.frames = after.frames[:after.countFrames(state.Last.Index)]
	default:
		before = after // A truncation that took effect has saved all of its orphans.
	}
	require.Equal(c, expected.getLast(), state.Last)
	require.LessOrEqual(c, state.Base.Index, max(before.base.Index, after.base.Index))
	trimmedCount := expected.countFrames(state.Base.Index)
	require.Equal(c, expected.getEnd(trimmedCount), state.Base)
	require.True(c, areSameFrames(expected.frames[trimmedCount:], readAllFrames(c, c.log)), "frames differ")
	require.Len(c, state.Headers, len(expected.frames)-trimmedCount)

	expected.base = state.Base
	expected.orphans = map[uint64][]logentry.Frame{}
	var orphanEnds []api.Position
	for epoch := range c.epoch + 1 {
		frames, err := c.log.ReadOrphans(epoch, 0, math.MaxInt)
		require.NoError(c, err)
		require.True(c, areSameFrames(before.orphans[epoch], frames) || areSameFrames(after.orphans[epoch], frames),
			"orphans of epoch %d differ", epoch)
		if len(frames) > 0 {
			expected.orphans[epoch] = frames
			orphanEnds = append(orphanEnds, frames[len(frames)-1].Last())
		}
	}
	require.Equal(c, orphanEnds, state.Orphans)
	c.model = expected
}
