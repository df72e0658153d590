package admin

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func (c *call) acknowledgeLosses(argument api.EpochArgument) (api.CatalogChange, error) {
	if argument.Epoch == 0 {
		return api.CatalogChange{}, errors.New("epoch is required")
	}
	command := metadata.Command{AcknowledgeLosses: argument.Epoch}
	if argument.DeleteWrites {
		if later := findDependentLoss(c.GetState(), argument.Epoch); later != 0 {
			return api.CatalogChange{}, fmt.Errorf("the resubmission of epoch %d needs the list of epoch %d, to tell its "+
				"writes from newer ones: acknowledge epoch %d first, with --delete-writes if its loss is only possible",
				later, argument.Epoch, later)
		}
		command = metadata.Command{DeleteLostWrites: argument.Epoch}
	}
	return c.commitCommand(strconv.FormatUint(argument.Epoch, 10), command)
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
