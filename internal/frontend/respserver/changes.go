package respserver

import (
	"bytes"
	"context"
	"math/bits"
	"strconv"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/service"
)

// maxLibraryBlock is below go-redis's default read timeout, which is 3 or 5 s, depending on its release.
const maxLibraryBlock = 2 * time.Second

// hasDefaultReplyTimeout takes the LIB-NAME of CLIENT SETINFO. go-redis extends its timeout only for the blocking
// commands of Redis, so it gets an empty page where it would report an I/O timeout.
func hasDefaultReplyTimeout(libraryName []byte) bool {
	return bytes.HasPrefix(libraryName, []byte("go-redis"))
}

// parsePartitionGroup reads what a router adds to PARTITION: [MASK bits [ACKNOWLEDGE position ...]].
func parsePartitionGroup(p *argumentParser, request *api.ChangesRequest) {
	if !p.acceptOption("MASK") {
		return
	}
	text := p.readBytes("mask")
	mask, err := strconv.ParseUint(string(text), 16, 64)
	if maxBitCount := request.Partition.Count - request.Partition.Index; err != nil || mask == 0 || bits.Len64(mask) > maxBitCount {
		p.fail("invalid partition mask %.32q: expected 1 to %d bits in hexadecimal", text, min(maxBitCount, api.PartitionGroupSize))
	}
	request.PartitionMask = mask
	if !p.acceptOption("ACKNOWLEDGE") {
		return
	}
	request.Acknowledged = new([api.PartitionGroupSize]api.Position)
	for offset := range request.GetPartitions().ListOffsets {
		position := p.readPosition("acknowledged position")
		if position.Index == 0 || request.After.Less(position) {
			p.fail("acknowledged position %v is 0:0, or follows the command's position %v", position, request.After)
		}
		request.Acknowledged[offset] = position
	}
}

func runChanges(d *dispatcher, access service.Access, _ [][]byte) ([]byte, error) {
	d.parser.reset(d.arguments)
	request := parseChanges(&d.parser)
	if err := d.parser.finish(changesSyntax); err != nil {
		return nil, err
	}
	c := d.connection
	if c.hasReplyTimeout && request.Block <= api.MaxChangesBlock {
		request.Block = min(request.Block, maxLibraryBlock)
	}
	d.runConcurrently(pageWeight, func(ctx context.Context, protocol resp.Protocol, answer answerFunc) {
		page, turn, err := access.ReadChanges(ctx, request)
		size := page.EstimateSize()
		answer(err, encodeChanges(protocol, &page)...)
		access.FinishTurn(turn, size, func() bool { return c.chargedBytes.Load()+c.socket.backlogBytes.Load() == 0 })
	})
	return nil, nil
}
