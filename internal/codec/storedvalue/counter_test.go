package storedvalue

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStoredFormOfAPaddedNumberIsACounter(t *testing.T) {
	for _, zeroCount := range []int{100, 200, 5000} {
		counter, isCounter := ParseCounter(encodeValue(NewCodec(nil), []byte("-"+strings.Repeat("0", zeroCount)+"5")))
		require.True(t, isCounter, zeroCount)
		require.EqualValues(t, -5, counter)
	}
}

func FuzzParseCounterMatchesStrconv(f *testing.F) {
	zeros := strings.Repeat("0", 40)
	for _, text := range []string{
		"", "-", "+5", "--5", "-9223372036854775808", "9223372036854775808", "1" + zeros, "x" + zeros,
		zeros, "-" + zeros + "7", zeros + "-123456789012345678", zeros + "9223372036854775807",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := strconv.ParseInt(text, 10, 64)
		actual, isCounter := ParseCounter([]byte(text))
		require.Equal(t, err == nil, isCounter)
		if isCounter {
			require.Equal(t, expected, actual)
		}
	})
}
