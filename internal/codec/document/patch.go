package document

import (
	"errors"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tervola/quorate/internal/api"
)

// MaxPatchOperations limits the operations of one JSON Patch.
const MaxPatchOperations = 1000

// sumBytesPerDigit bounds what package big allocates for an increment, and for its check in ParsePatch.
const sumBytesPerDigit = 32

// Failure says why a valid patch does not apply to a document. Cause is logged and outlives the row, so it quotes
// neither the document nor the patch.
type Failure struct {
	Reason api.ConflictReason
	Cause  string
}

func (f *Failure) Error() string { return f.Cause }

var (
	errMissingTarget = &Failure{api.ConflictPath, "the field does not exist"}
	errMissingParent = &Failure{api.ConflictPath, "the parent of the field does not exist, or is no object or array"}
	errArrayIndex    = &Failure{api.ConflictPath, `the last token of the path is neither "-" nor an index within the array`}
	errNotNumber     = &Failure{api.ConflictPath, "the field is not a number"}
	errTestFailed    = &Failure{api.ConflictField, "the field has another value"}
	errResultSize    = &Failure{api.ConflictInvalidResult, fmt.Sprintf("the result exceeds the limit of %d bytes", api.MaxValueBytes)}
	errResultDepth   = &Failure{api.ConflictInvalidResult, "in the result, " + errTooDeep.Error()}
	errResultDigits  = &Failure{api.ConflictInvalidResult, errSumDigits.Error()}
)

// Patch is a JSON Patch (RFC 6902) with the further operation "increment", or a JSON Merge Patch (RFC 7396). It is immutable.
type Patch struct {
	// merge is nil in a JSON Patch.
	merge      Value
	operations []patchOperation
}

type patchOperation struct {
	kind       *patchOperationKind
	path, from jsontext.Pointer
	value      Value
}

type patchOperationKind struct {
	name string
	// operand is the member that the operation needs apart from "op" and "path", if any.
	operand string
	apply   func(*editor, *patchOperation) error
}

var patchOperationKinds = []patchOperationKind{
	{"add", "value", func(e *editor, o *patchOperation) error { return e.addValue(o.path, o.value) }},
	{"remove", "", func(e *editor, o *patchOperation) error { return e.removeValue(o.path) }},
	{"replace", "value", applyReplace},
	{"move", "from", applyMove},
	{"copy", "from", applyCopy},
	{"test", "value", applyTest},
	{"increment", "value", applyIncrement},
}

// ParsePatch returns the patch that text spells, which shares its memory. It rejects whatever can apply to no document.
func ParsePatch(text []byte) (Patch, error) {
	value, err := Parse(text)
	switch {
	case err != nil:
		return Patch{}, fmt.Errorf("the patch is not JSON: %w", err)
	case value.GetKind() == KindObject:
		return Patch{merge: value}, nil
	case value.GetKind() != KindArray:
		return Patch{}, fmt.Errorf("the patch is %s; expected an array (JSON Patch) or an object (JSON Merge Patch)", value.GetKind())
	}
	var patch Patch
	for element := range value.Elements() {
		if len(patch.operations) == MaxPatchOperations {
			return Patch{}, fmt.Errorf("the patch exceeds the limit of %d operations", MaxPatchOperations)
		}
		operation, err := parsePatchOperation(element)
		if err != nil {
			return Patch{}, fmt.Errorf("operation %d of the patch: %w", len(patch.operations)+1, err)
		}
		patch.operations = append(patch.operations, operation)
	}
	return patch, nil
}

// parsePatchOperation ignores the members that the operation does not use, as RFC 6902 requires.
func parsePatchOperation(object Value) (operation patchOperation, err error) {
	if object.GetKind() != KindObject {
		return operation, fmt.Errorf(`it is %s; expected an object such as {"op": "remove", "path": "/note"}`, object.GetKind())
	}
	var name, path, from Value
	for member, value := range object.Members() {
		switch string(member) {
		case "op":
			name = value
		case "path":
			path = value
		case "from":
			from = value
		case "value":
			operation.value = value
		}
	}
	for i := 0; name != nil && name.GetKind() == KindString && i < len(patchOperationKinds); i++ {
		if string(name.DecodeString()) == patchOperationKinds[i].name {
			operation.kind = &patchOperationKinds[i]
		}
	}
	if operation.kind == nil {
		return operation, errors.New(`member "op" must be "add", "remove", "replace", "move", "copy", "test" or "increment"`)
	}
	if operation.path, err = parsePointerMember("path", path); err != nil {
		return operation, err
	}
	if operation.kind.operand == "from" {
		if operation.from, err = parsePointerMember("from", from); err != nil {
			return operation, err
		}
	}
	return operation, operation.checkOperands()
}

