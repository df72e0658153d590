package engine

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/host/eventloop"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

const (
	maxBenchmarkGatewayCount = 200
	// benchmarkSyncDelay stands for the replicas too, and keeps a realistic number of writes in flight.
	benchmarkSyncDelay     = 4 * time.Millisecond
	benchmarkBatchInterval = time.Millisecond
	// maxBenchmarkInFlight requests slow a gateway down.
	maxBenchmarkInFlight = 2000
)

// delayingLog stores nothing.
type delayingLog struct{ storage.Log }

func (delayingLog) LoadState(uint64) (storage.LogState, error) { return storage.LogState{}, nil }

func (delayingLog) Append([]logentry.Frame) error {
	time.Sleep(benchmarkSyncDelay)
	return nil
}

func (delayingLog) Trim(uint64, int64) (api.Position, error) { return api.Position{}, nil }

// constantStore has a counter under each sailing, and no other row. Only a new booking is not in memory.
type constantStore struct {
	storage.Store
	appliedIndex atomic.Uint64
}

func (*constantStore) GetPressure() float64 { return 0 }

func (s *constantStore) GetApplied() api.Position {
	index := s.appliedIndex.Load()
	return api.Position{Epoch: min(index, 1), Index: index}
}

func (s *constantStore) Apply(frames []logentry.Frame, _ []uint64) error {
	s.appliedIndex.Store(frames[len(frames)-1].LastIndex)
	return nil
}

func (*constantStore) Get(_ api.TableID, key []byte, options storedvalue.ReadOptions) (storedvalue.Value, error) {
	switch {
	case key[0] == 's':
		return storedvalue.Value{Found: true, Data: []byte("1000000")}, nil
	case key[0] == 'n' && key[3] == 0 && options.MemoryOnly:
		return storedvalue.Value{}, storage.ErrNotInMemory
	default:
		return storedvalue.Value{}, nil
	}
}

func (s *constantStore) GetRows(reads []storage.RowRead) error {
	for i := range reads {
		value, err := s.Get(reads[i].Table, reads[i].Key, reads[i].Options)
		reads[i].Value, reads[i].IsNotInMemory = value, err != nil
	}
	return nil
}

func (*constantStore) PrefetchRequests([]api.RequestID) {}

func (*constantStore) GetRequest(storage.RequestQuery) (storage.RequestRecord, error) {
	return storage.RequestRecord{}, nil
}

func (*constantStore) ScanExpired(api.TableID, []byte, int64, int) ([]storage.ExpiredKey, []byte, error) {
	return nil, nil, nil
}

func (*constantStore) GetAppliedMillis() int64          { return 0 }
func (*constantStore) GetFlushedIndex() (uint64, error) { return 0, nil }

func (*constantStore) GetRequestHorizon() storage.RequestHorizon {
	return storage.RequestHorizon{MaxAttemptAge: time.Hour}
}

// benchmarkLeader is the engine of a cluster with one data node, on a real loop. It is also the engine's metadata.Link.
type benchmarkLeader struct {
	loop                         *eventloop.Loop
	engine                       *Engine
	view                         metadata.View
	inFlightCounts               [maxBenchmarkGatewayCount]atomic.Int64
	committedCount, refusedCount atomic.Int64
	replies                      chan *forward.ReplyBatch
}

func startBenchmarkLeader(b *testing.B) *benchmarkLeader {
	l := &benchmarkLeader{replies: make(chan *forward.ReplyBatch, 1<<16)}
	var err error
	l.loop, err = eventloop.New(eventloop.Config{
		Send:       func(api.NodeID, host.Channel, ...[]byte) {},
		Fail:       func(err error) { b.Error(err) },
		CountEvent: func(string) {},
		RunWork:    func(_ host.Queue, work func()) { work() },
		Logger:     slog.New(slog.DiscardHandler),
	})
	require.NoError(b, err)
	l.engine, err = New(Config{
		Host: l.loop, Link: l, Log: delayingLog{}, Store: new(constantStore), Options: DefaultOptions(),
		Telemetry:         new(telemetry.Recorder),
		SendRouterReplies: func(batch *forward.ReplyBatch, _ uint64) { l.replies <- batch },
	})
	require.NoError(b, err)
	l.view = metadata.View{LeaseUntil: math.MaxInt64, State: &metadata.State{
		Epoch: 1, NextTable: 4, History: metadata.History{{Epoch: 1, FirstIndex: 1}},
		Members: []metadata.Member{{Name: "a1", Group: "a", CaughtUp: true}},
		Tables:  []metadata.Table{{ID: 1, Name: "bookings"}, {ID: 2, Name: "sailings"}, {ID: 3, Name: "events"}},
		Scopes:  []metadata.NamedScope{{Name: "strict", Text: "ALL CLUSTER"}},
	}}
	l.ConfirmEpoch()
	l.loop.Start(l.engine)
	go l.receiveReplies()
	b.Cleanup(func() {
		l.loop.Close()
		close(l.replies)
	})
	require.Eventually(b, l.isServing, 10*time.Second, time.Millisecond)
	return l
}

func (l *benchmarkLeader) isServing() bool {
	result := make(chan bool)
	l.loop.Post(func() { result <- l.engine.leader != nil && l.engine.leader.isServing })
	return <-result
}

func (*benchmarkLeader) ReportLog(metadata.LogReport) {}
func (*benchmarkLeader) Resign(metadata.Resignation)  {}

func (l *benchmarkLeader) ConfirmEpoch() {
	l.loop.Post(func() {
		l.view.ConfirmedAt = l.loop.Now()
		l.engine.SetView(l.view)
	})
}

