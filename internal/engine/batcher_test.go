package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/flow/pacing"
	"github.com/tervola/quorate/internal/host/hosttest"
)

func TestFrameWaitsWhileTooManyAreInFlight(t *testing.T) {
	b := &batcher{log: new(replication.Log), options: &Options{BatchInterval: time.Microsecond}, replicas: 0b110}
	for index := range uint64(pacing.MaxBatchCount) {
		b.window.frames.PushBack(sentFrame{lastIndex: index + 1})
	}
	require.Zero(t, b.getFrameInterval(pacing.MinRequestCount-1))
	for _, test := range []struct {
		localIndex, remoteIndex uint64
		expected                time.Duration
	}{{0, 4, pacing.MaxInterval}, {4, 0, pacing.MaxInterval}, {1, 1, time.Microsecond}} {
		b.log.Durable.Index, b.remoteIndex = test.localIndex, test.remoteIndex
		require.Equal(t, test.expected, b.getFrameInterval(pacing.MinRequestCount), "%+v", test)
	}
	b.replicas, b.remoteIndex = 0, 0
	require.Equal(t, time.Microsecond, b.getFrameInterval(pacing.MinRequestCount), "a single node")
}

// F1101: a full overlay has 700,000 small writes, and one transaction with its index entries has 7 MiB.
func TestLongIndexListSharesNoFrameWithALargeEntry(t *testing.T) {
	const firstIndex, indexCount = 1 << 30, 300_000
	indexes := make([]uint64, indexCount)
	for i := range indexes {
		indexes[i] = firstIndex + uint64(i)
	}
	for name, addList := range map[string]func(*batcher){
		"aborted": func(b *batcher) { b.appendAbort(indexes) },
		"decided": func(b *batcher) { b.appendDecision(indexes) },
		"suspended": func(b *batcher) {
			for _, index := range indexes {
				b.Suspend(index)
			}
			b.Append(noopEntry)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := hosttest.New()
			b := &batcher{
				host: h, sender: new(replication.Sender), states: replicastate.NewTracker(h.Time, 1),
				options: &Options{MaxBatchBytes: 256 << 10}, readTime: func() int64 { return 0 },
				lastIndex: firstIndex + indexCount, isStarted: true, isClosed: true,
			}
			b.Append(noopEntry)
			addList(b)
			value := make([]byte, api.MaxTransactionBytes+api.MaxIndexChangeBytes)
			b.Append(&logentry.Entry{Kind: logentry.KindWrite, Writes: []logentry.Write{{Table: 1, Key: []byte("k"), Value: value}}})
			h.RunPending()
			listedCount := 0
			for frame := range b.encoding.Iter() {
				_, err := logentry.ParseFrame(frame.Data)
				require.NoError(t, err)
				listedCount += len(frame.Aborted) + len(frame.Suspended) + len(frame.Decided)
			}
			require.Equal(t, indexCount, listedCount)
		})
	}
}
