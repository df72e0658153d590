package faultsuite

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

// In historycheck.IndexedTable, the head and the shadow are documents that name their item and their write, so every write
// moves their entries. A QUERY of the item then returns what a RANGE does, but for the counter. A missing entry shows as a
// partial transaction or an old state, and a surplus one as a repeated row.

const (
	// rivalSuffix ends the key that a Claim puts and deletes, which conflicts in claimIndex exactly if the shadow exists.
	rivalSuffix = "r"
	// One client of the indexed table runs beside each indexedClientInterval of Options.ConnectionCount.
	indexedClientInterval = 5
	// transientIndexLifetime is the longest time between the end of that index's build and its drop.
	transientIndexLifetime = 3 * time.Second
)

var (
	indexedTableName = historycheck.Tables[historycheck.IndexedTable].Name

	itemIndex  = client.IndexDefinition{Table: indexedTableName, Name: "by_item", Fields: []string{"/item", "/id"}}
	claimIndex = client.IndexDefinition{Table: indexedTableName, Name: "by_claim", Fields: []string{"/claim"}, Unique: true}
	// transientIndex is built and dropped throughout a run, so that builds span faults.
	transientIndex = client.IndexDefinition{
		Table: indexedTableName, Name: "transient", Fields: []string{"/item", "/id", "/count"}, Unique: true,
	}
)

func formatIndexedHead(item string, id uint64) string {
	return fmt.Sprintf(`{"item":%q,"id":%d}`, item, id)
}

// addIndexedFields takes a result of formatShadow.
func addIndexedFields(shadow, item string) string {
	return fmt.Sprintf(`{"item":%q,"claim":%[1]q,%s`, item, shadow[1:])
}

// appendUniqueClaim appends the operations that stand for IFABSENT on the shadow.
func appendUniqueClaim(command []string, item string) []string {
	return append(command,
		"PUT", indexedTableName, item+rivalSuffix, fmt.Sprintf(`{"claim":%q}`, item), "DELETE", indexedTableName, item+rivalSuffix)
}

func buildQuery(r *historycheck.Record, item string) []string {
	return []string{"QUERY", indexedTableName, selectIndex(r).Name, "EQ", strconv.Quote(item)}
}

func selectIndex(r *historycheck.Record) *client.IndexDefinition {
	if r.ID%3 == 0 {
		return &transientIndex
	}
	return &itemIndex
}

// isAbsentIndexError reports whether text answers a query of transientIndex between its drop and its creation.
func isAbsentIndexError(r *historycheck.Record, text string) bool {
	return r.IsQuery && selectIndex(r) == &transientIndex && strings.Contains(text, `has no index "`+transientIndex.Name)
}

// drawReadCommand makes three in four of the indexed table's ranges queries.
func (c *loadClient) drawReadCommand(r *historycheck.Record) {
	r.IsQuery = c.run.hasIndexes && r.Item.Table == historycheck.IndexedTable && r.Kind.IsRead() && !r.ReadsOnlyHead() &&
		c.random.IntN(4) > 0
}

// ensureIndexes returns once the indexes are ready.
func (r *Run) ensureIndexes(ctx context.Context) error {
	if !r.hasIndexes {
		return nil
	}
	return r.retryUntilSuccess(ctx, func() error {
		return errors.Join(r.ensureIndex(ctx, itemIndex), r.ensureIndex(ctx, claimIndex), r.ensureIndex(ctx, transientIndex))
	})
}

// ensureIndex does not repeat a build that has failed, because the workload gives no cause for that.
func (r *Run) ensureIndex(ctx context.Context, definition client.IndexDefinition) error {
	statuses, err := r.Admin.ListIndexes(ctx, definition.Table)
	if offset := slices.IndexFunc(statuses, func(status client.IndexStatus) bool { return status.State == api.IndexFailed }); offset >= 0 {
		return fmt.Errorf("the build of index %q has failed: %s", statuses[offset].Name, statuses[offset].Error)
	} else if err != nil {
		return err
	}
	return r.Admin.EnsureIndex(ctx, definition)
}

func (r *Run) startIndexedClients(ctx context.Context) {
	if !r.hasIndexes {
		return
	}
	for i := range r.options.ConnectionCount / indexedClientInterval {
		scope := uint8(r.scopes[i%len(r.scopes)])
		r.startLoadClient(ctx, r.options.ConnectionCount+snapshotClientCount+i, scope, historycheck.IndexedTable)
	}
	random := rand.New(rand.NewPCG(r.options.Seed, 0))
	r.clients.Go(func() {
		// A failed build is not dropped, so Finish reports it.
		for sleep.For(ctx, pollInterval) {
			lifetime := time.Duration(random.Int64N(int64(transientIndexLifetime)))
			if r.ensureIndex(ctx, transientIndex) == nil && sleep.For(ctx, lifetime) {
				_, _ = r.Admin.DropIndex(ctx, transientIndex.Table, transientIndex.Name) // The next round repeats it.
			}
		}
	})
}

// checkIndexes requires that every replica that has answered has found the indexes that last equal to their table.
func (r *Run) checkIndexes(verification *api.Verification) error {
	for _, node := range verification.Nodes {
		for _, definition := range []client.IndexDefinition{itemIndex, claimIndex} {
			isEqual := slices.ContainsFunc(node.Indexes, func(check api.IndexCheck) bool {
				return check.Table == definition.Table && check.Name == definition.Name && check.Result == api.IndexEqual
			})
			hasDifference := slices.ContainsFunc(node.Indexes, func(check api.IndexCheck) bool { return check.Result == api.IndexDifferent })
			if r.hasIndexes && node.State == api.DigestReady && (!isEqual || hasDifference) {
				return fmt.Errorf("expected node %s to have indexes that equal their tables, but it reports %+v", node.Name, node.Indexes)
			}
		}
	}
	return nil
}
