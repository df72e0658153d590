package resp

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// CountMissingBytes never promises more input than the command has, and is exact inside an argument.
func FuzzCountMissingBytes(f *testing.F) {
	f.Add([]byte("*2\r\n$4\r\nECHO\r\n$12\r\nhello, world\r\n"))
	f.Add([]byte("ECHO $12\r\n"))
	f.Fuzz(func(t *testing.T, input []byte) {
		limits := Limits{MaxArguments: 8, MaxCommandBytes: 64}
		var parser Parser
		previousCount := 0
		for end := range len(input) + 1 {
			_, size, err := parser.Parse(input[:end], limits, nil)
			if size > 0 || err != nil {
				require.True(t, err != nil || previousCount <= 1)
				return
			}
			count := parser.CountMissingBytes(input[:end])
			require.LessOrEqual(t, count, limits.MaxCommandBytes)
			if previousCount > 0 {
				require.Equal(t, previousCount-1, count)
			}
			previousCount = count
		}
	})
}

func TestCountMissingBytes(t *testing.T) {
	for input, expected := range map[string]int{"*2\r\n$1\r\na\r\n$10\r\nabc": 9, "*1\r\n$10": 0, "*1\r\n": 0, "GET": 0} {
		var parser Parser
		_, _, err := parser.Parse([]byte(input), Limits{MaxArguments: 8, MaxCommandBytes: 64}, nil)
		require.NoError(t, err)
		require.Equal(t, expected, parser.CountMissingBytes([]byte(input)), input)
	}
}
