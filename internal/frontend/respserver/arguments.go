package respserver

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
)

// keywordBuffer is longer than every command name and keyword.
type keywordBuffer [16]byte

// convertToUpper returns word in ASCII upper case, truncated to the buffer's length.
func (b *keywordBuffer) convertToUpper(word []byte) []byte {
	upper := b[:copy(b[:], word)]
	for i, character := range upper {
		if 'a' <= character && character <= 'z' {
			upper[i] = character - 'a' + 'A'
		}
	}
	return upper
}

func isKeyword(word []byte, keyword string) bool {
	var buffer keywordBuffer
	return len(word) == len(keyword) && string(buffer.convertToUpper(word)) == keyword
}

// argumentParser reads a command's arguments in order. After the first failure no argument remains.
type argumentParser struct {
	commandName []byte
	remaining   [][]byte
	// options holds the keywords that acceptOption has consumed.
	options []string
	err     error
}

// reset starts parsing a command, whose first argument is its name.
func (p *argumentParser) reset(arguments [][]byte) {
	*p = argumentParser{commandName: arguments[0], remaining: arguments[1:], options: p.options[:0]}
}

func (p *argumentParser) parseCall(specification *commandSpecification, arguments [][]byte, call *gateway.Call) error {
	p.reset(arguments)
	specification.parse(p, call)
	return p.finish(specification.syntax)
}

func (p *argumentParser) finish(syntax string) error {
	if len(p.remaining) > 0 {
		p.fail("unexpected argument %.64q", p.remaining[0])
	}
	if p.err != nil {
		return fmt.Errorf("%w; the syntax is %s", p.err, syntax)
	}
	return nil
}

func (p *argumentParser) fail(format string, arguments ...any) {
	if p.err == nil {
		p.remaining, p.err = nil, fmt.Errorf(format, arguments...)
	}
}

// acceptOption consumes the next argument if it is keyword. A repeated keyword is a failure.
func (p *argumentParser) acceptOption(keyword string) bool {
	if len(p.remaining) == 0 || !isKeyword(p.remaining[0], keyword) {
		return false
	}
	if p.hasOption(keyword) {
		p.fail("option %s is repeated", keyword)
		return false
	}
	p.remaining = p.remaining[1:]
	p.options = append(p.options, keyword)
	return true
}

func (p *argumentParser) hasOption(keyword string) bool { return slices.Contains(p.options, keyword) }

// forgetOptions allows each option again, for the next operation of a transaction.
func (p *argumentParser) forgetOptions() { p.options = p.options[:0] }

func (p *argumentParser) readBytes(name string) []byte {
	if len(p.remaining) == 0 {
		p.fail("missing argument: %s", name)
		return nil
	}
	argument := p.remaining[0]
	p.remaining = p.remaining[1:]
	return argument
}

func (p *argumentParser) readNonEmpty(name string) []byte {
	argument := p.readBytes(name)
	if len(argument) == 0 {
		p.fail("%s is empty", name)
	}
	return argument
}

func (p *argumentParser) readInteger(name string, minimum, maximum int64) int64 {
	text := p.readBytes(name)
	number, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil || number < minimum || number > maximum {
		p.fail("invalid %s %.32q: expected an integer from %d to %d", name, text, minimum, maximum)
	}
	return number
}

func (p *argumentParser) readPosition(name string) api.Position {
	position, err := api.ParsePosition(string(p.readBytes(name)))
	if err != nil {
		p.fail("%s: %w", name, err)
	}
	return position
}
