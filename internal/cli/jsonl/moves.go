package jsonl

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/index"
)

// moveGraph orders rows so that each is written after those whose present unique values it takes.
type moveGraph []move

type move struct {
	row row
	// holders lists the moves whose present rows have a value of this one, and takers is the inverse.
	holders, takers []int
	// hasOtherValue says that no present row of the graph has one of its values, so that any other row may.
	hasOtherValue bool
	// heldCount counts the holders that are not yet isReleased.
	heldCount int
	// isReleased says that an earlier step has replaced or deleted the present row.
	isReleased, isWritten bool
}

// moveStep is a sequence of writes. A cycle begins with the deletion of a row that it writes later.
type moveStep struct {
	rows    []row
	isCycle bool
	// probes has each row of a cycle with hasOtherValue, followed by the rows that hold its values.
	probes [][]row
}

// uniqueValue is an entry of the index at that offset among those of its table.
type uniqueValue struct {
	offset int
	entry  string
}

// listUniqueValues omits what an index rejects, which the leader then reports.
func listUniqueValues(definitions []*index.Definition, r *row, text []byte) (values []uniqueValue) {
	parsed, err := document.Parse(text)
	for offset := 0; err == nil && offset < len(definitions); offset++ {
		entries, _ := definitions[offset].AppendEntries(nil, r.key, parsed)
		for _, entry := range entries {
			if entry.IsUnique() {
				values = append(values, uniqueValue{offset, string(entry.Key)})
			}
		}
	}
	return values
}

// newMoveGraph reads the present rows of the keys of rows, which are distinct and of one table.
func newMoveGraph(ctx context.Context, source Destination, indexes []*index.Definition, rows []row) (moveGraph, error) {
	presentValues := make([][]uniqueValue, len(rows))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for j := range rows {
		group.Go(func() error {
			item, err := source.Get(ctx, rows[j].table, string(rows[j].key), client.ReadOptions{})
			presentValues[j] = listUniqueValues(indexes, &rows[j], item.Value)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("line %d: %w", rows[0].lineNumber, err)
	}
	holders, takers := map[uniqueValue]int{}, map[uniqueValue]int{}
	for j, values := range presentValues {
		for _, value := range values {
			holders[value] = j
		}
	}
	graph := make(moveGraph, len(rows))
	for j := range rows {
		m := &graph[j]
		m.row = rows[j]
		for _, value := range listUniqueValues(indexes, &m.row, m.row.value) {
			if earlier, isTaken := takers[value]; isTaken {
				return nil, fmt.Errorf("lines %d and %d have the same value in a unique index", rows[earlier].lineNumber, m.row.lineNumber)
			}
			takers[value] = j
			holder, isHeld := holders[value]
			if m.hasOtherValue = m.hasOtherValue || !isHeld; isHeld && holder != j {
				m.holders, m.heldCount = append(m.holders, holder), m.heldCount+1
				graph[holder].takers = append(graph[holder].takers, j)
			}
		}
	}
	return graph, nil
}

// listSteps returns a write of every row.
func (g moveGraph) listSteps() []moveStep {
	var free []int
	for j := range g {
		if g[j].heldCount == 0 {
			free = append(free, j)
		}
	}
	steps := make([]moveStep, 1)
	g.addWrites(&steps[0], free)
	for j := range g {
		// A row can be in several cycles, which then share a step.
		cycle, deleted := moveStep{isCycle: true}, []int{j}
		for len(deleted) > 0 {
			if last := deleted[len(deleted)-1]; g[last].isWritten {
				deleted = deleted[:len(deleted)-1]
			} else {
				member := g.findCycle(last)
				deletion := row{lineNumber: g[member].row.lineNumber, table: g[member].row.table, key: g[member].row.key}
				deletion.isDelete, deletion.isTemporary = true, true
				cycle.rows, deleted = append(cycle.rows, deletion), append(deleted, member)
				g.addWrites(&cycle, g.release(nil, member))
			}
		}
		if len(cycle.rows) > 0 {
			steps = append(steps, cycle)
		}
	}
	return steps
}

// addWrites adds to step the moves in free, and then those that they free.
func (g moveGraph) addWrites(step *moveStep, free []int) {
	for ; len(free) > 0; free = g.release(free[1:], free[0]) {
		m := &g[free[0]]
		step.rows, m.isWritten = append(step.rows, m.row), true
		if step.isCycle && m.hasOtherValue {
			probe := []row{m.row}
			for _, holder := range slices.Compact(slices.Sorted(slices.Values(m.holders))) {
				probe = append(probe, g[holder].row)
			}
			if len(probe) < api.MaxOperations {
				step.probes = append(step.probes, probe)
			}
		}
	}
}

// release appends to free the moves that have waited only for the present row of holder.
func (g moveGraph) release(free []int, holder int) []int {
	if g[holder].isReleased {
		return free
	}
	g[holder].isReleased = true
	for _, taker := range g[holder].takers {
		if g[taker].heldCount--; g[taker].heldCount == 0 {
			free = append(free, taker)
		}
	}
	return free
}

// findCycle returns a move of a cycle for which start waits. No unwritten move is free, so each waits for another.
func (g moveGraph) findCycle(start int) int {
	visited := map[int]bool{}
	for !visited[start] {
		visited[start] = true
		holders := g[start].holders
		start = holders[slices.IndexFunc(holders, func(holder int) bool { return !g[holder].isReleased })]
	}
	return start
}
