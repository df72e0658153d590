package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

type discardingLog struct{ storage.Log }

func (discardingLog) Append([]logentry.Frame) error { return nil }

func TestLogLeavesHalfOfTheReserveToTheStore(t *testing.T) {
	const reserveBytes = 6400
	log := &reservedLog{Log: discardingLog{}}
	appendBytes := func(byteCount int) error { return log.Append([]logentry.Frame{{Data: make([]byte, byteCount)}}) }
	half := diskSpace{availableBytes: reserveBytes / 2, reserveBytes: reserveBytes}
	less := diskSpace{availableBytes: reserveBytes/2 - 1, reserveBytes: reserveBytes}
	for range 2 {
		log.observeSpace(half, half)
		require.NoError(t, appendBytes(1000))
		log.observeSpace(less, half)
		require.NoError(t, appendBytes(60))
		require.ErrorIs(t, appendBytes(60), storage.ErrDiskFull)
		require.NoError(t, appendBytes(40))
	}
}
