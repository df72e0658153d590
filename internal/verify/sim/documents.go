package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

// From firstDocumentSeed on, one seed in documentSeedInterval has documents among its counters, with patches and IF
// conditions on both. The recorded seeds are lower.
const firstDocumentSeed, documentSeedInterval = 300_000_000, 2

// modelDocument is a row that holds a JSON object. No patch of the workload changes the order of its members, so the
// oracle gets the exact text from encoding/json, and uses nothing of package document.
type modelDocument struct {
	Number  *int64 `json:"n,omitempty"`
	Status  string `json:"s"`
	Padding string `json:"p,omitempty"`
}

var documentStatuses = []string{"a", "b"}

func (d *modelDocument) encodeText() string {
	text, _ := json.Marshal(d) // The type cannot fail.
	return string(text)
}

// plainCodec has no dictionary, like the simulated tables.
var plainCodec = storedvalue.NewCodec(nil)

// decodeValue returns the value of a stored form. Simulated gateways compress nothing, but a leader compresses its patches' results.
func decodeValue(stored []byte) string {
	value, err := plainCodec.Decode(stored)
	if err != nil {
		return err.Message
	}
	return string(value)
}

// drawDocumentShare sets documentProbability.
func (w *workload) drawDocumentShare(seed uint64) {
	if seed >= firstDocumentSeed && seed%documentSeedInterval == 1 {
		w.documentProbability = drawElement(w.random, 0.5, 0.95)
	}
}

// drawDocumentOperation turns operation, which drawOperation has drawn, into one on a document.
func (w *workload) drawDocumentOperation(operation *api.Operation, isBlind bool) {
	status := drawElement(w.random, documentStatuses...)
	if operation.Kind == api.OpPut {
		number, _ := strconv.ParseInt(string(w.takeUniqueValue()), 10, 64)
		// The largest is more than the sequencer edits itself.
		padding := strings.Repeat("x", drawElement(w.random, 0, w.paddingBytes, 4*w.paddingBytes))
		operation.Value = []byte((&modelDocument{&number, status, padding}).encodeText())
	}
	if isBlind {
		return
	}
	if operation.Kind == api.OpAdd {
		increment := fmt.Sprintf(`{"op":"increment","path":%q,"value":%d}`, drawElement(w.random, "/n", "/n", "/n", ""), operation.Delta)
		*operation = api.Operation{Kind: api.OpPatch, Table: operation.Table, Key: operation.Key, Condition: operation.Condition}
		operation.Value = []byte(drawElement(w.random, "["+increment+"]", "["+increment+"]", fmt.Sprintf(`{"s":%q}`, status),
			fmt.Sprintf(`[%s,{"op":"test","path":"/s","value":%q}]`, increment, status)))
		if w.random.drawBool(w.ttlProbability / 2) {
			operation.TTLSeconds = 1
		}
	} else if w.random.drawBool(0.7) {
		operation.Condition, operation.Version = api.Unconditional, api.Position{}
		operation.FieldConditions = append(operation.FieldConditions, w.drawFieldCondition())
	}
	if w.random.drawBool(0.25) {
		operation.FieldConditions = append(operation.FieldConditions, w.drawFieldCondition())
	}
}

func (w *workload) drawFieldCondition() api.FieldCondition {
	return drawElement(w.random,
		api.FieldCondition{Pointer: []byte("/s"), Comparison: api.Equal, Operand: []byte(`"a"`)},
		api.FieldCondition{Pointer: []byte("/s"), Comparison: api.NotEqual, Operand: []byte(`"a"`)},
		api.FieldCondition{Pointer: []byte("/n"), Comparison: api.Greater, Operand: strconv.AppendInt(nil, 100*(w.serial-4), 10)},
		api.FieldCondition{Pointer: []byte("/n"), Comparison: api.Less, IsNow: true})
}

// evaluateDocument returns the value that a patch leaves, and whether the patch and the IF conditions of operation hold.
func evaluateDocument(operation *api.Operation, value string) (patched string, isApplied bool) {
	if !json.Valid([]byte(value)) { // An absent row is empty, and a padded counter has leading zeros.
		return "", false
	}
	var document modelDocument // A counter has no fields.
	isObject := json.Unmarshal([]byte(value), &document) == nil
	if slices.ContainsFunc(operation.FieldConditions, func(c api.FieldCondition) bool { return !document.meetsCondition(&c) }) {
		return "", false
	}
	if operation.Kind != api.OpPatch {
		return "", true
	}
	var steps []struct {
		Path  string
		Value any
	}
	if json.Unmarshal(operation.Value, &steps) != nil {
		_ = json.Unmarshal(operation.Value, &document) // A merge patch sets the status, and replaces a counter.
		return document.encodeText(), true
	}
	increment := int64(steps[0].Value.(float64))
	switch {
	case len(steps) > 1 && steps[1].Value != document.Status:
		return "", false
	case steps[0].Path == "" && !isObject:
		counter, _ := strconv.ParseInt(value, 10, 64)
		return strconv.FormatInt(counter+increment, 10), true
	case steps[0].Path == "" || document.Number == nil:
		return "", false
	}
	*document.Number += increment
	return document.encodeText(), true
}

// meetsCondition knows only the results of drawFieldCondition. Every number is far from the time.
func (d *modelDocument) meetsCondition(condition *api.FieldCondition) bool {
	if string(condition.Pointer) == "/s" {
		return (d.Status == "a") == (condition.Comparison == api.Equal)
	}
	bound, _ := strconv.ParseInt(string(condition.Operand), 10, 64)
	if condition.IsNow {
		bound = wallOrigin.UnixMilli()
	}
	return d.Number != nil && condition.Comparison.Accepts(cmp.Compare(*d.Number, bound))
}

func formatFieldConditions(operation *api.Operation) (text string) {
	for _, condition := range operation.FieldConditions {
		text += fmt.Sprintf(" IF %s %v %s", condition.Pointer, condition.Comparison, condition.Operand)
		if condition.IsNow {
			text += "NOW"
		}
	}
	return text
}
