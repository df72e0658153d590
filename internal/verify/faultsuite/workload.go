package faultsuite

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/verify/historycheck"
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
	// One in expiringRowInterval requests to the strong table inserts a row with a TTL.
	expiringRowInterval = 20
	// maxBacklog bounds the burst that a client sends after it has been blocked.
	maxBacklog = 500 * time.Millisecond
	// connectionLifetime returns clients to nodes that have restarted.
	connectionLifetime = 5 * time.Second
	reconnectDelay     = 100 * time.Millisecond
)

// requestKinds is drawn from uniformly.
var requestKinds = []historycheck.Kind{
	historycheck.Put, historycheck.Put, historycheck.Delete, historycheck.Delete, historycheck.Delete, historycheck.Swap,
	historycheck.Swap, historycheck.Claim,
	historycheck.Add, historycheck.Add, historycheck.Add, historycheck.Add, historycheck.Get, historycheck.Range,
	historycheck.Stale, historycheck.After,
}

// loadClient sends its share of the workload. It uses one scope and one table, because replies arrive in
// order and a blocked request would hide the latency of the others.
type loadClient struct {
	connection
	random       *rand.Rand
	scope, table uint8
	followUps    []followUp
}

func (c *loadClient) sendLoad(ctx context.Context) {
	defer c.switchGateway()
	options := &c.run.options
	meanInterval := float64(time.Second) * float64(options.ConnectionCount) / float64(options.WriteRate)
	due := time.Duration(c.random.Float64() * meanInterval)
	reconnectTime := time.Duration(c.random.Float64() * float64(connectionLifetime))
	var batch []historycheck.Record
	for sleep.For(ctx, due-c.run.getElapsed()) {
		now := c.run.getElapsed()
		if now > reconnectTime {
			c.switchGateway()
			c.gateway = c.run.drawGateway(c.random)
			reconnectTime = now + connectionLifetime
		}
		if !c.ensureConnected(ctx) {
			due = now + reconnectDelay
			continue
		}
		batch = c.appendFollowUps(batch[:0])
		due = max(due, now-maxBacklog)
		for depth := 1 + c.random.IntN(options.PipelineDepth); len(batch) < depth; {
			request := c.drawRequest()
			batch = append(batch, request)
			switch {
			case request.Kind.IsWrite():
				due += time.Duration(c.random.ExpFloat64() * meanInterval)
			case request.Kind == historycheck.Range && len(batch) < options.PipelineDepth && c.random.IntN(2) == 0:
				// A GET is the faster of the two, and must not return an older state.
				batch = append(batch, historycheck.Record{Item: request.Item, Kind: historycheck.Get, ID: c.run.lastID.Add(1)})
			}
		}
		c.exchangeBatch(batch)
		for i := range batch {
			c.drawFollowUps(&batch[i])
		}
	}
}

func (c *loadClient) drawItem(id uint64) historycheck.Item {
	// The rank is log-uniform, so the busiest item gets an eighth of its table's requests.
	rank := uint32(math.Pow(activeItemCount, c.random.Float64())) - 1
	generation := uint32(id / generationRequestCount)
	if rank >= minLongLivedRank && rank%2 == 1 {
		generation -= generation % longLivedGenerationCount
	}
	return historycheck.Item{Table: c.table, Number: generation*activeItemCount + rank}
}

func (c *loadClient) drawRequest() historycheck.Record {
	id := c.run.lastID.Add(1)
	item := c.drawItem(id)
	request := historycheck.Record{Item: item, Kind: drawElement(c.random, c.run.requestKinds...), Scope: c.scope, ID: id}
	request.IssuedAt = c.run.getElapsed()
	if c.table == historycheck.StrongTable && c.random.IntN(expiringRowInterval) == 0 {
		request.Kind = historycheck.ExpiringPut
		request.TTL = drawElement(c.random, time.Second, 3*time.Second, 20*time.Second)
	}
	if request.Kind.IsWrite() && hasRequestID(&request) {
		request.RequestNumber = c.user.lastRequestNumber.Add(1)
		if c.random.IntN(2) == 0 {
			request.Since = c.run.observer.getLatestPosition()
		}
	}
	if request.Kind == historycheck.Swap || request.Kind == historycheck.After {
		request.Argument = c.run.observer.getVersion(item)
	}
	if request.Kind == historycheck.After && request.Argument == (api.Position{}) {
		request.Kind = historycheck.Stale
	}
	request.IsPointRead = (request.Kind == historycheck.Stale || request.Kind == historycheck.After) &&
		c.random.IntN(2) == 0
	c.drawReadCommand(&request)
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
	case historycheck.AnyTwoScope:
		return len(nodes) >= 2
	case historycheck.ThreeStepScope:
		return len(nodes) >= 5 // Of 3 nodes, ANY 2 is a majority, and so no fallback.
	case historycheck.GroupStrictScope:
		return !slices.ContainsFunc(nodes, func(node historycheck.Node) bool { return len(r.GetGroup(node.Name)) == 1 })
	default:
		return true
	}
}

// selectTable returns the table of a scope's client with that ordinal. Synchronous weak rules stay off
// the event table, which could otherwise never be written while fenced.
func selectTable(scope uint8, ordinal int) uint8 {
	tables := []uint8{historycheck.EagerTable, historycheck.LazyTable}
	switch scope {
	case historycheck.StrictScope, historycheck.MajorityScope:
		tables = []uint8{
			historycheck.StrongTable, historycheck.StrongTable, historycheck.StrongTable, historycheck.LazyTable,
			historycheck.EagerTable, historycheck.EventTable,
		}
	case historycheck.AllScope:
		tables = []uint8{historycheck.LazyTable, historycheck.MinimumTable} // Whatever reads a blocked ALL write is blocked too.
	case historycheck.AsyncScope:
		tables = []uint8{historycheck.EventTable, historycheck.EagerTable, historycheck.EventTable, historycheck.LazyTable}
	}
	return tables[ordinal%len(tables)]
}

// hasRequestID is false for half of the unconditional writes to a table with write_while_fenced, because a
// fenced table refuses the others unless they have a SINCE. The client never resends them.
func hasRequestID(write *historycheck.Record) bool {
	return !historycheck.Tables[write.Item.Table].WriteWhileFenced || write.Kind > historycheck.Delete || write.ID%2 == 0
}
