package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/codec/resp"
)

const (
	// initialCapacity is so large that no sailing sells out: every booking is a real write.
	initialCapacity  = 1_000_000_000_000
	preloadBatchSize = 100
	// Each gateway compresses the values of its own sessions.
	minPreloadConcurrency        = 16
	preloadConcurrencyPerGateway = 8
	// setupScope commits the unmeasured writes.
	setupScope = "majority"
)

// Preload writes the data set of options.Settings unless the cluster already has it. It ignores the
// settings that describe load.
func Preload(ctx context.Context, options Options) error {
	if err := errors.Join(options.listDataSetProblems()...); err != nil {
		return err
	}
	options.Scope = setupScope
	c, err := newCoordinator(ctx, options)
	if err != nil {
		return err
	}
	return c.prepareDataSet(ctx)
}

// prepareDataSet writes a marker key after the data set. A second preload would reset capacities that
// the bookings of earlier runs still hold, so a data set with a marker is never written again.
func (c *coordinator) prepareDataSet(ctx context.Context) error {
	session := newSession(c.dialer)
	defer session.close()
	isBooking := c.hasBookings()
	markerKey, description := "bench:data-set:"+c.Workload, fmt.Sprintf("--keys %d", c.KeyCount)
	if isBooking {
		description += fmt.Sprintf(" --sailings %d", c.SailingCount)
	}
	if isBooking && c.SteadyRows {
		description += " --steady-rows"
	}
	if c.UUIDKeys {
		description += " --uuid-keys"
	}
	markerTable := c.schema.bookings
	if c.Workload == WorkloadDocuments {
		markerTable = c.schema.sailings // An indexed table takes only JSON.
		description = "--workload documents " + description
	}
	marker, err := session.executeCommand(ctx, "GET", markerTable, markerKey)
	skip := c.SkipPreload || c.ShardCount > 1
	switch existing := marker.GetField("value").GetText(); {
	case err != nil:
		return err
	case existing == description, skip && !isBooking:
		return nil
	case existing != "" && isBooking:
		return fmt.Errorf("the cluster was preloaded with %q, not %q; use the same values or another --table-prefix",
			existing, description)
	case skip:
		return fmt.Errorf("the %s workload needs its data set; run `quorate bench preload %s` first", c.Workload, description)
	}
	start := time.Now()
	if err := c.writeDataSet(ctx); err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	c.printProgress("preloaded %d keys in %.1f s", c.KeyCount, time.Since(start).Seconds())
	_, err = session.executeCommand(ctx, "PUT", markerTable, markerKey, description, "SCOPE", setupScope)
	return err
}

func (c *coordinator) writeDataSet(ctx context.Context) error {
	reserved := make([]atomic.Int64, c.SailingCount)
	err := c.writeRows(ctx, "keys", c.KeyCount, func(buffer []byte, index int, random *rand.Rand) []byte {
		row := request{kind: kindPut, keyID: uint64(index), document: document{seed: random.Uint64(), size: meanValueSize}}
		if c.hasBookings() {
			row.document.indexedFields = c.getIndexedFields(row.keyID)
			row.kind = kindBook
			row.document.size = drawValueSize(random)
			row.document.reservation = reservation{int32(index % c.SailingCount), int32(1 + index%maxQuantity)}
			reserved[row.document.sailing].Add(int64(row.document.quantity))
		}
		return c.schema.appendPut(buffer, &row)
	})
	if err != nil || !c.hasBookings() {
		return err
	}
	if c.SteadyRows {
		if err := c.writeRows(ctx, "shipments", c.KeyCount, c.appendShipment); err != nil {
			return err
		}
	}
	return c.writeRows(ctx, "sailings", c.SailingCount, func(buffer []byte, index int, _ *rand.Rand) []byte {
		return c.schema.appendSailingOperation(buffer, "PUT", int32(index), initialCapacity-reserved[index].Load())
	})
}

func (c *coordinator) appendShipment(buffer []byte, index int, random *rand.Rand) []byte {
	value := document{seed: random.Uint64(), size: drawValueSize(random)}
	return c.schema.appendPut(buffer, &request{kind: kindTrack, keyID: uint64(index), document: value})
}

// writeRows writes rowCount rows in concurrent transactions. appendRow appends the 4 arguments of a PUT
// and is called once for each index.
func (c *coordinator) writeRows(
	ctx context.Context, noun string, rowCount int, appendRow func([]byte, int, *rand.Rand) []byte,
) error {
	progress := rate.Sometimes{Interval: time.Second}
	batchCount := (rowCount + preloadBatchSize - 1) / preloadBatchSize
	concurrency := max(minPreloadConcurrency, preloadConcurrencyPerGateway*len(c.dialer.gateways))
	return c.runTasks(ctx, batchCount, concurrency, func(ctx context.Context, session *session, batchIndex int) error {
		first := batchIndex * preloadBatchSize
		count := min(preloadBatchSize, rowCount-first)
		progress.Do(func() { c.printProgress("preloading %s: %d of %d", noun, first, rowCount) })
		command := resp.AppendArrayHeader(make([]byte, 0, 2*count*meanValueSize), 3+4*count)
		command = resp.AppendBulk(resp.AppendBulk(resp.AppendBulk(command, "TXN"), "SCOPE"), setupScope)
		random := newRandom()
		for offset := range count {
			command = appendRow(command, first+offset, random)
		}
		_, err := session.executePipeline(ctx, command, 1)
		return err
	})
}

// runTasks calls perform for each index below taskCount, on workerCount sessions.
func (c *coordinator) runTasks(
	ctx context.Context, taskCount, workerCount int, perform func(context.Context, *session, int) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range workerCount {
		group.Go(func() error {
			session := newSession(c.dialer)
			defer session.close()
			for {
				index := int(startedCount.Add(1)) - 1
				if index >= taskCount {
					return nil
				}
				if err := perform(ctx, session, index); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}
