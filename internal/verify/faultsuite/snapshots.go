package faultsuite

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

const (
	// snapshotClientCount clients run beside the workload's Options.ConnectionCount.
	snapshotClientCount = 4
	// Each snapshot is read in up to maxSnapshotRoundCount rounds, so that it spans faults.
	maxSnapshotRoundCount = 20
	snapshotRoundInterval = 200 * time.Millisecond
)

func (r *Run) startSnapshotClients(ctx context.Context) {
	for i := range snapshotClientCount {
		id := uint32(r.options.ConnectionCount + i)
		random := rand.New(rand.NewPCG(r.options.Seed, uint64(id)+1))
		c := &loadClient{
			connection: connection{run: r, id: id, user: drawElement(random, r.users...), replyTimeout: replyTimeout},
			random:     random,
		}
		r.clients.Go(func() { c.readSnapshots(ctx) })
	}
}

// readSnapshots takes snapshots, and reads an item of every table from each through several nodes.
func (c *loadClient) readSnapshots(ctx context.Context) {
	defer c.switchGateway()
	var snapshot [1]historycheck.Record
	for remainingRounds := 0; sleep.For(ctx, snapshotRoundInterval); remainingRounds-- {
		c.switchGateway()
		c.gateway = c.run.drawGateway(c.random)
		if !c.ensureConnected(ctx) {
			continue
		}
		if remainingRounds <= 0 {
			snapshot[0] = historycheck.Record{Kind: historycheck.Snapshot, ID: c.run.lastID.Add(1)}
			c.exchangeBatch(snapshot[:])
			if snapshot[0].Result != historycheck.OK {
				continue
			}
			remainingRounds = drawElement(c.random, 1, 1, 3, maxSnapshotRoundCount)
		}
		reads := make([]historycheck.Record, len(historycheck.Tables))
		for i := range reads {
			c.table = uint8(i)
			id := c.run.lastID.Add(1)
			reads[i] = historycheck.Record{
				Item: c.drawItem(id), Kind: historycheck.At, ID: id, Argument: snapshot[0].Position, IssuedAt: snapshot[0].Start,
				IsPointRead: c.random.IntN(2) == 0,
			}
			c.drawReadCommand(&reads[i])
		}
		c.exchangeBatch(reads)
	}
}
