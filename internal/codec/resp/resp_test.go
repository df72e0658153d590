package resp

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

var testLimits = Limits{MaxArguments: 8, MaxCommandBytes: 128}

// parseStream feeds input to a Parser in fragments, moving the buffer each time.
func parseStream(input string, fragmentBytes int) (commands [][]string, err error) {
	var parser Parser
	for start, end := 0, 0; ; {
		arguments, size, err := parser.Parse([]byte(input[start:end]), testLimits, nil)
		if err != nil || (size == 0 && end == len(input)) {
			return commands, err
		}
		start += size
		if size == 0 {
			end = min(end+fragmentBytes, len(input))
		}
		var command []string
		for _, argument := range arguments {
			command = append(command, string(argument))
		}
		if command != nil {
			commands = append(commands, command)
		}
	}
}

const sampleCommands = "\ufeffPING\r\n\r\n*0\r\n*3\r\n$3\r\nGET\r\n$0\r\n\r\n$4\r\na\r\n\x00\r\n put\t'a \\b' \"c\\\"\\xff\" \"\" {\"d\":1}\n"

func TestParserAcceptsAnyFragmentation(t *testing.T) {
	expected := [][]string{{"PING"}, {"GET", "", "a\r\n\x00"}, {"put", `a \b`, "c\"\xff", "", `{"d":1}`}}
	for fragmentBytes := 1; fragmentBytes <= len(sampleCommands); fragmentBytes++ {
		commands, err := parseStream(sampleCommands, fragmentBytes)
		require.NoError(t, err)
		require.Equal(t, expected, commands)
	}
}

func TestParserRejectsMalformedAndOversizedInput(t *testing.T) {
	for input, expected := range map[string]string{
		"*-1\r\n":                        "invalid length",
		"*\r\n":                          "invalid length",
		"*1\rx":                          "invalid length",
		"*9\r\n":                         "9 arguments",
		"*1\r\n:1\r\n":                   "expected '$'",
		"*1\r\n$9223372036854775807\r\n": "invalid length",
		"*1\r\n$999999999999999999\r\n":  "too large",
		"*1\r\n$1\r\nabc":                "expected CRLF",
		strings.Repeat("x", 128):         "too large",
		"1 2 3 4 5 6 7 8 9\n":            "9 arguments",
		"GET \"a\n":                      "unbalanced quotes",
		"GET 'a'b\n":                     "expected a space",
		"GET \"\\q\"\n":                  "invalid escape",
	} {
		_, err := parseStream(input, len(input))
		require.ErrorIs(t, err, ErrProtocol, input)
		require.ErrorContains(t, err, expected)
	}
}

func TestInlineQuotesKeepBytesThatAreNotUTF8(t *testing.T) {
	commands, err := parseStream("\"\xff\\n\u00e9\"\n", 1)
	require.NoError(t, err)
	require.Equal(t, [][]string{{"\xff\n\u00e9"}}, commands)
}

func FuzzParser(f *testing.F) {
	f.Add(sampleCommands, uint8(1))
	f.Fuzz(func(t *testing.T, input string, fragmentBytes uint8) {
		expected, expectedErr := parseStream(input, len(input))
		commands, err := parseStream(input, int(fragmentBytes)+1)
		require.Equal(t, expected, commands)
		require.Equal(t, expectedErr, err)
	})
}

func encodeSampleReply(protocol Protocol) []byte {
	reply := AppendBulk(AppendBulk(AppendMapHeader(nil, protocol, 3), "value"), strings.Repeat("\r\n", 100))
	reply = AppendFlag(AppendInteger(AppendArrayHeader(AppendBulk(reply, "results"), 2), -41), true)
	return AppendNull(AppendBulk(reply, "next"), protocol)
}

func TestReaderDecodesBothProtocols(t *testing.T) {
	for _, protocol := range []Protocol{RESP2, RESP3} {
		stream := AppendError(encodeSampleReply(protocol), "ERR longer than the read buffer\r\n+OK\x1b")
		reader := NewReader(iotest.OneByteReader(bytes.NewReader(stream)), 16)
		value, err := reader.ReadValue()
		require.NoError(t, err)
		reply := value.Clone()

		value, err = reader.ReadValue()
		require.NoError(t, err)
		require.Equal(t, Value{Type: TypeError, Bytes: []byte("ERR longer than the read buffer  +OK ")}, value)
		require.Equal(t, strings.Repeat("\r\n", 100), reply.GetField("value").GetText())
		require.Equal(t, []Value{{Type: TypeInteger, Integer: -41}, {Type: TypeInteger, Integer: 1}},
			reply.GetField("results").Elements)
		require.Equal(t, Value{}, reply.Elements[5])
	}
}

func TestReaderKeepsEveryStringOfALargeReply(t *testing.T) {
	var expected []string
	for i, size := range slices.Repeat([]int{1, 1 << 20, 60 << 10, 0, 70 << 10, 3000}, 8) {
		expected = append(expected, strings.Repeat(string(rune('0'+i)), size))
	}
	reader := NewReader(bytes.NewReader(bytes.Repeat(AppendCommand(nil, expected...), 9)), 4096)
	for range 9 { // Together they exceed the limit of one reply.
		value, err := reader.ReadValue()
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(expected, value.Elements, func(text string, element Value) bool {
			return text == string(element.Bytes)
		}))
	}
	_, err := NewReader(bytes.NewReader(AppendCommand(nil, slices.Repeat(expected, 9)...)), 4096).ReadValue()
	require.ErrorIs(t, err, ErrProtocol)
}

func TestReaderRejectsMalformedAndOversizedReplies(t *testing.T) {
	for _, input := range []string{
		"\r\n", "?\r\n", ":x\r\n", "$-2\r\n", "$99999999999\r\n", "$1\r\nabc", "%9999999\r\n", strings.Repeat("*1\r\n", 20),
		strings.Repeat("+", 1<<17),
	} {
		_, err := NewReader(strings.NewReader(input), 4096).ReadValue()
		require.ErrorIs(t, err, ErrProtocol)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(encodeSampleReply(RESP2))
	f.Add(encodeSampleReply(RESP3))
	f.Fuzz(func(t *testing.T, input []byte) {
		expected, expectedErr := NewReader(bytes.NewReader(input), 4096).ReadValue()
		value, err := NewReader(iotest.OneByteReader(bytes.NewReader(input)), 16).ReadValue()
		if len(input) < maxLineBytes {
			require.Equal(t, expectedErr, err)
			require.Equal(t, expected, value)
		}
	})
}
