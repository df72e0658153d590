package client

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"time"
)

// Operation is one step of a transaction. Create one with [Put], [Patch], [Delete], [Add] or [Check].
type Operation struct {
	// The command is name, table, key, the operand if there is one, and modifiers.
	name, table, key, operand string
	hasOperand                bool
	modifiers                 []string
	// err makes Commit fail with ErrInvalid. Its text follows "operation N".
	err error
}

// Put sets a key to a copy of value.
func Put(table, key string, value []byte) Operation {
	return Operation{name: "PUT", table: table, key: key, operand: string(value), hasOperand: true}
}

// Delete removes a key.
func Delete(table, key string) Operation { return Operation{name: "DELETE", table: table, key: key} }

// Add adds delta to a key that holds a decimal integer. An absent key is 0.
func Add(table, key string, delta int64) Operation {
	return Operation{name: "ADD", table: table, key: key, operand: strconv.FormatInt(delta, 10), hasOperand: true}
}

// Check changes nothing. It needs IfAbsent, IfExists, IfVersion or If.
func Check(table, key string) Operation { return Operation{name: "CHECK", table: table, key: key} }

// IfAbsent makes a Put or Check fail with ErrConflict if the key exists.
func (o Operation) IfAbsent() Operation { return o.addModifier("IFABSENT") }

// IfExists makes an operation fail with ErrConflict if the key is absent.
func (o Operation) IfExists() Operation { return o.addModifier("IFEXISTS") }

// IfVersion makes a Put, Patch, Delete or Check fail with ErrConflict unless the key has version. The zero Position,
// which Get returns for an absent key, is ErrInvalid: use IfAbsent.
func (o Operation) IfVersion(version Position) Operation {
	if version == (Position{}) {
		o.err = errors.New("requires version 0:0, which no key has: use IfAbsent")
	}
	return o.addModifier("IFVERSION", version.String())
}

// WithTTL makes the key of a Put or Patch expire after ttl, which must be positive and is rounded up to whole seconds.
func (o Operation) WithTTL(ttl time.Duration) Operation {
	return o.addModifier("TTL", strconv.FormatInt(int64(math.Ceil(ttl.Seconds())), 10))
}

// WithMin makes an Add fail with ErrConflict if its result is below minimum.
func (o Operation) WithMin(minimum int64) Operation {
	return o.addModifier("MIN", strconv.FormatInt(minimum, 10))
}

// WithMax makes an Add fail with ErrConflict if its result is above maximum.
func (o Operation) WithMax(maximum int64) Operation {
	return o.addModifier("MAX", strconv.FormatInt(maximum, 10))
}

func (o Operation) addModifier(arguments ...string) Operation {
	o.modifiers = slices.Concat(o.modifiers, arguments)
	return o
}
