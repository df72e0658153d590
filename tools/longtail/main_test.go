package main

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
)

func TestReportWeighsFramesByTheirEntries(t *testing.T) {
	tracker := replicastate.NewTracker(0, api.NodeSet(0).With(0).With(1).With(2))
	tracker.Recorder = replicastate.NewRecorder(0)
	var now time.Duration
	var lastIndex uint64
	// The nodes confirm in the given order, one every step.
	addFrame := func(entryCount uint64, step time.Duration, order ...api.NodeID) {
		lastIndex += entryCount
		tracker.ObserveAppend(now, lastIndex, 1)
		for _, node := range order {
			now += step
			tracker.ObserveConfirm(now, node, lastIndex)
		}
	}
	addFrame(1000, time.Second, 0, 1, 2)
	addFrame(90, time.Millisecond, 0, 1, 2)
	addFrame(10, 10*time.Millisecond, 0, 2, 1)
	addFrame(1000, time.Second, 0, 1)

	var report strings.Builder
	require.NoError(t, printReport(bytes.NewReader(tracker.Recorder.GetTrace()), &report))
	require.Contains(t, report.String(), "2 frames of 50 entries")
	require.Contains(t, report.String(), "2 of 3 nodes: 2.0; 20.0\n3 of 3 nodes: 3.0; 30.0\n")
	require.Contains(t, report.String(), "node 1: 2.0; 30.0, last for 10% of all entries and 100% of the slowest 1%")
}

func TestTraceWithoutFramesIsAnError(t *testing.T) {
	require.ErrorContains(t, printReport(bytes.NewReader(replicastate.NewRecorder(0).GetTrace()), &strings.Builder{}), "no frame")
}
