package resp

import "bytes"

// Type is the type of a Value.
type Type uint8

// Value types. Simple, bulk and verbatim strings, doubles and big numbers are all TypeString; a boolean
// is TypeInteger; sets and pushes are TypeArray.
const (
	TypeNull Type = iota
	TypeString
	TypeError
	TypeInteger
	TypeArray
	TypeMap
)

// Value is a decoded reply. The zero value is a null.
type Value struct {
	Type    Type
	Integer int64  // TypeInteger.
	Bytes   []byte // TypeString and TypeError.
	// Elements holds the elements of a TypeArray, or the alternating keys and values of a TypeMap.
	Elements []Value
}

// GetField returns the value of key in a map or in its RESP2 form, a flat array. It is null if absent.
func (v Value) GetField(key string) Value {
	for i := 0; i+1 < len(v.Elements); i += 2 {
		if string(v.Elements[i].Bytes) == key {
			return v.Elements[i+1]
		}
	}
	return Value{}
}

// GetText returns a copy of Bytes.
func (v Value) GetText() string { return string(v.Bytes) }

// Clone returns a deep copy, which stays valid after the next Reader.ReadValue.
func (v Value) Clone() Value {
	clone := Value{Type: v.Type, Integer: v.Integer, Bytes: bytes.Clone(v.Bytes)}
	if len(v.Elements) > 0 {
		clone.Elements = make([]Value, len(v.Elements))
	}
	for i, element := range v.Elements {
		clone.Elements[i] = element.Clone()
	}
	return clone
}

// AppendValue appends value in protocol.
func AppendValue(buffer []byte, protocol Protocol, value Value) []byte {
	switch value.Type {
	case TypeString:
		return AppendBulk(buffer, value.Bytes)
	case TypeError:
		return AppendError(buffer, value.GetText())
	case TypeInteger:
		return AppendInteger(buffer, value.Integer)
	case TypeArray:
		buffer = AppendArrayHeader(buffer, len(value.Elements))
	case TypeMap:
		buffer = AppendMapHeader(buffer, protocol, len(value.Elements)/2)
	default:
		return AppendNull(buffer, protocol)
	}
	for _, element := range value.Elements {
		buffer = AppendValue(buffer, protocol, element)
	}
	return buffer
}
