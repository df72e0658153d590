package gateway

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
)

func readProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkWrite takes batches of 300-byte puts from Submit to Done. It includes the encoding of the replies.
func BenchmarkWrite(b *testing.B) {
	const batchSize = 32
	// A retained write is above the safe index until the next reply.
	for name, safeLag := range map[string]uint64{"safe": 0, "retained": batchSize} {
		b.Run(name, func(b *testing.B) {
			f, request := newFixture(b, Config{}), newPut("booking/0123456789abcdef", 300)
			f.receiveRequests()
			calls, responses := make([]Call, batchSize), make([]api.Response, batchSize)
			index, start := uint64(batchSize), readProcessorTime(b)
			b.ReportAllocs()
			for range b.N / batchSize {
				for i := range calls {
					calls[i] = Call{Request: request, Done: func(*Call) {}}
					f.gateway.Submit(&calls[i])
				}
				f.host.Time += time.Millisecond
				f.gateway.Advance()
				f.receivedSequence += uint64(len(f.host.TakeSent()))
				for i := range calls {
					index++
					responses[i].Tag = calls[i].Request.Tag
					responses[i].Receipt.Position = api.Position{Epoch: 1, Index: index}
				}
				f.contact = forward.Contact{Position: api.Position{Epoch: 1, Index: index}}
				f.contact.SafeIndex = index - safeLag
				f.reply.Settled = f.receivedSequence
				f.sendResponses(responses...)
			}
			b.ReportMetric(float64(readProcessorTime(b)-start)/float64(b.N), "cpu-ns/op")
			require.False(b, f.gateway.HasCalls())
		})
	}
}
