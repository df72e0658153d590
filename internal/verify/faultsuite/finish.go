package faultsuite

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

const (
	awaitBatchSize = 500
	scanPageSize   = 10_000
)

// Finish stops the workload, waits for the cluster to recover, reads its final state and checks the
// history. Every fault must have ended. A violated promise is in the Report, and is not an error.
func (r *Run) Finish(ctx context.Context) (*Report, error) {
	report := &Report{Seed: r.options.Seed, Duration: r.getElapsed(), Episodes: r.episodes}
	r.stopClients()
	r.options.Logger.Info("reading the final state")
	if _, err := r.WaitUntilHealthy(ctx); err != nil {
		return nil, err
	}
	for _, step := range []func(context.Context) error{
		r.awaitAtRiskWrites, r.scanTables, r.checkConsumer, r.loadLosses, r.checkLostWrites, r.ensureIndexes,
		r.verifyReplicas, r.checkRecovery, r.dropUsers,
	} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	r.environment.Duration = r.getElapsed()
	r.options.Logger.Info("checking the history", "request_count", r.lastID.Load())
	err := errors.Join(r.recorder.Close(), r.environment.Save(r.options.HistoryDirectory))
	if err == nil {
		report.Report, err = historycheck.Check(r.options.HistoryDirectory, &r.environment)
	}
	if err == nil && report.Counts["write OK"] == 0 {
		err = errors.New("no write was acknowledged, so no promise was checked")
	}
	if err == nil {
		report.Counts["possible loss records"] = len(r.environment.PossibleLosses)
	}
	report.Losses = r.environment.Losses
	report.LostWrites = r.lostWriteChecks
	return report, err
}

