package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

// These tests take the requests and their fields from openapi.json, so they also cover each new field.

// fieldValues holds JSON texts.
type fieldValues struct {
	valid   [2]string
	invalid []string
}

// requestShape is a JSON object that a route accepts.
type requestShape struct {
	route string
	// template has a %s for the object's members.
	template string
	required []string
	fields   map[string]fieldValues
}

func listFieldValues(t *testing.T, schemas map[string]schema, field schema) fieldValues {
	var values fieldValues
	switch name := path.Base(field.Reference); {
	case name == "Position":
		values = fieldValues{[2]string{`"1:2"`, `"1:3"`}, []string{`""`, `"1"`, `"1:-2"`, `"1:2:3"`, `" 1:2"`, `0`}}
	case name == "FeedPosition":
		values = fieldValues{[2]string{`"0:0"`, `"$"`}, []string{`""`, `"1"`, `"1:-2"`, `"1:2:3"`, `" 1:2"`, `"$$"`, `0`}}
	case name == "Partition":
		values.valid = [2]string{`{"index": 0, "count": 2}`, `{"index": 1, "count": 2}`}
		values.invalid = []string{
			`{}`, `"0/2"`, `{"count": 2}`, `{"index": 0}`, `{"index": 0, "count": 0}`, `{"index": 2, "count": 2}`,
			`{"index": -1, "count": 2}`, `{"index": 0, "count": 513}`, `{"index": 0, "count": 2, "other": 1}`,
		}
	case name == "Snapshot":
		values = fieldValues{[2]string{`"s1-2-3"`, `"s1-2-4"`}, []string{`""`, `"1:2"`, `0`}}
	case name == "Bytes":
		values = fieldValues{[2]string{`"k"`, `{"base64": "/w=="}`}, []string{`1`, `{}`, `{"base64": "!"}`, `"\ud800"`}}
	case name == "Value":
		return fieldValues{[2]string{`"k"`, `{"a": null}`}, []string{`1`, `null`, `{"base64": "!"}`, `"\ud800"`, `{"a": 1, "a": 2}`}}
	case name == "Patch":
		return fieldValues{[2]string{`{"a": null}`, `[]`}, []string{`1`, `null`, `"{}"`, `[{"op": "add"}]`}}
	case name == "Fields":
		values = fieldValues{[2]string{`["/a"]`, `["/a", ""]`}, []string{`"/a"`, `[null]`, `["a"]`}}
	case name == "IndexedValue":
		return fieldValues{[2]string{`null`, `"a"`}, []string{`[]`, `{}`, `1e99999`, `"\ud800"`}}
	case name == "IndexedValues":
		return fieldValues{[2]string{`[null, 1]`, `[]`}, []string{`1`, `null`, `[[]]`, `[1e99999]`}}
	case name == "QueryCursor":
		values = fieldValues{[2]string{`"IA"`, `"MA"`}, []string{`""`, `"!"`, `"AA"`, `1`}}
	case name == "SumPointer":
		values = fieldValues{[2]string{`"/a"`, `""`}, []string{`"a"`, `1`}}
	case name == "FieldConditions":
		const format = `[{"pointer": "/a", "comparison": %s}]`
		values.valid = [2]string{fmt.Sprintf(format, `"eq", "value": null`), fmt.Sprintf(format, `"eq", "now": true`)}
		for _, rest := range []string{`"eq"`, `"=", "value": 1`, `"eq", "value": 1, "now": true`, `"eq", "value": 1e9999999999`} {
			values.invalid = append(values.invalid, fmt.Sprintf(format, rest))
		}
	case field.Reference != "":
		values = listFieldValues(t, schemas, schemas[name])
	case field.Type == "string":
		require.Positive(t, field.MinLength, "an empty string must not stand for an omitted field")
		values = fieldValues{[2]string{`"a"`, `"b"`}, []string{`""`, `1`, `"\udc00"`}}
	case field.Type == "boolean":
		values = fieldValues{[2]string{`true`, `false`}, []string{`"true"`, `1`, `0`, `""`}}
	case field.Type == "integer":
		values = fieldValues{[2]string{`5`, `6`}, []string{`"5"`, `""`, `1.5`, `1e2`, `9223372036854775808`}}
	case field.Type == "array":
		const format = `[{"operation": "delete", "table": "t", "key": %q}]`
		values = fieldValues{[2]string{fmt.Sprintf(format, "a"), fmt.Sprintf(format, "b")}, []string{`{}`, `""`}}
	default:
		require.Fail(t, "unexpected schema", "%+v", field)
	}
	if field.Minimum != nil {
		values.invalid = append(values.invalid, fmt.Sprint(*field.Minimum-1))
	}
	if field.Maximum != nil {
		values.invalid = append(values.invalid, fmt.Sprint(*field.Maximum+1))
	}
	if field.MaxLength > 0 {
		values.invalid = append(values.invalid, `"`+strings.Repeat("x", field.MaxLength+1)+`"`)
	}
	values.invalid = append(values.invalid, `null`, `[]`)
	return values
}

