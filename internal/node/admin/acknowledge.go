package admin

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/lostwrites"
)

func (c *call) acknowledgeLosses(argument api.EpochArgument) (api.CatalogChange, error) {
	if argument.Epoch == 0 {
		return api.CatalogChange{}, errors.New("epoch is required")
	}
	command, err := c.buildAcknowledgement(argument)
	if err != nil {
		return api.CatalogChange{}, err
	}
	return c.commitCommand(strconv.FormatUint(argument.Epoch, 10), command)
}

// buildAcknowledgement returns a command that keeps the tombstones if the epoch's list awaits a report.
func (c *call) buildAcknowledgement(argument api.EpochArgument) (metadata.Command, error) {
	state, epoch := c.GetState(), argument.Epoch
	if argument.DeleteWrites {
		if later := findDependentLoss(state, epoch); later != 0 {
			return metadata.Command{}, fmt.Errorf("the resubmission of epoch %d needs the list of epoch %d, to tell its "+
				"writes from newer ones: acknowledge epoch %d first, with --delete-writes if its list awaits a report",
				later, epoch, later)
		}
		return metadata.Command{DeleteLostWrites: epoch}, nil
	}
	loss := metadata.FindElement(state.Losses, func(loss *metadata.Loss) bool { return loss.Epoch == epoch && loss.AllowsResubmission() })
	if loss == nil || state.GetClusterVersion() < api.ClusterVersion6 {
		return metadata.Command{AcknowledgeLosses: epoch}, nil
	}
	reportCount, err := lostwrites.CountReports(c.ctx, c.Cluster, loss)
	if reportCount == len(loss.Gateways) {
		return metadata.Command{AcknowledgeLosses: epoch}, err
	}
	return metadata.Command{DeferLossWarning: &metadata.DeferLossWarning{Epoch: epoch, ReportCount: reportCount}}, err
}

// findDependentLoss returns a later epoch whose writes to the tables of epoch's list may yet be resubmitted, or 0.
func findDependentLoss(state *metadata.State, epoch uint64) uint64 {
	sharesTable := func(tables []api.TableID) bool {
		return slices.ContainsFunc(state.Losses, func(loss metadata.Loss) bool {
			isListed := func(table api.TableID) bool { return slices.Contains(loss.Tables, table) }
			return loss.Epoch == epoch && loss.IsListed && slices.ContainsFunc(tables, isListed)
		})
	}
	for _, later := range state.ListPossibleLosses() {
		if later.Epoch > epoch && later.AllowsResubmission() && sharesTable(later.Tables) {
			return later.Epoch
		}
	}
	for _, later := range state.Fences {
		if later.Epoch > epoch && sharesTable(append(later.GetTables(), state.ListUnverifiedTables(&later)...)) {
			return later.Epoch
		}
	}
	return 0
}
