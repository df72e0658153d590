package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/metadata"
)

// From firstIndexedSeed on, indexedSeedCount of each indexedSeedInterval seeds have indexes.
const firstIndexedSeed, indexedSeedCount, indexedSeedInterval = 200_000_000, 3, 7

// indexDefinitions are those that an operator creates. A name always has the same definition.
var indexDefinitions = []metadata.Index{
	{Name: "group", Fields: []string{"/group", "/serial"}},
	{Name: "status", Fields: []string{"/group"}},
	{Name: "tags", Fields: []string{"/tags/*"}},
	{Name: "reference", Fields: []string{"/reference"}, IsUnique: true},
	{Name: "unique_tags", Fields: []string{"/group", "/tags/*"}, IsUnique: true},
}

// patchedIndexDefinitions replace them in a seed with the rows and the patches of documents.go. The last rejects an object.
var patchedIndexDefinitions = []metadata.Index{
	{Name: "s_n", Fields: []string{"/s", "/n"}},
	{Name: "s", Fields: []string{"/s"}},
	{Name: "unique_n", Fields: []string{"/n"}, IsUnique: true},
	{Name: "unique_s", Fields: []string{"/s"}, IsUnique: true},
	{Name: "whole", Fields: []string{""}},
}

// indexWorkload makes the clients put documents and send queries, while an operator creates and drops indexes.
type indexWorkload struct {
	*workload
	definitions []metadata.Index
	// valueCount is the number of values of a field, and so decides how often they are duplicates.
	valueCount int
	// invalidProbability is the share of the values that an index may reject.
	invalidProbability float64
	maxChangeInterval  time.Duration
	// nextPages holds the queries that continue earlier ones.
	nextPages []api.Request
	snapshots []api.SnapshotID
}

// startIndexWorkload precedes the first request.
func (w *workload) startIndexWorkload() {
	w.indexes = &indexWorkload{
		workload: w, valueCount: drawElement(w.random, 2, 4, 16), invalidProbability: drawElement(w.random, 0, 0, 0.05),
		maxChangeInterval: drawElement(w.random, 300*time.Millisecond, 2*time.Second, 10*time.Second),
	}
	if w.indexes.definitions = indexDefinitions; w.documentProbability > 0 {
		w.indexes.definitions = patchedIndexDefinitions
	}
	w.keyCount = drawElement(w.random, w.keyCount, 8, 24)
	w.schedule(w.random.drawLogDuration(time.Millisecond, 2*time.Second), w.indexes.changeIndexes)
}

// changeIndexes creates or drops an index at random intervals until the workload is stopped.
func (w *indexWorkload) changeIndexes() {
	if w.isStopped {
		return
	}
	for range 1 + w.random.IntN(3) {
		command := &metadata.IndexCommand{Table: string(w.drawTableName()), Index: drawElement(w.random, w.definitions...)}
		if w.state.FindIndex(w.state.FindTable(command.Table).ID, command.Index.Name) == nil {
			w.propose(metadata.Command{CreateIndex: command}, nil)
		} else if w.random.drawBool(0.5) {
			w.propose(metadata.Command{DropIndex: command}, nil)
		}
	}
	w.startBurst()
	w.schedule(w.random.drawDuration(0, w.maxChangeInterval), w.changeIndexes)
}

func (w *indexWorkload) drawFieldValue() string { return fmt.Sprint(w.random.IntN(w.valueCount)) }

