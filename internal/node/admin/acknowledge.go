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
	return c.commitCommand(strconv.FormatUint(argument.Epoch, 10), metadata.Command{AcknowledgeLosses: argument.Epoch})
}
