package units_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/base/units"
)

func checkParser[T any](t *testing.T, parse func(string) (T, error), valid map[string]T, causes map[string]string) {
	t.Helper()
	for text, expected := range valid {
		actual, err := parse(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for text, cause := range causes {
		_, err := parse(text)
		require.ErrorContains(t, err, cause, text)
		require.ErrorContains(t, err, fmt.Sprintf("%q", text))
	}
}

func TestParseSize(t *testing.T) {
	checkParser(t, units.ParseSize, map[string]int64{
		"0": 0, "64B": 64, "010MiB": 10 << 20, "1.5GiB": 3 << 29, " 1.5 gb ": 15e8, "2Gi": 2 << 30, "0.125KiB": 128,
	}, map[string]string{
		"1,5GiB": "comma", "1,024MiB": "comma", "1.024MiB": "thousands", "64": "missing unit", "10Mb": "bits",
		"512M": "ambiguous unit", "10Mbit": "unit", "1.5B": "whole", "1 024MiB": "expected", "-1GiB": "expected",
		"0x10MB": "expected", "1.2.3GB": "expected", "": "expected", "99999PiB": "range",
	})
}

func TestParseNumber(t *testing.T) {
	checkParser(t, units.ParseNumber, map[string]float64{"010": 10, "0.125": 0.125, ".5": 0.5, "1e5": 1e5},
		map[string]string{
			"0,5": "comma", "90.000": "thousands", "0x1p4": "decimal", "NaN": "decimal", "inf": "decimal",
			"-1": "negative", "5%": "decimal", "1e999": "range",
		})
}

func TestParseDuration(t *testing.T) {
	checkParser(t, units.ParseDuration,
		map[string]time.Duration{"0": 0, "010s": 10 * time.Second, "1.5MS": 1500 * time.Microsecond},
		map[string]string{"5": "missing unit", "1,5s": "comma", "-5s": "negative", "1d": "unit us", "": "expected"})
}

func FuzzParse(f *testing.F) {
	for _, seed := range []string{"1.5GiB", "1e5", "1m30s"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		size, _ := units.ParseSize(text)
		number, _ := units.ParseNumber(text)
		duration, _ := units.ParseDuration(text)
		require.True(t, size >= 0 && number >= 0 && !math.IsInf(number, 0) && duration >= 0)
	})
}
