// Package api defines the requests, responses and identifiers that every layer shares.
package api

import (
	"fmt"
	"strconv"
	"strings"
)

// Position identifies a log entry. It is also the version of each key that the entry wrote.
// Indexes start at 1 and continue across epochs.
type Position struct {
	Epoch uint64
	Index uint64
}

// ParsePosition parses "epoch:index".
func ParsePosition(text string) (Position, error) {
	epochText, indexText, _ := strings.Cut(text, ":")
	epoch, epochErr := strconv.ParseUint(epochText, 10, 64)
	index, indexErr := strconv.ParseUint(indexText, 10, 64)
	if epochErr != nil || indexErr != nil {
		return Position{}, fmt.Errorf("invalid position %.64q: expected epoch:index, such as 3:1042", text)
	}
	return Position{epoch, index}, nil
}

// Less orders positions by epoch, then by index.
func (p Position) Less(other Position) bool {
	return p.Epoch < other.Epoch || (p.Epoch == other.Epoch && p.Index < other.Index)
}

// AppendTo appends "epoch:index" to buffer.
func (p Position) AppendTo(buffer []byte) []byte {
	return strconv.AppendUint(append(strconv.AppendUint(buffer, p.Epoch, 10), ':'), p.Index, 10)
}

func (p Position) String() string { return string(p.AppendTo(nil)) }

// MarshalText implements encoding.TextMarshaler.
func (p Position) MarshalText() ([]byte, error) { return p.AppendTo(nil), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Position) UnmarshalText(text []byte) (err error) {
	*p, err = ParsePosition(string(text))
	return err
}
