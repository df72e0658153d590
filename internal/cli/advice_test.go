package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParsePercentage(f *testing.F) {
	expected := map[string]float64{
		"99.9%": 0.999, " 100 % ": 1, "50%": 0.5, "99.999%": 0.99999,
		"0.999": 0, "99.9": 0, "0%": 0, "101%": 0, "NaN%": 0, "-5%": 0, "99,9%": 0, "0x10p0%": 0, "%": 0,
	}
	for text := range expected {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		share, err := parsePercentage(text)
		require.Equal(t, err == nil, share > 0 && share <= 1)
		if expectedShare, isListed := expected[text]; isListed {
			require.Equal(t, expectedShare, share)
		}
	})
}
