package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

func TestFollowerAcceptsNoFrameBeforeTheRevocationsOfItsSource(t *testing.T) {
	log := &Log{StateVersion: 6, Last: api.Position{Epoch: 1, Index: 4}}
	follower := &Follower{log: log}
	message := &Append{NextIndex: 5, Prerequisites: Prerequisites{AccessVersion: 7}, Frames: []logentry.Frame{frameAtIndex5}}
	follower.HandleAppend(1, Session{}, message)
	require.EqualValues(t, 4, log.Last.Index)
	log.StateVersion = 7
	follower.HandleAppend(2, Session{}, message)
	require.Equal(t, frameAtIndex5.Last(), log.Last)
}
