package api

import "slices"

// MaxFieldConditions limits the IF conditions of one operation.
const MaxFieldConditions = 64

// Comparison is the operator of a FieldCondition. Its value is part of the wire format and of the fingerprint.
type Comparison uint8

// Comparisons.
const (
	Equal Comparison = iota
	NotEqual
	Less
	LessOrEqual
	Greater
	GreaterOrEqual
	// ComparisonCount is the number of comparisons.
	ComparisonCount
)

// String returns the RESP keyword. JSON uses its lowercase form.
func (c Comparison) String() string { return [...]string{"EQ", "NE", "LT", "LE", "GT", "GE"}[c] }

// Accepts reports whether c holds for a field that is less than its operand if order is negative, and greater if positive.
func (c Comparison) Accepts(order int) bool {
	return [...]bool{order == 0, order != 0, order < 0, order <= 0, order > 0, order >= 0}[c]
}

// FieldCondition is an IF on one field of a row that holds JSON. Package codec/document parses it. It needs ClusterVersion5.
type FieldCondition struct {
	// Pointer is a JSON Pointer, and Operand is JSON. Operand is empty if IsNow is set.
	Pointer, Operand []byte
	Comparison       Comparison
	// IsNow compares the field with the cluster's time.
	IsNow bool
}

// CheckClusterVersion returns an error if a node of clusterVersion may be unable to decode r.
func (r *Request) CheckClusterVersion(clusterVersion int) *Error {
	const format = "%s cluster version %d, but the cluster has version %d: upgrade every node, and run 'quorate upgrade finalize'"
	switch {
	case clusterVersion < ClusterVersion6 && r.RequiresNoDelete:
		return Errorf(CodeErr, format, "UNDELETED needs", ClusterVersion6, clusterVersion)
	case clusterVersion < ClusterVersion5 &&
		(r.Kind == KindQuery || slices.ContainsFunc(r.Operations, func(o Operation) bool { return o.ReadsDocument() })):
		return Errorf(CodeErr, format, "QUERY, PATCH and IF need", ClusterVersion5, clusterVersion)
	}
	return nil
}

// ReadsDocument reports whether the operation parses its row as JSON.
func (o *Operation) ReadsDocument() bool { return o.Kind == OpPatch || len(o.FieldConditions) > 0 }

// UsesClusterTime reports whether the result depends on the cluster's time.
func (o *Operation) UsesClusterTime() bool {
	for i := range o.FieldConditions {
		if o.FieldConditions[i].IsNow {
			return true
		}
	}
	return o.TTLSeconds != 0
}

// CountConditionBytes returns the size of the pointers and operands of FieldConditions.
func (o *Operation) CountConditionBytes() (byteCount int) {
	for i := range o.FieldConditions {
		byteCount += len(o.FieldConditions[i].Pointer) + len(o.FieldConditions[i].Operand)
	}
	return byteCount
}

func (o *Operation) validateFieldConditions() *Error {
	if !o.Kind.Properties().AllowsFieldConditions {
		return Errorf(CodeErr, "%s does not allow IF", o.Kind.Properties().Name)
	}
	if len(o.FieldConditions) > MaxFieldConditions {
		return Errorf(CodeErr, "operation has %d IF conditions; the limit is %d", len(o.FieldConditions), MaxFieldConditions)
	}
	for i := range o.FieldConditions {
		if comparison := o.FieldConditions[i].Comparison; comparison >= ComparisonCount {
			return Errorf(CodeErr, "invalid comparison %d", comparison)
		}
	}
	return nil
}
