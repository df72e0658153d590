package resp

import (
	"errors"
	"fmt"
)

// ErrProtocol wraps every error about malformed or oversized input. The stream cannot continue after one.
var ErrProtocol = errors.New("protocol error")

// maxLengthDigits keeps a parsed length far from integer overflow.
const maxLengthDigits = 18

func newProtocolError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrProtocol, fmt.Sprintf(format, arguments...))
}

// Limits bounds one command.
type Limits struct {
	MaxArguments int
	// MaxCommandBytes counts the command's whole encoding.
	MaxCommandBytes int
}

// Parser decodes the commands of one connection: arrays of bulk strings, or inline commands. It owns no
// buffer. Its total work is linear in the input, however the input is fragmented. The zero value is ready.
type Parser struct {
	// offset is the length of the validated prefix of an incomplete command; 0 between commands.
	offset int
	// remaining is the number of arguments of an incomplete array that start at or after offset.
	remaining int
}

// Parse decodes the command at the start of input. It returns the arguments, which reuse the capacity of
// scratch and alias input, and the command's encoded size. An empty command has no arguments.
//
// A size of 0 means that the command is incomplete: call again with the same bytes followed by more.
func (p *Parser) Parse(input []byte, limits Limits, scratch [][]byte) (arguments [][]byte, size int, err error) {
	arguments = scratch[:0]
	if len(input) == 0 {
		return arguments, 0, nil
	}
	if input[0] != '*' {
		return p.parseInline(input, limits, arguments)
	}
	resumed := p.offset > 0
	offset, remaining := p.offset, p.remaining
	if !resumed {
		if remaining, offset, err = parseLength(input, 1); offset == 0 {
			return arguments, 0, err
		}
		if remaining > limits.MaxArguments {
			return arguments, 0, newArgumentCountError(remaining, limits)
		}
	}
	for ; remaining > 0; remaining-- {
		argument, next, err := parseBulk(input, offset, limits.MaxCommandBytes)
		if next == 0 {
			p.offset = offset
			p.remaining = remaining
			return arguments[:0], 0, err
		}
		arguments = append(arguments, argument)
		offset = next
	}
	if resumed {
		// The buffer may have moved since the earlier arguments were seen, so collect them again.
		*p = Parser{}
		return p.Parse(input, limits, arguments)
	}
	return arguments, offset, nil
}

// CountMissingBytes returns how many bytes the last argument lacks of its declared length, or 0 if it has none yet.
// input is the incomplete command of the last call of Parse, which has checked that length against its limits.
func (p *Parser) CountMissingBytes(input []byte) int {
	if p.offset == 0 || p.offset >= len(input) || input[0] != '*' {
		return 0
	}
	length, start, _ := parseLength(input, p.offset+1) // Both are 0 for an incomplete length.
	return max(start+length+len("\r\n")-len(input), 0)
}

func newArgumentCountError(count int, limits Limits) error {
	return newProtocolError("command has %d arguments; the limit is %d", count, limits.MaxArguments)
}

// parseBulk decodes the bulk string at offset. next is 0 if it is incomplete or invalid.
func parseBulk(input []byte, offset, maxEnd int) (argument []byte, next int, err error) {
	if offset >= len(input) {
		return nil, 0, nil
	}
	if input[offset] != '$' {
		return nil, 0, newProtocolError("expected '$' before an argument, got %q", input[offset])
	}
	length, start, err := parseLength(input, offset+1)
	end := start + length
	switch {
	case start == 0:
		return nil, 0, err
	case end+2 > maxEnd:
		return nil, 0, newProtocolError(
			"command is too large: an argument of %d bytes exceeds the limit of %d bytes per command", length, maxEnd)
	case end+2 > len(input):
		return nil, 0, nil
	case input[end] != '\r' || input[end+1] != '\n':
		return nil, 0, newProtocolError("expected CRLF after an argument of %d bytes", length)
	}
	return input[start:end:end], end + 2, nil
}

// parseLength decodes the digits and CRLF at start. next is 0 if they are incomplete or invalid.
func parseLength(input []byte, start int) (length, next int, err error) {
	for i := start; i < len(input); i++ {
		if digit := input[i] - '0'; digit <= 9 && i-start < maxLengthDigits {
			length = length*10 + int(digit)
			continue
		}
		if input[i] == '\r' && i > start {
			if i+1 == len(input) {
				break
			}
			if input[i+1] == '\n' {
				return length, i + 2, nil
			}
		}
		return 0, 0, newProtocolError("invalid length %q: expected at most %d digits and CRLF", input[start:i+1],
			maxLengthDigits)
	}
	return 0, 0, nil
}
