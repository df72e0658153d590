package transitions

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestEmptyAndMixedBucketsKeepTheState(t *testing.T) {
	times, degradedTime := List([]Bucket{{}, {51, 49}, {50, 50}, {}, {89, 11}, {90, 10}, {0, 1}})
	assert.Equal(t, []time.Duration{2 * BucketLength, 5 * BucketLength, 6 * BucketLength}, times)
	assert.Equal(t, 4*BucketLength, degradedTime)
	assert.Equal(t, 3, CountPeakPerMinute(append(times, 2*time.Minute)))
}
