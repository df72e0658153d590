package resp

import (
	"bytes"
	"strconv"
)

// maxInlineBytes bounds an inline command, as in Redis.
const maxInlineBytes = 64 << 10

const inlineSeparators = " \t\r"

// parseInline decodes one line of space-separated words. A word may be in single quotes, taken
// literally, or in double quotes, with backslash escapes such as \n and \xff.
func (p *Parser) parseInline(input []byte, limits Limits, arguments [][]byte) ([][]byte, int, error) {
	limit := min(maxInlineBytes, limits.MaxCommandBytes)
	window := input[:min(len(input), limit)]
	searched := min(p.offset, len(window))
	newline := bytes.IndexByte(window[searched:], '\n')
	if newline < 0 {
		if len(window) == limit {
			return arguments, 0, newProtocolError("inline command is too large: the limit is %d bytes", limit)
		}
		p.offset = len(window)
		return arguments, 0, nil
	}
	p.offset = 0
	end := searched + newline
	line := bytes.Trim(bytes.TrimPrefix(input[:end], []byte("\ufeff")), inlineSeparators)
	for len(line) > 0 {
		word, size, err := parseWord(line)
		if err != nil {
			return arguments[:0], 0, err
		}
		rest := bytes.TrimLeft(line[size:], inlineSeparators)
		if len(rest) > 0 && len(rest) == len(line)-size {
			return arguments[:0], 0, newProtocolError("expected a space after a closing quote")
		}
		arguments = append(arguments, word)
		line = rest
	}
	if len(arguments) > limits.MaxArguments {
		return arguments[:0], 0, newArgumentCountError(len(arguments), limits)
	}
	return arguments, end + 1, nil
}

// parseWord decodes the word at the start of a non-empty line.
func parseWord(line []byte) (word []byte, size int, err error) {
	quote := line[0]
	if quote != '"' && quote != '\'' {
		size = bytes.IndexAny(line, inlineSeparators)
		if size < 0 {
			size = len(line)
		}
		return line[:size:size], size, nil
	}
	for i := 1; i < len(line); i++ {
		character := line[i]
		if character == quote {
			return word, i + 1, nil
		}
		if character == '\\' && quote == '"' {
			// The longest escape is \xff, so every value fits a byte.
			escape := string(line[i:min(i+4, len(line))])
			value, _, tail, err := strconv.UnquoteChar(escape, quote)
			if err != nil {
				return nil, 0, newProtocolError("invalid escape sequence at %q", escape)
			}
			character = byte(value)
			i += len(escape) - len(tail) - 1
		}
		word = append(word, character)
	}
	return nil, 0, newProtocolError("unbalanced quotes in an inline command")
}