func (l *benchmarkLeader) ProposeAsLeader(command metadata.LeaderCommand) {
	state := *l.view.State
	state.Version++
	state.Grants = command.SetGrants.Grants
	state.GrantSequence = command.SetGrants.Sequence
	l.view.State = &state
	l.ConfirmEpoch()
}

func (l *benchmarkLeader) receiveReplies() {
	for batch := range l.replies {
		for i := range batch.Responses {
			if batch.Responses[i].Error != nil {
				l.refusedCount.Add(1)
			} else if batch.Responses[i].Kind == api.KindWrite {
				l.committedCount.Add(1)
			}
		}
		l.inFlightCounts[batch.Stream.Router-1].Add(-int64(len(batch.Responses)))
		batch.Recycle()
	}
}

// runGateway sends writeCount writes at writeRate a second, with their reads, and waits for the replies.
func (l *benchmarkLeader) runGateway(shard uint8, writeCount, writeRate int) {
	generator := newBookingGenerator(uint64(shard))
	batch := forward.RequestBatch{Stream: forward.StreamID{Router: uint64(shard) + 1, Number: 1}, Epoch: 1}
	start, inFlightCount := time.Now(), &l.inFlightCounts[shard]
	for sentCount := 0; sentCount < writeCount || inFlightCount.Load() > 0; time.Sleep(benchmarkBatchInterval) {
		dueCount := min(int(time.Since(start).Seconds()*float64(writeRate)), writeCount)
		batch.Requests = batch.Requests[:0]
		for sentCount < dueCount && int(inFlightCount.Load())+len(batch.Requests) < maxBenchmarkInFlight {
			request := generator.drawRequest()
			batch.Requests = append(batch.Requests, request)
			sentCount += min(len(request.Operations), 1)
		}
		if len(batch.Requests) > 0 {
			batch.Sequence++
			inFlightCount.Add(int64(len(batch.Requests)))
			l.loop.Deliver(0, host.ChannelRequest, forward.EncodeRequests(&batch))
		}
	}
}

// bookingGenerator draws the mix of the booking workload, with compressed values.
type bookingGenerator struct {
	random *rand.Rand
	zipf   *rand.Zipf
	value  []byte
	tag    uint64
}

func newBookingGenerator(seed uint64) *bookingGenerator {
	random := rand.New(rand.NewPCG(seed, 1))
	return &bookingGenerator{random: random, zipf: rand.NewZipf(random, 1.01, 1, 1<<20), value: make([]byte, 400)}
}

var bookingsTable, sailingsTable, eventsTable = []byte("bookings"), []byte("sailings"), []byte("events")

func formatKey(prefix string, number uint64) []byte {
	return binary.LittleEndian.AppendUint64(append(make([]byte, 0, 30), prefix...), number)[:30]
}

func (g *bookingGenerator) drawRequest() api.Request {
	g.tag++
	request := api.Request{Tag: g.tag, Session: 1 + g.random.Uint64N(7000), Credential: 1}
	put := api.Operation{Table: eventsTable, Key: formatKey("event", g.zipf.Uint64()), Value: g.value}
	switch choice := g.random.IntN(130); {
	case choice < 30:
		request.Kind = api.KindGet
		request.ReplyByteLimit = 16 << 10
		request.Table, request.Key = bookingsTable, formatKey("old", g.zipf.Uint64())
		return request
	case choice < 60:
		put.Table = bookingsTable
		put.Key = formatKey("new", g.random.Uint64())
		put.Condition = api.IfAbsent
		request.Operations = []api.Operation{{
			Kind: api.OpAdd, Table: sailingsTable, Key: formatKey("sailing", g.zipf.Uint64()%10_000),
			Delta: -1, Max: math.MaxInt64,
		}}
	case choice < 80:
		put.Table = bookingsTable
		put.Key = formatKey("old", g.random.Uint64())
		put.Condition = api.IfAbsent
	}
	request.Operations = append(request.Operations, put)
	request.Scope = []byte("strict")
	request.Origin = 1
	request.Fingerprint = g.random.Uint64()
	binary.LittleEndian.PutUint64(request.ID[:], g.random.Uint64())
	binary.LittleEndian.PutUint64(request.ID[8:], g.random.Uint64())
	return request
}

// BenchmarkLeaderLoop reports the time that the leader's loop is busy for each write of the booking workload. The
// allocations include those of the gateways. Run it with -benchtime 500000x.
func BenchmarkLeaderLoop(b *testing.B) {
	for _, load := range []struct{ gatewayCount, writeRate int }{
		{8, 30_000}, {maxBenchmarkGatewayCount, 30_000}, {8, 90_000}, {maxBenchmarkGatewayCount, 90_000},
		{8, 250_000}, {8, 1_000_000},
	} {
		b.Run(fmt.Sprintf("gateways=%d/rate=%d", load.gatewayCount, load.writeRate), func(b *testing.B) {
			l := startBenchmarkLeader(b)
			b.ReportAllocs()
			var gateways sync.WaitGroup
			writeCount := b.N/load.gatewayCount + 1
			for shard := range uint8(load.gatewayCount) {
				gateways.Go(func() { l.runGateway(shard, writeCount, load.writeRate/load.gatewayCount) })
			}
			gateways.Wait()
			require.Zero(b, l.refusedCount.Load())
			b.ReportMetric(float64(l.loop.GetBusyTime())/float64(l.committedCount.Load()), "loop-ns/write")
		})
	}
}
