package document

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeapSecondIsTheInstantOfTheNextSecond(t *testing.T) {
	for leap, next := range map[string]string{
		`"2016-12-31T23:59:60Z"`:         `"2017-01-01T00:00:00Z"`,
		`"2016-12-31t15:59:60.25-08:00"`: `"2017-01-01T00:00:00.25Z"`,
	} {
		require.True(t, Value(next).ParseInstant().isTime)
		require.Equal(t, Value(next).ParseInstant(), Value(leap).ParseInstant())
	}
	for _, text := range []string{`"2016-12-31T23:59:61Z"`, `"2016-12-31T23:59:600Z"`, `"2016-12-31T23:59:60"`, `"60"`, `""`} {
		require.Zero(t, Value(text).ParseInstant(), text)
	}
}
