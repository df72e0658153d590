package respserver

import (
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/service"
)

func appendLosses(buffer []byte, protocol resp.Protocol, losses []service.Loss) []byte {
	buffer = resp.AppendArrayHeader(buffer, len(losses))
	for _, loss := range losses {
		fieldCount := 4
		for _, isPresent := range []bool{
			loss.LastIndex != 0, loss.LastEpoch != 0, len(loss.ForeignEpochs) > 0, loss.Next != "", loss.Time != 0, loss.Possible,
		} {
			if isPresent {
				fieldCount++
			}
		}
		if loss.UndecidedCount != 0 {
			fieldCount += 2
		}
		buffer = appendIntegerField(resp.AppendMapHeader(buffer, protocol, fieldCount), "epoch", int64(loss.Epoch))
		buffer = appendIntegerField(buffer, "after_index", int64(loss.AfterIndex))
		buffer = resp.AppendCommand(resp.AppendBulk(buffer, "tables"), loss.Tables...)
		buffer = appendTextField(buffer, "state", loss.State)
		if loss.LastIndex != 0 {
			buffer = appendIntegerField(buffer, "last_index", int64(loss.LastIndex))
		}
		if loss.LastEpoch != 0 {
			buffer = appendIntegerField(buffer, "last_epoch", int64(loss.LastEpoch))
		}
		if len(loss.ForeignEpochs) > 0 {
			buffer = resp.AppendArrayHeader(resp.AppendBulk(buffer, "foreign_epochs"), len(loss.ForeignEpochs))
			for _, epochs := range loss.ForeignEpochs {
				buffer = resp.AppendInteger(resp.AppendInteger(resp.AppendArrayHeader(buffer, 2), int64(epochs[0])), int64(epochs[1]))
			}
		}
		if loss.Next != "" {
			buffer = appendTextField(buffer, "next", loss.Next)
		}
		if loss.Time != 0 {
			buffer = appendIntegerField(buffer, "time", loss.Time)
		}
		if loss.Possible {
			buffer = appendFlagField(buffer, "possible", true)
		}
		if loss.UndecidedCount != 0 {
			buffer = appendIntegerField(buffer, "undecided_count", int64(loss.UndecidedCount))
			buffer = resp.AppendArrayHeader(resp.AppendBulk(buffer, "undecided"), len(loss.Undecided))
			for _, position := range loss.Undecided {
				buffer = appendPosition(buffer, position)
			}
		}
	}
	return buffer
}

// ParseLosses decodes a reply to LOSSES.
func ParseLosses(reply resp.Value) ([]service.Loss, error) {
	losses := []service.Loss{}
	for _, element := range reply.Elements {
		loss := service.Loss{
			Epoch: uint64(element.GetField("epoch").Integer), AfterIndex: uint64(element.GetField("after_index").Integer),
			LastIndex: uint64(element.GetField("last_index").Integer), State: element.GetField("state").GetText(),
			LastEpoch: uint64(element.GetField("last_epoch").Integer), Next: element.GetField("next").GetText(),
			Time: element.GetField("time").Integer, Possible: element.GetField("possible").Integer != 0,
			UndecidedCount: int(element.GetField("undecided_count").Integer), Tables: []string{},
		}
		for _, table := range element.GetField("tables").Elements {
			loss.Tables = append(loss.Tables, table.GetText())
		}
		for _, epochs := range element.GetField("foreign_epochs").Elements {
			if len(epochs.Elements) != 2 {
				return nil, fmt.Errorf("a node's reply to LOSSES has a range of %d epochs, expected 2", len(epochs.Elements))
			}
			first, last := epochs.Elements[0].Integer, epochs.Elements[1].Integer
			loss.ForeignEpochs = append(loss.ForeignEpochs, [2]uint64{uint64(first), uint64(last)})
		}
		for _, text := range element.GetField("undecided").Elements {
			position, err := api.ParsePosition(text.GetText())
			if err != nil {
				return nil, fmt.Errorf("a node's reply to LOSSES is invalid: %w", err)
			}
			loss.Undecided = append(loss.Undecided, position)
		}
		losses = append(losses, loss)
	}
	return losses, nil
}
