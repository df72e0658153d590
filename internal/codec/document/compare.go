package document

import (
	"bytes"
	"cmp"
	"slices"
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
// allocates only for operand, and stops at the first difference, so a large field costs nothing against a small operand.
func IsEqual(field, operand Value) bool {
	if field.GetKind() < KindArray || field.GetKind() != operand.GetKind() {
		return Compare(field, operand) == 0
	}
	expected, _ := parseTree(operand, 0)
	return expected.matchText(field, 0) >= 0
}

// tree is a completely parsed value. The members of an object are in the order of their names.
type tree struct {
	name     []byte
	text     Value
	children []tree
}

// parseTree parses the value that begins at start, and returns the offset after it.
func parseTree(text []byte, start int) (parsed tree, end int) {
	if Value(text[start:]).GetKind() < KindArray {
		end = skipValue(text, start)
		return tree{text: text[start:end:end]}, end
	}
	for end = start + 1; ; {
		name, childStart := findChild(text, end, text[start] == '{')
		if childStart < 0 {
			break
		}
		var child tree
		child, end = parseTree(text, childStart)
		if name != nil {
			child.name = name.DecodeString()
		}
		parsed.children = append(parsed.children, child)
	}
	if text[start] == '{' {
		slices.SortFunc(parsed.children, func(a, b tree) int { return bytes.Compare(a.name, b.name) })
	}
	end = skipSpace(text, end) + 1
	parsed.text = text[start:end:end]
	return parsed, end
}

// matchText returns the offset after the value that begins at start, or -1 if that differs from t.
func (t *tree) matchText(text []byte, start int) (end int) {
	kind := t.text.GetKind()
	if Value(text[start:]).GetKind() != kind {
		return -1
	}
	if kind < KindArray {
		if end = skipValue(text, start); Compare(text[start:end], t.text) != 0 {
			return -1
		}
		return end
	}
	end = start + 1
	for offset := range t.children {
		name, childStart := findChild(text, end, kind == KindObject)
		isFound := childStart >= 0
		if name != nil { // No name is repeated, so each one takes another child.
			offset, isFound = slices.BinarySearchFunc(t.children, name.DecodeString(),
				func(child tree, name []byte) int { return bytes.Compare(child.name, name) })
		}
		if !isFound {
			return -1
		}
		if end = t.children[offset].matchText(text, childStart); end < 0 {
			return -1
		}
	}
	if _, childStart := findChild(text, end, kind == KindObject); childStart >= 0 {
		return -1
	}
	return skipSpace(text, end) + 1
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
