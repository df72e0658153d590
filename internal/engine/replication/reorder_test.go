package replication

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

func newFrame(index uint64, valueBytes int) logentry.Frame {
	write := logentry.Write{Key: []byte("k"), Value: bytes.Repeat([]byte{byte(index)}, valueBytes)}
	entries := []*logentry.Entry{{Kind: logentry.KindWrite, Writes: []logentry.Write{write}}}
	return logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: index}, entries, logentry.CompressionNone)
}

func listShards(frames []logentry.Frame, dataCount int) (shards []*Shard) {
	for number, data := range new(stripeCodec).encode(joinFrames(frames), dataCount) {
		shards = append(shards, &Shard{chunkID: identifyChunk(frames, dataCount), Number: number, Data: data})
	}
	return shards
}

func TestFollowerAssemblesTheLogFromShardsInAnyOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var frames []logentry.Frame
		for index := range uint64(20) {
			frames = append(frames, newFrame(index+1, random.IntN(300)))
		}
		// The second pass repeats every frame, in other chunks and with no guarantee of enough shards.
		var shards []*Shard
		for pass := range 2 {
			for chunk := range slices.Chunk(frames, 1+random.IntN(4)) {
				stripe := listShards(chunk, 1+random.IntN(maxStripeWidth-1))
				random.Shuffle(len(stripe), func(i, j int) { stripe[i], stripe[j] = stripe[j], stripe[i] })
				shards = append(shards, stripe[1+pass*random.IntN(len(stripe)):]...)
			}
		}
		shards = append(shards, shards[:5]...)
		random.Shuffle(len(shards), func(i, j int) { shards[i], shards[j] = shards[j], shards[i] })

		follower := newTestFollower(&Log{})
		for _, shard := range shards {
			message, err := DecodeMessage(encodeAny(Message{Epoch: 1, Shard: shard}))
			require.NoError(t, err)
			require.NoError(t, follower.HandleShard(1, 2, message.Shard))
		}
		require.Equal(t, frames, follower.log.tail.read(1, 20, 1<<20), "seed %d", seed)
		require.Zero(t, follower.reorder.bytes)
	}
}

func newTestFollower(log *Log) *Follower {
	log.options.WindowBytes = 1 << 20
	return &Follower{log: log, epoch: 1, reorder: reorderBuffer{maxBytes: 1 << 20}}
}

func TestRelayedFramesWaitForTheirPrerequisites(t *testing.T) {
	for _, needed := range []Prerequisites{{LastDictionary: 1}, {AccessVersion: 1}} {
		log := &Log{}
		follower := newTestFollower(log)
		for _, shard := range listShards([]logentry.Frame{newFrame(1, 10)}, 2) {
			shard.Prerequisites = needed
			require.NoError(t, follower.HandleShard(1, 2, shard))
		}
		require.Zero(t, log.Last)
		log.LastDictionary = needed.LastDictionary
		log.StateVersion = needed.AccessVersion
		follower.acceptBuffered(2)
		require.Equal(t, api.Position{Epoch: 1, Index: 1}, log.Last)
	}
}

func TestFullReorderBufferKeepsTheLowestIndexes(t *testing.T) {
	buffer := reorderBuffer{maxBytes: 5000}
	for _, index := range rand.New(rand.NewPCG(1, 0)).Perm(100) {
		buffer.addFrames(1, []logentry.Frame{newFrame(uint64(index+1), 1000)}, Prerequisites{})
		require.LessOrEqual(t, buffer.bytes, buffer.maxBytes)
	}
	next, _ := buffer.findNext(0)
	require.EqualValues(t, 1, next.FirstIndex)
}

func TestChunkThatDiffersFromItsShardsHeaderIsDiscarded(t *testing.T) {
	for name, damage := range map[string]func(*Shard){
		"first_index": func(shard *Shard) { shard.FirstIndex-- },
		"last_index":  func(shard *Shard) { shard.LastIndex++ },
		"data":        func(shard *Shard) { shard.Data[20]++ },
	} {
		buffer := reorderBuffer{maxBytes: 1 << 20}
		shard := listShards([]logentry.Frame{newFrame(2, 10)}, 1)[0]
		damage(shard)
		require.Error(t, buffer.addShard(1, 2, 1, shard), name)
		next, _ := buffer.findNext(1)
		require.Nil(t, next, name)
	}
	laterEpoch := listShards([]logentry.Frame{newFrame(2, 10)}, 1)[0]
	require.ErrorIs(t, new(reorderBuffer).addShard(1, 2, 0, laterEpoch), errChunkMismatch)
}

func FuzzAddShards(f *testing.F) {
	shards := listShards([]logentry.Frame{newFrame(1, 10)}, 2)
	f.Add(encodeAny(Message{Epoch: 1, Shard: shards[0]}), encodeAny(Message{Epoch: 1, Shard: shards[2]}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		follower := newTestFollower(&Log{})
		for _, payload := range [][]byte{first, second} {
			if message, err := DecodeMessage(payload); err == nil && message.Shard != nil {
				_ = follower.HandleShard(1, 2, message.Shard) // Most inputs are invalid.
			}
		}
		require.True(t, areConsecutive(follower.log.tail.read(1, follower.log.Last.Index, 1<<30), 1, 1))
	})
}

func BenchmarkStripe(b *testing.B) {
	frames := []logentry.Frame{newFrame(1, 56<<10)}
	id := identifyChunk(frames, stripeWidth-1)
	var codec stripeCodec
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			codec.encode(frames[0].Data, id.DataCount)
		}
	})
	shards := codec.encode(frames[0].Data, id.DataCount)
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			codec.decode(&id, append([][]byte{nil}, shards[1:]...))
		}
	})
}
