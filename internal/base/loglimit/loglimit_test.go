package loglimit

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachKindIsLimitedAloneAndCountsItsOmittedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		logger := New(slog.New(slog.NewTextHandler(&output, nil))).With("node", "a1")
		for i := range 1001 {
			if i == 1000 {
				logger.Info("rare")
				time.Sleep(time.Second)
			}
			logger.Info("frequent")
		}
		require.Equal(t, burstLineCount+1, strings.Count(output.String(), "frequent"))
		require.Contains(t, output.String(), "msg=rare node=a1\n")
		require.Contains(t, output.String(), "suppressed_count=950\n")
	})
}