// drawValue returns a value that no other write has. A number is a row without fields, to which ADD can add.
func (w *indexWorkload) drawValue() []byte {
	serial := w.takeUniqueValue()
	switch {
	case w.documentProbability == 0 && w.random.drawBool(w.invalidProbability):
		return fmt.Appendf(nil, drawElement(w.random, "0%s", `{"group":{"serial":%s}}`, `{"tags":%s}`), serial)
	case w.documentProbability > 0 || w.random.drawBool(0.15):
		return serial
	}
	text := fmt.Appendf(nil, `{"serial":%s,"padding":"%s"`, serial, strings.Repeat("0", drawElement(w.random, 0, 0, 4*w.paddingBytes)))
	for _, name := range []string{"group", "reference"} {
		if w.random.drawBool(0.8) {
			text = fmt.Appendf(text, `,%q:%s`, name, w.drawFieldValue())
		}
	}
	var tags []string
	for range w.random.IntN(4) {
		tags = append(tags, w.drawFieldValue())
	}
	return fmt.Appendf(text, `,"tags":[%s]}`, strings.Join(tags, ","))
}

func (w *indexWorkload) drawQuery() api.Request {
	if count := len(w.nextPages); count > 0 && w.random.drawBool(0.3) {
		return w.nextPages[count-1]
	}
	if w.random.drawBool(0.05) {
		return api.Request{Kind: api.KindSnapshot, Snapshot: &api.SnapshotRequest{TTL: api.DefaultSnapshotTTL}}
	}
	table := drawElement(w.random, w.state.ListClientTables()...)
	definition := drawElement(w.random, w.definitions...)
	if tables := w.state.ListIndexes(table.ID); len(tables) > 0 {
		definition = *drawElement(w.random, tables...).Index
	}
	request := api.Request{
		Kind: api.KindQuery, Table: []byte(table.Name), Reverse: w.random.drawBool(0.3), Limit: drawElement(w.random, 1, 3, 100, 100),
		Query: &api.Query{Index: definition.Name, IsCount: w.random.drawBool(0.15)},
	}
	value := []byte(w.drawFieldValue())
	if w.documentProbability > 0 {
		value = fmt.Appendf(nil, "%q", drawElement(w.random, documentStatuses...))
	}
	bounds := drawElement(w.random, index.Bounds{}, index.Bounds{}, index.Bounds{Equal: [][]byte{value}},
		index.Bounds{Equal: [][]byte{[]byte("null")}}, index.Bounds{Greater: value}, index.Bounds{LessOrEqual: value})
	w.checkError("encode bounds", bounds.ApplyTo(&request))
	if len(w.snapshots) > 0 && w.random.drawBool(0.2) {
		request.Consistency, request.Snapshot = api.AtSnapshot, &api.SnapshotRequest{ID: drawRecent(w.random, w.snapshots)}
		return request
	}
	return w.addConsistency(request)
}

// learnFromRead takes a query or a snapshot that has succeeded.
func (w *indexWorkload) learnFromRead(c *call) {
	if next := c.Request; next.Kind == api.KindSnapshot {
		w.snapshots = append(w.snapshots, c.Response.GetSnapshotID())
	} else if len(c.Response.Next) > 0 {
		if next.Reverse {
			next.End = c.Response.Next
		} else {
			next.Key = c.Response.Next
		}
		w.nextPages = append(w.nextPages, next)
	}
}

// newFullQuery returns the query of all entries of an index.
func newFullQuery(tableName, indexName string) api.Request {
	request := api.Request{Kind: api.KindQuery, Table: []byte(tableName), Query: &api.Query{Index: indexName}, Limit: api.MaxRangeRows}
	_ = new(index.Bounds).ApplyTo(&request) // Empty bounds are valid.
	return request
}

// requireIndexes waits until every build has ended on every node, and returns a query of each index.
func (s *simulation) requireIndexes(version int) (queries []api.Request) {
	s.requireProgress("build every index", func() bool {
		queries = nil
		for _, table := range s.state.Tables {
			if table.Index == nil || table.Index.Failure != "" {
				continue
			}
			queries = append(queries, newFullQuery(s.state.GetTable(table.Index.Parent).Name, table.Index.Name))
			isBuilding := func(n *node) bool { return n.hasGateway() && !s.readIndexProgress(n.process.store, table.ID).IsReady }
			if version == s.structureVersion && len(s.listMembers(isBuilding)) > 0 {
				return false
			}
		}
		return true
	})
	return queries
}