func listRequestShapes(t *testing.T) (shapes []requestShape) {
	var specification openAPISpecification
	require.NoError(t, json.Unmarshal(openAPIDocument, &specification))
	schemas := specification.Components.Schemas
	for route, methods := range specification.Paths {
		described := schemas[path.Base(methods["post"].RequestBody.Content["application/json"].Schema["$ref"])]
		shape := requestShape{route, "{%s}", described.Required, map[string]fieldValues{}}
		for name, field := range described.Properties {
			shape.fields[name] = listFieldValues(t, schemas, field)
		}
		if len(shape.fields) == 0 {
			continue
		}
		shapes = append(shapes, shape)
		if slices.Contains(operationNames, path.Base(route)) {
			shapes = append(shapes, convertToTransactionShape(shape, schemas["Operation"]))
		}
	}
	return shapes
}

// convertToTransactionShape returns the shape of a single write as an operation of /v1/txn.
func convertToTransactionShape(write requestShape, operation schema) requestShape {
	shape := requestShape{route: "/v1/txn", fields: map[string]fieldValues{}}
	shape.template = `{"id": "r", "operations": [{"operation": "` + path.Base(write.route) + `", %s}]}`
	for name, values := range write.fields {
		if _, isListed := operation.Properties[name]; isListed {
			shape.fields[name] = values
		}
	}
	shape.required = slices.DeleteFunc(slices.Clone(write.required), func(name string) bool { return name == "id" })
	return shape
}

// formatBody returns the required fields other than name, followed by name with each of values.
func (s *requestShape) formatBody(name string, values ...string) string {
	var members []string
	for _, required := range s.required {
		if !strings.EqualFold(required, name) {
			members = append(members, fmt.Sprintf("%q: %s", required, s.fields[required].valid[0]))
		}
	}
	for _, value := range values {
		members = append(members, fmt.Sprintf("%q: %s", name, value))
	}
	return fmt.Sprintf(s.template, strings.Join(members, ", "))
}

type feedFunc func(api.ChangesRequest)

func (f feedFunc) ReadChanges(_ context.Context, request api.ChangesRequest) (api.ChangesPage, error) {
	f(request)
	return api.ChangesPage{}, nil
}

func TestEveryFieldReachesTheBackend(t *testing.T) {
	received := make(chan string, 1)
	var field string
	root, node := startHandler(t, func(request *api.Request) api.Response {
		recorded := *request
		recorded.Tag = 0
		recorded.Session = 0
		recorded.Origin = 0
		if field != "id" {
			recorded.ID = api.RequestID{} // It may be random.
		}
		recorded.Snapshot, recorded.Query = nil, nil // Their addresses would be printed.
		received <- fmt.Sprintf("%+v %+v %+v", recorded, request.Snapshot, request.Query)
		response := respservertest.EchoKey(request)
		response.Value = []byte("{}") // With fields, the row must hold JSON.
		return response
	})
	node.Backend.SetHooks(nil, feedFunc(func(request api.ChangesRequest) { received <- fmt.Sprintf("%+v", request) }))
	for _, shape := range listRequestShapes(t) {
		if shape.route == "/v1/losses" {
			continue // The node itself reads the cursor: see TestHTTPReplyStatesTheRestOfALossRecordAsPartlyLost.
		}
		recordRequest := func(name, value string) string {
			body := shape.formatBody(name, value)
			recorder := sendRequest(t, root, "POST "+shape.route, body)
			require.Equal(t, http.StatusOK, recorder.Code, "%s %s: %s", shape.route, body, recorder.Body)
			return <-received
		}
		for name, values := range shape.fields {
			if name == "as_json" || name == "fields" || name == "sum" {
				continue // They change only the reply: see TestValueMayBeADocument, and tests/indexes.
			}
			field = name
			first := recordRequest(name, values.valid[0])
			assert.NotEqual(t, first, recordRequest(name, values.valid[1]), "%s ignores %s", shape.route, name)
			assert.Equal(t, first, recordRequest(strings.ToUpper(name), values.valid[0]), "%s %s", shape.route, name)
		}
	}
}

func TestEveryInvalidFieldIsNamedInAnError(t *testing.T) {
	root, node := startHandler(t, nil)
	shapes, allFields := listRequestShapes(t), map[string]fieldValues{}
	for _, shape := range shapes {
		maps.Copy(allFields, shape.fields)
	}
	for _, shape := range shapes {
		for name, values := range allFields {
			bodies := []string{shape.formatBody(name, values.valid[0])}
			if own, isApplicable := shape.fields[name]; isApplicable {
				repeated := shape.formatBody(name, own.valid[:]...)
				bodies = []string{repeated, strings.Replace(repeated, `"`+name+`":`, `"`+strings.ToUpper(name)+`":`, 1)}
				for _, value := range own.invalid {
					bodies = append(bodies, shape.formatBody(name, value))
				}
			}
			if slices.Contains(shape.required, name) {
				bodies = append(bodies, shape.formatBody(name))
			}
			for _, body := range bodies {
				recorder := sendRequest(t, root, "POST "+shape.route, body)
				assert.Equal(t, http.StatusBadRequest, recorder.Code, "%s %.200s", shape.route, body)
				// The checks that RESP shares name block_ms as BLOCK.
				subject := strings.TrimSuffix(name, "_ms")
				assert.Contains(t, strings.ToLower(recorder.Body.String()), subject, "%s %.200s", shape.route, body)
			}
		}
	}
	require.Zero(t, node.Service.GetStats().SuccessCount)
}
