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

// IsEqual reports whether a and b are equal as RFC 6902 defines it, which ignores the order of members. It reads each once.
func IsEqual(a, b Value) bool {
	if a.GetKind() < KindArray || a.GetKind() != b.GetKind() {
		return Compare(a, b) == 0
	}
	left, _ := parseTree(a, 0)
	right, _ := parseTree(b, 0)
	return left.isEqual(&right)
}

// tree is a completely parsed value.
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
			end = skipSpace(text, end) + 1
			parsed.text = text[start:end:end]
			return parsed, end
		}
		var child tree
		child, end = parseTree(text, childStart)
		if name != nil {
			child.name = name.DecodeString()
		}
		parsed.children = append(parsed.children, child)
	}
}

// isEqual sorts the members of both trees.
func (t *tree) isEqual(other *tree) bool {
	if Compare(t.text, other.text) != 0 || len(t.children) != len(other.children) {
		return false
	}
	if t.text.GetKind() == KindObject {
		compareNames := func(a, b tree) int { return bytes.Compare(a.name, b.name) }
		slices.SortFunc(t.children, compareNames)
		slices.SortFunc(other.children, compareNames)
	}
	for i := range t.children {
		if !bytes.Equal(t.children[i].name, other.children[i].name) || !t.children[i].isEqual(&other.children[i]) {
			return false
		}
	}
	return true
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
