package httpapi

import (
	"encoding/json"
	"maps"
	"net/http"
	"path"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/frontend/service"
)

type schema struct {
	Reference            string `json:"$ref"`
	Type                 any
	Required             []string
	Properties           map[string]schema
	Minimum, Maximum     *int64
	MinLength, MaxLength int
}

type openAPIMessage struct {
	Content map[string]struct {
		Schema  map[string]string
		Example json.RawMessage
	}
}

type openAPISpecification struct {
	Paths map[string]map[string]struct {
		RequestBody openAPIMessage
		Responses   map[string]openAPIMessage
	}
	Components struct {
		Schemas map[string]schema
	}
}

func (s *openAPISpecification) listProperties(schemaNames ...string) []string {
	properties := map[string]schema{}
	for _, name := range schemaNames {
		maps.Copy(properties, s.Components.Schemas[name].Properties)
	}
	return slices.Sorted(maps.Keys(properties))
}

func TestOpenAPIExamplesCoverEveryRouteAndReturnTheirSchemas(t *testing.T) {
	root, _ := startHandler(t, nil)
	var specification openAPISpecification
	require.NoError(t, json.Unmarshal(sendRequest(t, root, "GET /v1/openapi.json", "").Body.Bytes(), &specification))
	var patterns []string
	for route, methods := range specification.Paths {
		for method, described := range methods {
			pattern := strings.ToUpper(method) + " " + route
			patterns = append(patterns, pattern)
			recorder := sendRequest(t, root, pattern, string(described.RequestBody.Content["application/json"].Example))
			require.Equal(t, http.StatusOK, recorder.Code, pattern)
			expected := specification.listProperties(
				path.Base(described.Responses["200"].Content["application/json"].Schema["$ref"]))
			if len(expected) > 0 {
				var reply map[string]any
				require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &reply))
				assert.Equal(t, expected, slices.Sorted(maps.Keys(reply)), pattern)
			}
		}
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(routes)), patterns)
}

func TestOpenAPISchemasMatchTheMessageTypes(t *testing.T) {
	var specification openAPISpecification
	require.NoError(t, json.Unmarshal(openAPIDocument, &specification))
	for schemaNames, message := range map[string]any{
		"PutRequest PatchRequest DeleteRequest AddRequest": writeRequest{}, "TransactionRequest": transactionRequest{},
		"Operation":  transactionOperation{},
		"GetRequest": getRequest{}, "RangeRequest": rangeRequest{}, "AwaitRequest": awaitRequest{},
		"OutcomeRequest": outcomeRequest{},
		"CancelRequest":  cancelRequest{}, "ChangesRequest": changesRequest{}, "Row": rangeRow{}, "Change": change{},
		"QueryRequest": queryRequest{}, "QueryReply": rangeReply{}, "CountReply": countReply{},
		"Loss": service.Loss{}, "FieldCondition": document.ConditionMessage{}, "Error": errorReply{},
	} {
		var fieldNames []string
		for _, field := range reflect.VisibleFields(reflect.TypeOf(message)) {
			if !field.Anonymous {
				fieldNames = append(fieldNames, strings.TrimSuffix(field.Tag.Get("json"), ",omitempty"))
			}
		}
		assert.ElementsMatch(t, fieldNames, specification.listProperties(strings.Fields(schemaNames)...), schemaNames)
	}
}
