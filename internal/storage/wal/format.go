package wal

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// Segment format, version 1. Integers are little-endian u64, and a position is an epoch and an index.
//
//	block 0:  checksum | magic | version | sequence | salt | end | last position | zeros
//	record:   header checksum | payload checksum | payload size | append offset | previous sequence |
//	          before position | frames | zeros up to a block boundary
//
// Records start on block boundaries, so no write touches a block that holds synced bytes. The header
// checksum is seeded with the segment's salt and the record's offset. Each use of a file has a new
// salt and writes each offset at most once, so a stale record is never valid.
const (
	formatVersion     = 1
	segmentMagic      = 0x474f4c4554415251 // "QRATELOG"
	blockBytes        = 4096
	fileHeaderBytes   = 64
	recordHeaderBytes = 56
	// targetRecordBytes splits a large append, so that a read verifies little more than it returns.
	targetRecordBytes = 256 << 10
	maxPayloadBytes   = targetRecordBytes + logentry.MaxFrameBytes
)

type fileHeader struct {
	// sequence is the number in the file's name: a segment's sequence or an orphan log's epoch.
	sequence uint64
	salt     uint64
	// end is the size that the file had when it got its name, or 0 in a segment of release 0.1.0. last is set
	// only in orphan logs, which are immutable.
	end  int64
	last api.Position
}

type recordHeader struct {
	payloadChecksum uint64
	payloadBytes    int
	// appendOffset is where this record's write began. Everything below it was synced earlier, which
	// distinguishes damage from a torn tail.
	appendOffset int64
	// previousSequence is the segment that precedes this one in the log; 0 if there is none.
	previousSequence uint64
	// before is the position that precedes the record's first frame.
	before api.Position
}

func (h *recordHeader) getPaddedBytes() int {
	return roundUpToBlock(recordHeaderBytes + h.payloadBytes)
}

func roundUpToBlock(size int) int { return (size + blockBytes - 1) &^ (blockBytes - 1) }

// allocateAligned returns a zeroed buffer whose address is valid for direct I/O.
func allocateAligned(size int) []byte {
	buffer := make([]byte, size+blockBytes)
	padding := int(-uintptr(unsafe.Pointer(&buffer[0])) & (blockBytes - 1))
	return buffer[padding : padding+size : padding+size]
}

// putFields writes fields after the first 8 bytes of buffer, and their checksum into those bytes.
func putFields(buffer []byte, seed uint64, fields ...uint64) {
	for i, field := range fields {
		binary.LittleEndian.PutUint64(buffer[8+8*i:], field)
	}
	binary.LittleEndian.PutUint64(buffer, xxh3.HashSeed(buffer[8:8+8*len(fields)], seed))
}

func getField(buffer []byte, index int) uint64 { return binary.LittleEndian.Uint64(buffer[8+8*index:]) }

func hasValidChecksum(buffer []byte, seed uint64) bool {
	return binary.LittleEndian.Uint64(buffer) == xxh3.HashSeed(buffer[8:], seed)
}

func encodeFileHeader(h fileHeader) []byte {
	block := allocateAligned(blockBytes)
	putFields(block, 0, segmentMagic, formatVersion, h.sequence, h.salt, uint64(h.end), h.last.Epoch, h.last.Index)
	return block
}

func parseFileHeader(block []byte, expectedSequence uint64) (fileHeader, error) {
	if len(block) < fileHeaderBytes || !hasValidChecksum(block[:fileHeaderBytes], 0) ||
		getField(block, 0) != segmentMagic {
		return fileHeader{}, fmt.Errorf("%w: invalid file header", storage.ErrLogCorrupt)
	}
	if version := getField(block, 1); version != formatVersion {
		return fileHeader{}, fmt.Errorf("unsupported format version %d, expected %d", version, formatVersion)
	}
	header := fileHeader{
		sequence: getField(block, 2), salt: getField(block, 3), end: int64(getField(block, 4)),
		last: api.Position{Epoch: getField(block, 5), Index: getField(block, 6)},
	}
	if header.sequence != expectedSequence {
		return fileHeader{}, fmt.Errorf("%w: header has sequence %d, expected %d", storage.ErrLogCorrupt, header.sequence,
			expectedSequence)
	}
	return header, nil
}

func parseRecordHeader(data []byte, salt uint64, offset int64) (recordHeader, bool) {
	if len(data) < recordHeaderBytes || !hasValidChecksum(data[:recordHeaderBytes], salt+uint64(offset)) ||
		getField(data, 1) > maxPayloadBytes {
		return recordHeader{}, false
	}
	return recordHeader{
		payloadChecksum: getField(data, 0), payloadBytes: int(getField(data, 1)), appendOffset: int64(getField(data, 2)),
		previousSequence: getField(data, 3), before: getPrecedingPosition(data),
	}, true
}

// getPrecedingPosition returns recordHeader.before of the record that starts data, without verifying it.
func getPrecedingPosition(data []byte) api.Position {
	return api.Position{Epoch: getField(data, 4), Index: getField(data, 5)}
}

func setPrecedingPosition(data []byte, position api.Position) {
	binary.LittleEndian.PutUint64(data[8+8*4:], position.Epoch)
	binary.LittleEndian.PutUint64(data[8+8*5:], position.Index)
}

// splitRecord returns how many of frames belong in the next record, and their size.
func splitRecord(frames []logentry.Frame) (frameCount, payloadBytes int) {
	for frameCount < len(frames) && payloadBytes < targetRecordBytes {
		payloadBytes += len(frames[frameCount].Data)
		frameCount++
	}
	return frameCount, payloadBytes
}

// measureRecords returns the size of recordEncoder.encode's output for frames.
func measureRecords(frames []logentry.Frame) int {
	size := 0
	for size == 0 || len(frames) > 0 {
		frameCount, payloadBytes := splitRecord(frames)
		size = size + roundUpToBlock(recordHeaderBytes+payloadBytes)
		frames = frames[frameCount:]
	}
	return size
}

// recordEncoder reuses its buffers: the results of encode are valid until its next call.
type recordEncoder struct {
	buffer []byte
	points []indexPoint
}

// encode returns the records that append frames to target, and an index point for each. Without
// frames it returns one empty record.
func (e *recordEncoder) encode(target *segment, frames []logentry.Frame) ([]byte, []indexPoint) {
	size := measureRecords(frames)
	if size > len(e.buffer) {
		e.buffer = allocateAligned(roundUpToBlock(size + size/4))
	}
	e.points = e.points[:0]
	before := target.last
	for start := 0; start < size; {
		frameCount, payloadBytes := splitRecord(frames)
		record := e.buffer[start : start+roundUpToBlock(recordHeaderBytes+payloadBytes)]
		payload := record[recordHeaderBytes:recordHeaderBytes]
		for i := range frameCount {
			payload = append(payload, frames[i].Data...)
		}
		clear(record[recordHeaderBytes+payloadBytes:])
		offset := target.end + int64(start)
		putFields(record, target.salt+uint64(offset),
			xxh3.Hash(payload), uint64(payloadBytes), uint64(target.end), target.previousSequence, before.Epoch, before.Index)
		e.points = append(e.points, indexPoint{before.Index, offset})
		if frameCount > 0 {
			before = frames[frameCount-1].Last()
		}
		start = start + len(record)
		frames = frames[frameCount:]
	}
	return e.buffer[:size], e.points
}
