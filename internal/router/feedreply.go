package router

import (
	"cmp"
	"errors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/background"
	"github.com/tervola/quorate/internal/codec/resp"
)

// changesPerYield is about 100 µs of decoding. On a saturated router, each yield waits behind every other consumer's.
const changesPerYield = 64

var errInvalidChanges = errors.New("the node's reply to CHANGES is invalid")

// readChangesReply returns an error reply, or else sets page. It decodes one change at a time: as a resp.Value, a page of
// small rows has several times its size, and the garbage of consumers that are far behind would delay all others.
func readChangesReply(reader *resp.Reader, page *api.ChangesPage) (resp.Value, error) {
	elementCount, isAggregate, err := reader.EnterAggregate()
	if err == nil && !isAggregate {
		var reply resp.Value
		if reply, err = reader.ReadValue(); err != nil || reply.Type == resp.TypeError {
			return reply, err
		}
	}
	var decoded api.ChangesPage
	hasNext := false
	for ; err == nil && elementCount >= 2; elementCount -= 2 {
		var value resp.Value
		switch value, err = reader.ReadValue(); string(value.Bytes) {
		case "changes":
			decoded.Changes, err = readChanges(reader)
		case "next":
			value, err = reader.ReadValue()
			hasNext = decoded.Next.UnmarshalText(value.Bytes) == nil
		default:
			if err == nil {
				_, err = reader.ReadValue()
			}
		}
	}
	if err != nil || elementCount != 0 || !hasNext {
		return resp.Value{}, cmp.Or(err, errInvalidChanges)
	}
	*page = decoded
	return resp.Value{}, nil
}

func readChanges(reader *resp.Reader) ([]api.Change, error) {
	count, isAggregate, err := reader.EnterAggregate()
	if !isAggregate {
		return nil, cmp.Or(err, errInvalidChanges)
	}
	changes := make([]api.Change, 0, min(count, api.DefaultPageLimit))
	for i := range count {
		if i%changesPerYield == changesPerYield-1 {
			background.Yield()
		}
		element, err := reader.ReadValue()
		if err != nil {
			return nil, err
		}
		change, err := decodeChange(element)
		if err != nil {
			return nil, errors.Join(errInvalidChanges, err)
		}
		changes = append(changes, change)
	}
	return changes, nil
}

// decodeChange returns a change that stays valid after the next read.
func decodeChange(element resp.Value) (change api.Change, err error) {
	change.Table = element.GetField("table").GetText()
	change.Delete = string(element.GetField("operation").Bytes) == "delete"
	change.Key, change.Value = element.GetField("key").DetachBytes(), element.GetField("value").DetachBytes()
	change.UnixMillis, change.ExpiresAt = element.GetField("time").Integer, element.GetField("expires_at").Integer
	change.User, change.Error = element.GetField("user").GetText(), element.GetField("error").GetText()
	err = cmp.Or(change.Position.UnmarshalText(element.GetField("position").Bytes),
		change.Version.UnmarshalText(element.GetField("version").Bytes))
	return change, err
}
