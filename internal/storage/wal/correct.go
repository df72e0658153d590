package wal

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// A record may be the only copy of an acknowledged write, and no later record can be merged without it. So a
// header or payload with one wrong byte is corrected: its 64-bit checksum identifies the original among the
// candidates. The correction is written back, which changes one sector and therefore cannot be torn.
//
// Only Open and Inspection correct. While the log is open, a file can be recycled between a read and the write.

// correctHeader repairs the first size bytes of block, which is at offset of the file at path.
func (d *directory) correctHeader(path string, block []byte, offset int64, size int, seed uint64) error {
	isValid := func() bool { return hasValidChecksum(block[:size], seed) }
	// Unwritten space is zero, and no header is one byte away from that. The search would cost 255 hashes a byte.
	isWritten := func(value byte) bool { return value != 0 }
	if len(block) < blockBytes || !slices.ContainsFunc(block[:size], isWritten) {
		return nil
	}
	if isValid() || !logentry.CorrectByte(block[:size], isValid) {
		return nil
	}
	return d.writeCorrection(path, block, offset)
}

// readCorrectedHeader is readRecordHeader after correcting the header.
func (d *directory) readCorrectedHeader(
	reader *segmentReader, source *segment, offset int64,
) (recordHeader, bool, error) {
	block, err := reader.readBytes(offset, blockBytes)
	if err == nil {
		err = d.correctHeader(source.path, block, offset, recordHeaderBytes, source.salt+uint64(offset))
	}
	header, isValid := parseRecordHeader(block, source.salt, offset)
	return header, isValid, err
}

// readCorrectedRecord is readRecord after correcting the record.
func (d *directory) readCorrectedRecord(
	reader *segmentReader, source *segment, offset int64,
) ([]logentry.Frame, recordHeader, error) {
	frames, header, err := reader.readRecord(source, offset)
	if !errors.Is(err, storage.ErrCorrupt) {
		return frames, header, err
	}
	header, isValid, err := d.readCorrectedHeader(reader, source, offset)
	if err == nil && isValid {
		err = d.correctPayload(reader, source.path, offset, &header)
	}
	if err != nil {
		return nil, header, err
	}
	return reader.readRecord(source, offset)
}

func (d *directory) correctPayload(reader *segmentReader, path string, offset int64, header *recordHeader) error {
	record, err := reader.readBytes(offset, header.getPaddedBytes())
	if err != nil || len(record) < header.getPaddedBytes() {
		return err
	}
	payload := record[recordHeaderBytes:][:header.payloadBytes]
	isValid := func() bool { return xxh3.Hash(payload) == header.payloadChecksum }
	original := slices.Clone(record)
	if isValid() || !logentry.CorrectFrames(payload, isValid) {
		return nil
	}
	start := 0
	for slices.Equal(record[start:][:blockBytes], original[start:][:blockBytes]) {
		start += blockBytes
	}
	return d.writeCorrection(path, record[start:][:blockBytes], offset+int64(start))
}

// writeCorrection leaves the file as it is on a full disk, where a log must still open.
func (d *directory) writeCorrection(path string, block []byte, offset int64) error {
	file, err := d.openForWriting(path)
	if err == nil {
		err = errors.Join(writeThenSync(file, block, offset), file.Close())
	}
	if diskio.IsOutOfSpace(err) {
		return nil
	}
	if err == nil && d.onCorrection != nil {
		d.onCorrection(path, offset)
	}
	return err
}
