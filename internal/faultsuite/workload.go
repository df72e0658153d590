package faultsuite

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/history"
	"github.com/tervola/quorate/internal/sleep"
)

const (
	// Each table has activeItemCount items in use. They are replaced after generationRequestCount
	// requests, which bounds the history of the busiest item.
	activeItemCount        = 257
	generationRequestCount = 1 << 14
	// Half of the items from minLongLivedRank on last longLivedGenerationCount generations. So at any rate
	// some items span a whole fence, and are read from the store instead of the leader's overlay.
	minLongLivedRank         = 16
	longLivedGenerationCount = 32
	maxAttemptCount          = 4
	// A late resend follows its write by minResendDelay to maxResendDelay. It is dropped after maxResendAge,
	// which leaves replyTimeout and a margin within the retention of request IDs.
	minResendDelay = 500 * time.Millisecond
	maxResendDelay = api.RequestIDRetention - 40*time.Second
	maxResendAge   = api.RequestIDRetention - 30*time.Second
	// maxBacklog bounds the burst that a client sends after it has been blocked.
	maxBacklog = 500 * time.Millisecond
	// connectionLifetime returns clients to nodes that have restarted.
	connectionLifetime = 5 * time.Second
	reconnectDelay     = 100 * time.Millisecond
)

// requestKinds is drawn from uniformly.
var requestKinds = []history.Kind{
	history.Put, history.Put, history.Put, history.Put, history.Delete, history.Swap, history.Swap,
	history.Add, history.Add, history.Add, history.Add, history.Add, history.Get, history.Range, history.Stale, history.After,
}

// loadClient sends its share of the workload. It uses one scope and one table, because replies arrive in
// order and a blocked request would hide the latency of the others.
type loadClient struct {
	connection
	random       *rand.Rand
	scope, table uint8
	lateResends  []lateResend
}

// lateResend is a request to send at due. Its Start is that of the write's first attempt until then.
type lateResend struct {
	request history.Record
	due     time.Duration
}

func (c *loadClient) sendLoad(ctx context.Context) {
	defer c.switchGateway()
	options := &c.run.options
	meanInterval := float64(time.Second) * float64(options.ConnectionCount) / float64(options.WriteRate)
	due := time.Duration(c.random.Float64() * meanInterval)
	reconnectTime := time.Duration(c.random.Float64() * float64(connectionLifetime))
	var batch, followUps []history.Record
	for sleep.For(ctx, due-c.run.getElapsed()) {
		now := c.run.getElapsed()
		if now > reconnectTime {
			c.switchGateway()
			c.gateway, reconnectTime = c.random.IntN(len(c.run.environment.Nodes)), now+connectionLifetime
		}
		if !c.ensureConnected(ctx) {
			due = now + reconnectDelay
			continue
		}
		batch, followUps, due = c.appendLateResends(append(batch[:0], followUps...)), followUps[:0], max(due, now-maxBacklog)
		for depth := 1 + c.random.IntN(options.PipelineDepth); len(batch) < depth; {
			request := c.drawRequest()
			if batch = append(batch, request); request.Kind.IsWrite() {
				due += time.Duration(c.random.ExpFloat64() * meanInterval)
			}
		}
		c.exchangeBatch(batch)
		for i := range batch {
			if request, ok := c.drawFollowUp(&batch[i]); ok {
				followUps = append(followUps, request)
			}
			c.drawLateResend(&batch[i])
		}
	}
}

// drawLateResend selects writes for a last attempt, which tests request IDs across fences, restarts and rebuilds.
func (c *loadClient) drawLateResend(first *history.Record) {
	percent := 1
	if first.Item.Table == history.EventTable && first.ConfirmedBy.Count() == 1 {
		percent = 30 // It may be an orphan on a table that accepts writes before the merge.
	}
	if !first.Kind.IsWrite() || !hasRequestID(first) || first.Attempt > 0 || c.random.IntN(100) >= percent {
		return
	}
	delay := time.Duration(float64(minResendDelay) * math.Pow(float64(maxResendDelay/minResendDelay), c.random.Float64()))
	request := newResend(first)
	request.Attempt, request.Start = maxAttemptCount-1, first.Start
	c.lateResends = append(c.lateResends, lateResend{request, first.Start + delay})
}

