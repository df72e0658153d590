package respserver

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/background"
	"github.com/tervola/quorate/internal/codec/resp"
)

// pageEncoder builds the reply to CHANGES in short steps. A large value becomes a part of its own, and is not copied.
type pageEncoder struct {
	protocol resp.Protocol
	parts    [][]byte
	// buffer follows parts. Its array also holds the earlier parts that are no values.
	buffer []byte
}

// encodeChanges returns the reply in consecutive parts, which may alias page.
func encodeChanges(protocol resp.Protocol, page *api.ChangesPage) [][]byte {
	copiedBytes := page.EstimateSize()
	isSmall := copiedBytes <= api.SmallPageBytes // Its reader has just yielded.
	for i := range page.Changes {
		if valueBytes := len(page.Changes[i].Value); valueBytes >= writeSizeBytes {
			copiedBytes -= valueBytes
		}
	}
	buffer := resp.AppendMapHeader(make([]byte, 0, copiedBytes), protocol, 2)
	buffer = resp.AppendArrayHeader(resp.AppendBulk(buffer, "changes"), len(page.Changes))
	encoder := pageEncoder{protocol: protocol, buffer: buffer}
	for i := range page.Changes {
		if !isSmall {
			background.Yield()
		}
		encoder.addChange(&page.Changes[i])
	}
	return append(encoder.parts, appendPositionField(encoder.buffer, "next", page.Next))
}

func (e *pageEncoder) addChange(change *api.Change) {
	buffer := resp.AppendMapHeader(e.buffer, e.protocol, 10+min(len(change.Error), 1))
	buffer = appendPositionField(buffer, "position", change.Position)
	buffer = appendPositionField(buffer, "version", change.Version)
	buffer = appendTextField(buffer, "table", change.Table)
	buffer = appendTextField(buffer, "operation", change.GetOperation())
	buffer = appendTextField(buffer, "key", change.Key)
	buffer = resp.AppendBulk(buffer, "value")
	switch {
	case !change.HasValue():
		buffer = resp.AppendNull(buffer, e.protocol)
	case len(change.Value) < writeSizeBytes:
		buffer = resp.AppendBulk(buffer, change.Value)
	default:
		buffer = resp.AppendBulkHeader(buffer, len(change.Value))
		e.parts = append(e.parts, buffer, change.Value)
		buffer = append(buffer[len(buffer):], "\r\n"...)
	}
	buffer = appendIntegerField(buffer, "time", change.UnixMillis)
	buffer = appendOptionalText(resp.AppendBulk(buffer, "user"), e.protocol, change.User)
	buffer = resp.AppendBulk(buffer, "expires_at")
	if change.ExpiresAt == 0 {
		buffer = resp.AppendNull(buffer, e.protocol)
	} else {
		buffer = resp.AppendInteger(buffer, change.ExpiresAt)
	}
	buffer = appendFlagField(buffer, "expired", change.IsExpiry())
	if change.Error != "" {
		buffer = appendTextField(buffer, "error", change.Error)
	}
	e.buffer = buffer
}
