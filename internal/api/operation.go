package api

import "slices"

// This file has one table of the operations and one of the conditions. Code that only carries, checks or orders
// operations reads these tables, and names no kind. Package engine/txn/evaluate computes the results. "Adding an
// operation" in internal/engine/README.md lists the other steps.

// OperationKind selects what an Operation does. Its value is part of the wire format and of the fingerprint.
type OperationKind uint8

// Operation kinds.
const (
	OpPut OperationKind = iota
	OpDelete
	OpAdd
	OpCheck
	// OpPatch has a JSON Patch or a JSON Merge Patch as its Value, which is never compressed. It needs ClusterVersion5.
	OpPatch
	// OperationKindCount is the number of kinds.
	OperationKindCount
)

// Condition is the precondition of an Operation. Its value is part of the wire format and of the fingerprint.
type Condition uint8

// Conditions.
const (
	Unconditional Condition = iota
	IfAbsent
	IfVersion
	IfExists
	// IfTombstone belongs to resubmissions. The key is absent, and Version is the position of its tombstone, or zero
	// without one.
	IfTombstone
	// IfLastReplaced belongs to resubmissions, from cluster version 4 on. The key is present, and Version is the
	// position of its last recorded put or delete, or zero without one. Later ADDs do not count.
	IfLastReplaced
	// ConditionCount is the number of conditions.
	ConditionCount
)

// RowPart says how much of a row is read. Each part includes the lower ones.
type RowPart uint8

// Parts of a row.
const (
	RowNone RowPart = iota
	// RowVersion is whether the key is present, with its version and its expiry time.
	RowVersion
	// RowCounter adds the value if that is a decimal int64, and otherwise its size.
	RowCounter
	// RowValue adds the whole value.
	RowValue
)

// Operands names the fields of an Operation that follow its table and its key.
type Operands uint8

// Sets of operands.
const (
	NoOperands Operands = iota
	// ValueOperands are Value and TTLSeconds.
	ValueOperands
	// CounterOperands are Delta, Min and Max.
	CounterOperands
)

// OperationProperties describes one OperationKind.
type OperationProperties struct {
	// Name is the RESP keyword. JSON uses its lowercase form.
	Name     string
	Operands Operands
	// Reads is the part of the row that the operation needs, apart from its condition.
	Reads RowPart
	// Writes says that the operation changes its key, and so needs the right to write.
	Writes bool
	// Replaces says that the write cannot be reordered with other writes of its key, as ADDs can among themselves. It
	// leaves a tombstone while lost writes may be resubmitted.
	Replaces bool
	// Conditions lists the conditions that a client may give.
	Conditions            []Condition
	AllowsFieldConditions bool
}

// ConditionProperties describes one Condition.
type ConditionProperties struct {
	// Name is the RESP keyword. It is empty if no client can give the condition.
	Name  string
	Reads RowPart
	// HasVersion says that the condition uses Operation.Version.
	HasVersion bool
	// ReadsTombstone says that the condition needs storage.Store.GetTombstone.
	ReadsTombstone bool
}

// The tables have a row for every byte, because a decoder consults them before Validate rejects an unknown value.
var (
	operationTable = [256]OperationProperties{
		OpPut: {
			Name: "PUT", Operands: ValueOperands, Writes: true, Replaces: true,
			Conditions: []Condition{IfAbsent, IfExists, IfVersion}, AllowsFieldConditions: true,
		},
		OpDelete: {
			Name: "DELETE", Writes: true, Replaces: true, Conditions: []Condition{IfExists, IfVersion}, AllowsFieldConditions: true,
		},
		OpAdd:   {Name: "ADD", Operands: CounterOperands, Reads: RowCounter, Writes: true, Conditions: []Condition{IfExists}},
		OpCheck: {Name: "CHECK", Conditions: []Condition{IfAbsent, IfExists, IfVersion}, AllowsFieldConditions: true},
		OpPatch: {
			Name: "PATCH", Operands: ValueOperands, Reads: RowValue, Writes: true, Replaces: true,
			Conditions: []Condition{IfExists, IfVersion}, AllowsFieldConditions: true,
		},
	}
	conditionTable = [256]ConditionProperties{
		IfAbsent:       {Name: "IFABSENT", Reads: RowVersion},
		IfVersion:      {Name: "IFVERSION", Reads: RowVersion, HasVersion: true},
		IfExists:       {Name: "IFEXISTS", Reads: RowVersion},
		IfTombstone:    {Reads: RowVersion, HasVersion: true, ReadsTombstone: true},
		IfLastReplaced: {Reads: RowVersion, HasVersion: true, ReadsTombstone: true},
	}
)

// Properties returns the immutable description of k, which is zero for an unknown kind.
func (k OperationKind) Properties() *OperationProperties { return &operationTable[k] }

// Properties returns the immutable description of c, which is zero for an unknown condition.
func (c Condition) Properties() *ConditionProperties { return &conditionTable[c] }

// Allows reports whether a client may give condition to an operation of kind k.
func (k OperationKind) Allows(condition Condition) bool {
	return slices.Contains(k.Properties().Conditions, condition)
}

// Operation is one step of a transaction. It observes the earlier operations of its transaction.
type Operation struct {
	Kind       OperationKind
	Condition  Condition
	TTLSeconds uint32 // One of the ValueOperands; 0 means no expiry.
	Table      []byte
	Key        []byte
	Value      []byte   // One of the ValueOperands.
	Version    Position // Only if HasVersion.
	// These are the CounterOperands. Min and Max are math.MinInt64 and math.MaxInt64 when the client gave none.
	Delta, Min, Max int64
	// FieldConditions must all hold, as well as Condition. The slice is immutable.
	FieldConditions []FieldCondition
}

// GetOperands returns the set of operands that o uses.
func (o *Operation) GetOperands() Operands { return o.Kind.Properties().Operands }

// HasVersion reports whether the condition uses Version.
func (o *Operation) HasVersion() bool { return o.Condition.Properties().HasVersion }

// ReadsTombstone reports whether the condition needs storage.Store.GetTombstone.
func (o *Operation) ReadsTombstone() bool { return o.Condition.Properties().ReadsTombstone }

// GetReadPart returns the part of the row that the operation and its condition need.
func (o *Operation) GetReadPart() RowPart {
	if len(o.FieldConditions) > 0 {
		return RowValue
	}
	return max(o.Kind.Properties().Reads, o.Condition.Properties().Reads)
}

// ReadsKey reports whether the result depends on the state of the key.
func (o *Operation) ReadsKey() bool { return o.GetReadPart() != RowNone }

// WritesKey reports whether the operation changes its key.
func (o *Operation) WritesKey() bool { return o.Kind.Properties().Writes }

// ReplacesRow reports whether the operation has the property Replaces.
func (o *Operation) ReplacesRow() bool { return o.Kind.Properties().Replaces }
