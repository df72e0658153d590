package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/tervola/quorate/client"
)

// listDocumentCases returns the cases of the rows that prepareDocuments writes.
func (t *interfaceTimer) listDocumentCases(ctx context.Context) (cases []timingCase) {
	const patch = `[{"op":"increment","path":"/updated_at","value":1}]`
	for _, size := range timedDocumentSizes {
		key := "timed-document-" + size.key
		operation := client.Patch(testTable, key, []byte(patch))
		newPatchCase := func(name string, operation client.Operation) timingCase {
			return timingCase{
				name + ", " + size.name, []string{"PATCH", testTable, key, patch, "ID", uniqueText},
				object{"table": testTable, "key": key, "patch": json.RawMessage(patch), "id": uniqueText},
				func() error { return discardResult(t.client.Commit(ctx, client.WriteOptions{}, operation)) },
				"patch rows " + key + " -", patch,
			}
		}
		conditional := newPatchCase("PATCH IF", operation.If("/teu", client.Equal, 0)).withOption(
			[]string{"IF", "/teu", "EQ", "0"}, "if", []object{{"pointer": "/teu", "comparison": "eq", "value": 0}}, "")
		conditional.commandLine = "" // Its arguments are split at spaces.
		cases = append(cases, newPatchCase("PATCH", operation), conditional, timingCase{
			"GET FIELDS, " + size.name, []string{"GET", testTable, key, "FIELDS", "1", "/status"},
			object{"table": testTable, "key": key, "fields": []string{"/status"}},
			func() error {
				return discardResult(t.client.GetFields(ctx, testTable, key, client.ReadOptions{}, "/status"))
			},
			"get rows " + key + " --field /status", "",
		})
	}
	for _, limit := range []int{queryRowCount, indexedRowCount} {
		query := client.IndexQuery{Table: indexedTable, Index: "by_teu", Equal: []any{0}, Limit: limit}
		cases = append(cases, timingCase{
			fmt.Sprintf("QUERY, %d rows of 1 KiB", limit), []string{"QUERY", indexedTable, query.Index, "EQ", "0", "LIMIT", strconv.Itoa(limit)},
			object{"table": indexedTable, "index": query.Index, "eq": query.Equal, "limit": limit},
			func() error { return discardResult(t.client.Query(ctx, query)) },
			fmt.Sprintf("query %s %s --eq 0 --limit %d", indexedTable, query.Index, limit), "",
		})
	}
	return cases
}

// indexedTable has indexedRowCount documents, whose field teu is 0.
const indexedTable, indexedRowCount = "indexed", 1000

var timedDocumentSizes = []struct {
	name, key string
	byteCount int32
}{{"1 KiB", "small", 1 << 10}, {"1 MiB", "large", 1 << 20}}

func (t *interfaceTimer) prepareDocuments(ctx context.Context) error {
	for _, size := range timedDocumentSizes {
		value := document{size: size.byteCount}.appendJSON(nil)
		if _, err := t.client.Put(ctx, testTable, "timed-document-"+size.key, value); err != nil {
			return err
		}
	}
	var puts []client.Operation
	for number := range indexedRowCount {
		puts = append(puts, client.Put(indexedTable, formatKey("indexed", number), document{seed: uint64(number), size: meanValueSize}.appendJSON(nil)))
	}
	if _, err := t.client.CreateTable(ctx, client.TableSettings{Name: indexedTable}); err != nil {
		return err
	}
	if _, err := t.client.Commit(ctx, client.WriteOptions{}, puts...); err != nil {
		return err
	}
	return t.client.EnsureIndex(ctx, client.IndexDefinition{Table: indexedTable, Name: "by_teu", Fields: []string{"/teu"}})
}
