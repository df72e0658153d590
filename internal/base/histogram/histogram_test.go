package histogram_test

import (
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tervola/quorate/internal/base/histogram"
)

func TestHistogramAgreesWithSortedDurations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		durations := rapid.SliceOfN(rapid.Int64Range(1e5, 1e11), 1, 50).Draw(t, "durations")
		var halves [2]histogram.Histogram
		for i, duration := range durations {
			halves[i%2].Add(histogram.FindBucket(time.Duration(duration)), 1)
		}
		encoded, err := json.Marshal(halves[1])
		require.NoError(t, err)
		var total histogram.Histogram
		require.NoError(t, json.Unmarshal(encoded, &total))
		total.Merge(halves[0])
		slices.Sort(durations)

		limit := histogram.Bucket(rapid.IntRange(0, int(histogram.Overflow)).Draw(t, "limit"))
		withinCount, _ := slices.BinarySearch(durations, int64(limit.GetBound())+1)
		require.EqualValues(t, len(durations)-withinCount, total.CountAbove(limit))
		exact := time.Duration(durations[int(math.Ceil(0.9*float64(len(durations))))-1])
		require.GreaterOrEqual(t, total.FindQuantile(0.9), exact)
		require.LessOrEqual(t, total.FindQuantile(0.9), exact+exact/8)
	})
}

func FuzzUnmarshal(f *testing.F) {
	for _, seed := range []string{"[]", "[0]", "[3,1,0,2]", "[186,1]", "[186,1,1]", "[18446744073709551615,1]", "null"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded histogram.Histogram
		if json.Unmarshal(data, &decoded) == nil {
			for bucket := range decoded.All() {
				require.Positive(t, bucket.GetBound())
			}
		}
	})
}
