package admin

import (
	"errors"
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
		command = metadata.Command{DeleteLostWrites: argument.Epoch}
	}
	return c.commitCommand(strconv.FormatUint(argument.Epoch, 10), command)
}
