package bench

import (
	"context"
	"encoding/json"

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
	return cases
}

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
	return nil
}
