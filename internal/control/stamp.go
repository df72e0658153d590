package control

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/metadata"
)

type stampTable [api.MaxMembers]metadata.Stamp

type nodeStamp struct {
	node  api.NodeID
	stamp metadata.Stamp
}

// appendTo appends a count and the nonzero stamps of nodes.
func (t *stampTable) appendTo(buffer []byte, nodes api.NodeSet) []byte {
	countOffset := len(buffer)
	buffer = append(buffer, 0)
	for node := range nodes.All() {
		if stamp := t[node]; stamp.Run != 0 {
			buffer = appendUints(append(buffer, byte(node)), stamp.Run, stamp.Counter)
			buffer[countOffset]++
		}
	}
	return buffer
}

// readStamps appends what appendTo wrote to stamps.
func readStamps(reader *wire.Reader, stamps []nodeStamp) []nodeStamp {
	for range reader.Count(3) {
		stamps = append(stamps, nodeStamp{readNode(reader), metadata.Stamp{Run: reader.Uint(), Counter: reader.Uint()}})
	}
	return stamps
}
