package backup

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

func openStoreWithFrames(t *testing.T, frames []logentry.Frame) *kvstore.Store {
	data, err := kvstore.Open(t.TempDir(), kvstore.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, data.Close()) })
	require.NoError(t, data.Apply(frames, nil))
	return data
}

// listRestoredLosses returns the loss records of a cluster that is restored from state and the store data.
func listRestoredLosses(t *testing.T, state *metadata.State, data *kvstore.Store) []metadata.Loss {
	in := &input{manifest: &Manifest{Description: Description{State: state, Suspended: &SuspendedWrites{}}}}
	result, target := &Result{}, &Target{Members: state.Members, Name: "b1"}
	require.NoError(t, errors.Join(in.loadState(t.Context(), data, result), result.deriveState(result.State, target)))
	return result.State.Losses
}

func selectEpochLosses(losses []metadata.Loss, epoch uint64) (selected []metadata.Loss) {
	for _, loss := range losses {
		if loss.Epoch == epoch {
			selected = append(selected, loss)
		}
	}
	return selected
}

func TestNewClusterRecordsTheLossesThatTheOldOneLeftPending(t *testing.T) {
	t.Parallel()
	frames := []logentry.Frame{newCatalogFrame(1, 1, nil), newCatalogFrame(2, 2, nil), newCatalogFrame(3, 3, nil)}
	gateway := metadata.Gateway{GatewayID: metadata.GatewayID{Node: 1}}
	gatewayIDs := []metadata.GatewayID{gateway.GatewayID}
	newChecks := func(tables []api.TableID, unreported metadata.Unreported) []metadata.LossCheck {
		loss := metadata.Loss{Epoch: 1, AfterIndex: 1, Tables: tables, IsListed: true, Gateways: []metadata.Gateway{gateway}}
		return []metadata.LossCheck{{Loss: loss, Unreported: unreported}}
	}
	awaitsGateway := newChecks(onlyTable, metadata.Unreported{GatewayIDs: gatewayIDs})
	possible := []metadata.Loss{{Epoch: 1, AfterIndex: 1, Tables: onlyTable, IsPossible: true}}
	for name, test := range map[string]struct {
		checks     []metadata.LossCheck
		pending    []metadata.PendingLoss
		frameCount int
		expected   []metadata.Loss
	}{
		"nothing pending": {frameCount: 3},
		"pending loss":    {pending: []metadata.PendingLoss{{Epoch: 1, AfterIndex: 1}}, frameCount: 3, expected: possible},
		"awaited gateway": {checks: awaitsGateway, frameCount: 3, expected: possible},
		"awaited node":    {checks: newChecks(onlyTable, metadata.Unreported{Nodes: 1}), frameCount: 3, expected: possible},
		"dropped table":   {checks: newChecks([]api.TableID{9}, metadata.Unreported{Nodes: 1}), frameCount: 3},
		"awaited gateway after clean stops": {
			checks: newChecks(onlyTable, metadata.Unreported{GatewayIDs: gatewayIDs, FollowsCleanStops: true}), frameCount: 3,
		},
		"log ends at the fork": {
			checks: awaitsGateway, frameCount: 1, expected: []metadata.Loss{{Epoch: 1, AfterIndex: 1, Tables: onlyTable}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, earlier := newFailoverStates(t)
			state := new(*earlier)
			state.Version++
			state.LossChecks, state.PendingLosses = test.checks, test.pending
			logged := frames[:test.frameCount]

			_, losses := recoverRows(t, writeSurvivor(t, state, "b1", appendFrames(logged...)))
			require.Equal(t, test.expected, selectEpochLosses(losses, 1), "recover")

			data := openStoreWithFrames(t, logged)
			require.Equal(t, test.expected, selectEpochLosses(listRestoredLosses(t, state, data), 1), "backup")

			// The catalog in force at the restore point is earlier, so only the latest one has the pending losses.
			archived, _ := catalogHistory{{State: earlier}, {State: state}}.deriveState(data,
				func(catalog archive.Catalog) bool { return catalog.State == earlier })
			require.Equal(t, test.expected, selectEpochLosses(listRestoredLosses(t, archived, data), 1), "archive")
		})
	}
}

// The state of a1 has the fence, so the recovery merges the write at 1:2, which the lift had not found.
func TestRecoveryOmitsAMergedWriteFromTheRecordOfALossCheck(t *testing.T) {
	t.Parallel()
	fenced, lifted := newFailoverStates(t)
	lifted.LossChecks = []metadata.LossCheck{{
		Loss: metadata.Loss{Epoch: 1, AfterIndex: 1, Tables: onlyTable}, Unreported: metadata.Unreported{Nodes: 1},
	}}
	common := newFrame(1, 1, "common")
	rows, losses := recoverRows(t, writeSurvivor(t, lifted, "b1", appendFrames(common, newCatalogFrame(2, 2, onlyTable))),
		writeSurvivor(t, fenced, "a1", appendFrames(common, newFrame(1, 2, "orphan"))))
	require.Equal(t, []string{"common@1:1", "orphan@1:2"}, rows)
	require.Equal(t, []metadata.Loss{{Epoch: 1, AfterIndex: 2, Tables: onlyTable}}, selectEpochLosses(losses, 1))
}