// parsePointerMember leaves the tokens in the text, because a Pointer takes up to 16 times its size.
func parsePointerMember(name string, value Value) (jsontext.Pointer, error) {
	if value == nil || value.GetKind() != KindString {
		return "", fmt.Errorf(`member %q must be a string with a JSON Pointer, such as "/status"`, name)
	}
	text := string(value.DecodeString())
	return jsontext.Pointer(text), checkPointer(text)
}

func (o *patchOperation) checkOperands() error {
	switch name := o.kind.name; {
	case o.kind.operand == "value" && o.value == nil:
		return fmt.Errorf(`%q needs the member "value"`, name)
	case name == "remove" && len(o.path) == 0:
		return errors.New(`"remove" cannot remove the whole document; use DELETE`)
	case name == "move" && o.from != o.path && o.from.Contains(o.path):
		return errors.New(`"move" cannot move a value into itself`)
	case name == "test":
		return checkExponents(o.value)
	case name == "increment" && o.value.GetKind() != KindNumber:
		return fmt.Errorf(`the value of "increment" is %s; expected a number`, o.value.GetKind())
	case name == "increment":
		_, err := addNumbers(Value("0"), o.value)
		return err
	default:
		return nil
	}
}

// Apply returns the patched text of a row, which Parse has accepted. It keeps the white space around the document too.
// An error is a *Failure, ErrWorkLimit or ErrMemoryLimit.
func (p *Patch) Apply(text []byte, work *Work) ([]byte, error) {
	if p.merge != nil {
		result, err := applyMerge(text, skipSpace(text, 0), findTextEnd(text), p.merge, work)
		if err == nil {
			err = work.Spend(min(len(result), api.MaxValueBytes))
		}
		if err != nil {
			return nil, err
		}
		return result, checkResult(result)
	}
	e := editor{root: newNode(text, skipSpace(text, 0)), work: work}
	for i := range p.operations {
		operation := &p.operations[i]
		err := operation.kind.apply(&e, operation)
		if failure, ok := errors.AsType[*Failure](err); ok {
			err = &Failure{failure.Reason, fmt.Sprintf("operation %d of the patch (%s): %s", i+1, operation.kind.name, failure.Cause)}
		}
		if err != nil {
			return nil, err
		}
	}
	return e.buildText(e.root.countSourceBytes(), e.root.appendSource)
}

func applyReplace(e *editor, operation *patchOperation) error {
	target, err := e.requireNode(operation.path)
	if err == nil {
		target.setText(operation.value)
	}
	return err
}

func (e *editor) requireText(pointer jsontext.Pointer) (Value, error) {
	source, err := e.requireNode(pointer)
	if err != nil {
		return nil, err
	}
	return e.getText(source)
}

func applyCopy(e *editor, operation *patchOperation) error {
	text, err := e.requireText(operation.from)
	if err != nil {
		return err
	}
	return e.addValue(operation.path, text)
}

func applyMove(e *editor, operation *patchOperation) error {
	text, err := e.requireText(operation.from)
	if err != nil || operation.from == operation.path {
		return err
	}
	if err := e.removeValue(operation.from); err != nil {
		return err
	}
	return e.addValue(operation.path, text)
}

// applyTest takes a missing field for null, as IF does.
func applyTest(e *editor, operation *patchOperation) error {
	text := Null
	target, err := e.findNode(operation.path)
	if target != nil {
		text, err = e.getText(target)
	}
	if err == nil && !IsEqual(text, operation.value) {
		return errTestFailed
	}
	return err
}

func applyIncrement(e *editor, operation *patchOperation) error {
	target, err := e.requireNode(operation.path)
	if err != nil {
		return err
	}
	text := target.text
	if text == nil || text.GetKind() != KindNumber {
		return errNotNumber
	}
	result, err := addNumbers(text, operation.value)
	if err != nil {
		return errResultDigits
	}
	if err := e.work.ChargeBytes(sumBytesPerDigit * (len(text) + len(result))); err != nil { // MaxSumDigits bounds the excess.
		return err
	}
	target.setText(result)
	// Converting between decimal and binary takes longer than parsing.
	return e.work.Spend(len(text) + 8*len(result))
}
