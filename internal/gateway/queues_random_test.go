package gateway

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// Whatever moves the queues between their lists, each call leaves once, and in its session's order.
func TestRandomOperationsKeepEachSessionsOrder(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		q := sendQueues{bySession: map[*Session]*bulkQueue{}}
		sessions, expected := make([]Session, 6), map[*Session][]*Call{}
		checkRemoved := func(calls ...*Call) {
			for _, call := range calls {
				require.NotEmpty(t, expected[call.Session], "seed %d", seed)
				require.Same(t, expected[call.Session][0], call, "seed %d", seed)
				expected[call.Session] = expected[call.Session][1:]
			}
		}
		isTrueOnceIn := func(count int) bool { return random.IntN(count) == 0 }
		for step := range 300 {
			now, index := host.Time(step)*tickInterval, random.IntN(len(sessions))
			session := &sessions[index]
			switch operation := random.IntN(20); {
			case operation < 9:
				call := &Call{Request: withUser("abc"[index%3:][:1], newGet("k")), Session: session}
				call.progress = progress{session: session, number: uint64(step), queuedAt: now, isPipelined: isTrueOnceIn(2)}
				expected[session] = append(expected[session], call)
				q.insertCall(call, isTrueOnceIn(3))
			case operation < 14:
				call := q.popNext(func(*Call) bool { return !isTrueOnceIn(3) }, func(*Call) bool { return isTrueOnceIn(2) }, now)
				if call == nil {
					call = q.popBacklog()
				}
				if call == nil {
					call = q.popPipelined(now)
				}
				if call != nil {
					checkRemoved(call)
				}
			case operation < 17:
				session.getReplyBytes = random.IntN(2) * api.MaxValueBytes
			case operation == 17:
				checkRemoved(q.drainSessionTo(nil, session)...)
				require.Empty(t, expected[session], "seed %d", seed)
			case operation == 18:
				q.resumeCongested()
			default:
				checkRemoved(q.removeExpired(now - 40*tickInterval)...)
			}
		}
		checkRemoved(q.drainTo(nil)...)
		for _, calls := range expected {
			require.Empty(t, calls, "seed %d", seed)
		}
		require.Zero(t, q.getCount()+q.backlog.Len()+q.bulk.Len()+q.pipelined.Len()+len(q.bySession), "seed %d", seed)
	}
}