// awaitAtRiskWrites demands a receipt or LOST for each sampled write that was acknowledged at risk.
func (r *Run) awaitAtRiskWrites(ctx context.Context) error {
	c := connection{run: r, user: r.users[0], replyTimeout: replyTimeout}
	defer c.switchGateway()
	for _, samples := range r.observer.atRisk {
		for writes := range slices.Chunk(samples, awaitBatchSize) {
			// The leader limits the rate at which AWAITs read its log, so a whole batch may never pass at once.
			if err := r.retryUntilSuccess(ctx, func() (err error) {
				writes, err = c.awaitWrites(ctx, writes)
				return err
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitWrites returns those of writes that got no definite result, with an error if there are any.
func (c *connection) awaitWrites(ctx context.Context, writes []atRiskWrite) (remaining []atRiskWrite, err error) {
	if !c.ensureConnected(ctx) {
		return writes, errors.New("no node accepts connections")
	}
	batch := make([]historycheck.Record, len(writes))
	for i, write := range writes {
		batch[i] = historycheck.Record{
			Item: write.item, Kind: historycheck.Await, Scope: historycheck.MajorityScope, ID: write.id, Argument: write.version,
		}
	}
	c.exchangeBatch(batch)
	for i := range batch {
		if result := batch[i].Result; result != historycheck.OK && result != historycheck.Lost {
			remaining = append(remaining, writes[i])
			err = fmt.Errorf("AWAIT has no definite result: %v", &batch[i])
		}
	}
	return remaining, err
}

func (r *Run) scanTables(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for table := range historycheck.Tables {
		group.Go(func() error { return r.scanItems(ctx, uint8(table)) })
		for digit := '1'; digit <= '9'; digit++ { // The markers are most of the data, so they are read in parallel.
			group.Go(func() error { return r.scanMarkers(ctx, uint8(table), string(digit)) })
		}
	}
	return group.Wait()
}

// scanRows visits the rows whose keys start with prefix. visit returns false for a malformed row.
func (r *Run) scanRows(ctx context.Context, table uint8, prefix string, visit func(client.Row) bool) error {
	query := client.RangeQuery{Table: historycheck.Tables[table].Name, End: prefix + endSuffix, Limit: scanPageSize}
	for page := (client.Page{Next: prefix}); page.Next != ""; {
		query.Start = page.Next
		if err := r.retryUntilSuccess(ctx, func() (err error) {
			page, err = r.Admin.GetRange(ctx, query)
			return err
		}); err != nil {
			return fmt.Errorf("scan prefix %q: %w", prefix, err)
		}
		for _, row := range page.Rows {
			if !visit(row) || page.InDoubt {
				return fmt.Errorf("row %q = %.32q is malformed or in doubt", row.Key, row.Value)
			}
		}
	}
	return nil
}

// scanMarkers records the markers whose write ID starts with idPrefix.
func (r *Run) scanMarkers(ctx context.Context, table uint8, idPrefix string) error {
	prefix := r.codec.getMarkerPrefix()
	return r.scanRows(ctx, table, prefix+idPrefix, func(row client.Row) bool {
		id, idErr := strconv.ParseUint(strings.TrimPrefix(row.Key, prefix), 10, 64)
		number, numberErr := strconv.ParseUint(string(row.Value), 10, 32)
		r.recorder.Append(&historycheck.Record{
			Item: historycheck.Item{Table: table, Number: uint32(number)}, Kind: historycheck.Marker, ID: id,
			Position: row.Version,
		})
		return idErr == nil && numberErr == nil
	})
}

// scanItems records the final state of each item, whose rows are adjacent.
func (r *Run) scanItems(ctx context.Context, table uint8) error {
	prefix := r.codec.getItemPrefix()
	var record *historycheck.Record
	appendRecord := func() {
		if record != nil {
			r.recorder.Append(record)
		}
	}
	defer appendRecord()
	return r.scanRows(ctx, table, prefix, func(row client.Row) bool {
		numberText, _, _ := strings.Cut(strings.TrimPrefix(row.Key, prefix), "/")
		number, err := strconv.ParseUint(numberText, 10, 32)
		if item := (historycheck.Item{Table: table, Number: uint32(number)}); record == nil || record.Item != item {
			appendRecord()
			record = &historycheck.Record{Item: item, Kind: historycheck.Final}
		}
		replyDecoder{&r.codec, record}.decodeRow(row.Key, row.Value, row.Version)
		return err == nil && record.Result == historycheck.OK
	})
}

func (r *Run) loadLosses(ctx context.Context) error {
	losses, err := r.Admin.ListLosses(ctx)
	for _, loss := range losses {
		if loss.State != "lost" {
			return fmt.Errorf("LOSSES has %+v although no fence stands", loss)
		}
		record := historycheck.Loss{
			Epoch: loss.Epoch, AfterIndex: loss.AfterIndex, LastIndex: loss.LastIndex, Tables: loss.Tables,
		}
		switch {
		case !loss.Possible:
			r.environment.Losses = append(r.environment.Losses, record)
		case r.mayHaveRestartedNode() || slices.Contains(r.environment.DeclaredEpochs, loss.Epoch):
			r.environment.PossibleLosses = append(r.environment.PossibleLosses, record)
		default:
			return fmt.Errorf("LOSSES has %+v although no data node has restarted or been declared lost", loss)
		}
	}
	return err
}

// mayHaveRestartedNode reports false only for a local cluster whose data nodes all have their processes of Start.
func (r *Run) mayHaveRestartedNode() bool {
	return r.options.Cluster == nil || !slices.Equal(r.initialPIDs, r.listDataNodePIDs())
}

func (r *Run) listDataNodePIDs() (pids []int) {
	for _, node := range r.options.Cluster.GetManifest().GetDataNodes() {
		pids = append(pids, node.PID)
	}
	return pids
}

// verifyReplicas requires one digest from every node but those that may stay down.
func (r *Run) verifyReplicas(ctx context.Context) error {
	verification, err := r.Admin.VerifyReplicas(ctx, nil)
	if err == nil {
		err = r.checkIndexes(&verification)
	}
	if err != nil || verification.Result == api.VerifyIdentical {
		return err
	}
	answered := slices.DeleteFunc(slices.Clone(verification.Nodes), func(digest api.ReplicaDigest) bool {
		return digest.State == api.DigestUnreachable
	})
	hasFailure := slices.ContainsFunc(answered, func(digest api.ReplicaDigest) bool {
		return digest.State != api.DigestReady || digest.Hash != answered[0].Hash
	})
	if hasFailure || verification.Result != api.VerifyIncomplete ||
		len(verification.Nodes)-len(answered) > r.options.MaxDownCount {
		return fmt.Errorf("%s is not confirmed: %+v", historycheck.OrderedApply, verification)
	}
	return nil
}
