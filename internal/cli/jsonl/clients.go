package jsonl

import (
	"context"
	"sync/atomic"

	"github.com/tervola/quorate/client"
)

// SpreadDestination commits and reads through several clients in turn. A client.Client has one connection for a scope,
// whose transactions the server parses and compresses on one core, and one for reads, with 128 in each round trip.
type SpreadDestination struct {
	// Client serves all other calls. It and Writers have one cluster and one user.
	*client.Client
	Writers                []*client.Client
	commitCount, readCount atomic.Uint64
}

// Commit implements Destination.
func (d *SpreadDestination) Commit(
	ctx context.Context, options client.WriteOptions, operations ...client.Operation,
) (client.Receipt, error) {
	return d.Writers[d.commitCount.Add(1)%uint64(len(d.Writers))].Commit(ctx, options, operations...)
}

// Get implements Destination.
func (d *SpreadDestination) Get(ctx context.Context, table, key string, options client.ReadOptions) (client.Item, error) {
	return d.Writers[d.readCount.Add(1)%uint64(len(d.Writers))].Get(ctx, table, key, options)
}
