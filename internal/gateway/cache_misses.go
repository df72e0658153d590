package gateway

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/cpucache"
)

// prefetchCalls overlaps the cache misses of the first calls that responses answer, and then those of their sessions. In a
// longer batch, the connections have pipelines, and the later calls would only evict the earlier ones.
// See journal/router-cache-misses.md.
func (g *Gateway) prefetchCalls(responses []api.Response) {
	var calls [64]*Call
	count := min(len(responses), len(calls))
	for i := range count {
		calls[i] = g.stream.inFlight[responses[i].Tag]
		cpucache.Prefetch(calls[i])
	}
	for _, call := range calls[:count] {
		if call != nil {
			cpucache.Prefetch(call.Session)
		}
	}
}
