package document

import (
	"bytes"
	"cmp"
)

// Compare orders two values as an index does: by Kind, numbers by their exact value, and strings by their decoded bytes.
// It does not look into arrays and objects.
func Compare(a, b Value) int {
	switch kind := a.GetKind(); {
	case kind != b.GetKind():
		return cmp.Compare(kind, b.GetKind())
	case kind == KindString:
		return bytes.Compare(a.DecodeString(), b.DecodeString())
	case kind == KindNumber:
		// An operand is within MaxExponent, so at most one of the two is saturated.
		left, _ := a.ParseDecimal()
		right, _ := b.ParseDecimal()
		return left.Compare(right)
	default:
		return 0
	}
}

// IsEqual reports whether field and operand are equal as RFC 6902 defines it, which ignores the order of members. It
// allocates only for the members of operand, and stops at the first difference, so a large field costs nothing against a small
// operand.
func IsEqual(field, operand Value) bool {
	if field.GetKind() < KindArray || field.GetKind() != operand.GetKind() {
		return Compare(field, operand) == 0
	}
	var buffer smallMemberSlots
	m := matcher{field: field, operand: newMemberTable(operand, estimateMemberCount(operand), buffer[:])}
	m.unmatchedCount, _ = m.operand.addAllMembers()
	fieldEnd, _ := m.matchValues(0, 0)
	return fieldEnd >= 0 && m.unmatchedCount == 0
}

// matcher compares two texts in place, in one pass over field.
type matcher struct {
	field   Value
	operand memberTable
	// unmatchedCount members of operand have not been found in field. No name is repeated, so none is found twice.
	unmatchedCount int
}

// matchValues returns the offsets after the values that begin at the given ones. fieldEnd is -1 if they differ by more than
// members that only operand has.
func (m *matcher) matchValues(fieldStart, operandStart int) (fieldEnd, operandEnd int) {
	field, operand := m.field, Value(m.operand.text)
	kind := field[fieldStart:].GetKind()
	if operand[operandStart:].GetKind() != kind {
		return -1, 0
	}
	if kind < KindArray {
		fieldEnd, operandEnd = skipValue(field, fieldStart), skipValue(operand, operandStart)
		left, right := field[fieldStart:fieldEnd], operand[operandStart:operandEnd]
		if !bytes.Equal(left, right) && Compare(left, right) != 0 {
			return -1, 0
		}
		return fieldEnd, operandEnd
	}
	for fieldEnd, operandEnd = fieldStart+1, operandStart+1; ; {
		name, fieldChild := findChild(field, fieldEnd, kind == KindObject)
		_, operandChild := findChild(operand, operandEnd, false)
		if fieldChild < 0 && operandChild < 0 {
			return skipSpace(field, fieldEnd) + 1, skipSpace(operand, operandEnd) + 1
		}
		if name != nil {
			operandChild = m.findMember(operandStart, name)
		}
		if fieldChild < 0 || operandChild < 0 {
			return -1, 0
		}
		var childEnd int
		if fieldEnd, childEnd = m.matchValues(fieldChild, operandChild); fieldEnd < 0 {
			return -1, 0
		}
		operandEnd = max(operandEnd, childEnd)
	}
}

// findMember returns the start of the value with name in the object of operand that begins at objectStart, or -1.
func (m *matcher) findMember(objectStart int, name Value) int {
	slot := m.operand.findSlot(objectStart, name.DecodeString())
	if slot.nameStart == 0 {
		return -1
	}
	m.unmatchedCount--
	return m.operand.findValue(slot)
}

// ParseOperand is Parse for a value that a client compares with fields. It also rejects a number beyond MaxExponent, so
// that every comparison with it is exact.
func ParseOperand(text []byte) (Value, error) {
	value, err := Parse(text)
	if err != nil {
		return nil, err
	}
	return value, checkExponents(value)
}

func checkExponents(value Value) error {
	for i := 0; i < len(value); i++ {
		switch character := value[i]; {
		case character == '"':
			i = skipString(value, i) - 1
		case character == '-' || ('0' <= character && character <= '9'):
			end := skipValue(value, i)
			if _, err := value[i:end].ParseDecimal(); err != nil {
				return err
			}
			i = end
		}
	}
	return nil
}
