package control

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

type loggingHost struct {
	host.Host
	output strings.Builder
}

func (h *loggingHost) Logger() *slog.Logger { return slog.New(slog.NewTextHandler(&h.output, nil)) }

func TestLogStatesTheBoundsOfALossRecord(t *testing.T) {
	logLoss := func(loss metadata.Loss) string {
		h := &loggingHost{}
		n := &localNode{host: h, latest: metadata.ReplicatedState{State: &metadata.State{Losses: []metadata.Loss{loss}}}}
		n.logNewLosses(&metadata.State{})
		return h.output.String()
	}
	require.Contains(t, logLoss(metadata.Loss{Epoch: 3, AfterIndex: 5, IsListed: true}),
		`any write acknowledged after after_index is lost" epoch=3 after_index=5 tables`)
	bounded := logLoss(metadata.Loss{Epoch: 3, AfterIndex: 5, LastIndex: 9, IsPossible: true})
	require.Contains(t, bounded, `up to last_index" epoch=3 after_index=5 last_index=9 tables`)
	require.NotContains(t, bounded, "any write")
}