// appendLateResends moves the resends that are due to batch.
func (c *loadClient) appendLateResends(batch []history.Record) []history.Record {
	now := c.run.getElapsed()
	c.lateResends = slices.DeleteFunc(c.lateResends, func(resend lateResend) bool {
		if resend.due <= now && now-resend.request.Start < maxResendAge {
			batch = append(batch, resend.request)
		}
		return resend.due <= now
	})
	return batch
}

func (c *loadClient) drawRequest() history.Record {
	id := c.run.lastID.Add(1)
	// The rank is log-uniform, so the busiest item gets an eighth of its table's requests.
	rank := uint32(math.Pow(activeItemCount, c.random.Float64())) - 1
	generation := uint32(id / generationRequestCount)
	if rank >= minLongLivedRank && rank%2 == 1 {
		generation -= generation % longLivedGenerationCount
	}
	item := history.Item{Table: c.table, Number: generation*activeItemCount + rank}
	request := history.Record{Item: item, Kind: drawElement(c.random, requestKinds...), Scope: c.scope, ID: id}
	if request.Kind == history.Swap || request.Kind == history.After {
		request.Argument = c.run.observer.getVersion(item)
	}
	if request.Kind == history.After && request.Argument == (api.Position{}) {
		request.Kind = history.Stale
	}
	request.IsPointRead = (request.Kind == history.Stale || request.Kind == history.After) && c.random.IntN(2) == 0
	return request
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// supportsScope reports whether scope is valid, also while one member is being replaced, and whether its
// synchronous steps survive the loss of one disk.
func (r *Run) supportsScope(scope uint8) bool {
	nodes := r.environment.Nodes
	switch scope {
	case history.AnyTwoScope:
		return len(nodes) >= 2
	case history.ThreeStepScope:
		return len(nodes) >= 5 // Of 3 nodes, ANY 2 is a majority, and so no fallback.
	case history.GroupStrictScope:
		return !slices.ContainsFunc(nodes, func(node history.Node) bool { return len(r.GetGroup(node.Name)) == 1 })
	default:
		return true
	}
}

// selectTable returns the table of a scope's client with that ordinal. Synchronous weak rules stay off
// the event table, which could otherwise never be written while fenced.
func selectTable(scope uint8, ordinal int) uint8 {
	tables := []uint8{history.EagerTable, history.LazyTable}
	switch scope {
	case history.StrictScope, history.MajorityScope:
		tables = []uint8{history.StrongTable, history.StrongTable, history.StrongTable, history.LazyTable, history.EagerTable, history.EventTable}
	case history.AllScope:
		tables = []uint8{history.LazyTable} // Whatever reads a blocked ALL write is blocked too.
	case history.AsyncScope:
		tables = []uint8{history.EventTable, history.EagerTable, history.EventTable, history.LazyTable}
	}
	return tables[ordinal%len(tables)]
}

// hasRequestID is false for half of the unconditional writes to a table with write_while_fenced, because a
// fenced table refuses the others. The client never resends them.
func hasRequestID(write *history.Record) bool {
	return !history.Tables[write.Item.Table].WriteWhileFenced || write.Kind > history.Delete || write.ID%2 == 0
}

func newResend(previous *history.Record) history.Record {
	return history.Record{
		Item: previous.Item, Kind: previous.Kind, Scope: previous.Scope, Attempt: previous.Attempt + 1, ID: previous.ID, Argument: previous.Argument,
	}
}

// drawFollowUp resends most writes with an unknown outcome. It resends or queries a few of the others.
func (c *loadClient) drawFollowUp(previous *history.Record) (request history.Record, ok bool) {
	if !previous.Kind.IsWrite() || !hasRequestID(previous) || previous.Attempt+1 == maxAttemptCount {
		return request, false
	}
	request = newResend(previous)
	switch percentile := c.random.IntN(100); {
	case percentile < 2:
		request.Kind = history.Outcome
		return request, true
	case percentile < 4 && previous.Result == history.OK:
		request.Kind, request.Scope, request.Argument = history.Await, history.MajorityScope, previous.Position
		return request, true
	case previous.Result == history.Unknown || previous.Result == history.Disconnected:
		return request, percentile < 80
	default:
		return request, percentile < 7 || previous.Result == history.Aborted && percentile < 30
	}
}
