package transport

import (
	"bufio"
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/base/progress"
)

func TestOnlyASlowMessageReportsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, sink := io.Pipe()
		message, reportCount := encodeMessage(t, bytes.Repeat([]byte("m"), 100)), 0
		go func() {
			for _, part := range [][]byte{message, message, message[:20], message[20:40], message[40:]} {
				time.Sleep(time.Second)
				_, _ = sink.Write(part)
			}
		}()
		progressReader := &progress.Reader{Source: source, Report: func() { reportCount++ }}
		reader := bufio.NewReader(progressReader)
		for _, expectedCount := range []int{0, 0, 2} {
			_, err := readMessage(reader)
			require.NoError(t, err)
			progressReader.EndMessage()
			require.Equal(t, expectedCount, reportCount)
		}
	})
}
