package wal

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// RecordLocation is the range of a file that a record's header and payload occupy.
type RecordLocation struct {
	Path         string
	Offset, Size int64
}

// LocateLastRecord finds the last record of the closed log in directory, so that a test can damage it. Segments whose
// paths sort after the result's are empty spares.
func LocateLastRecord(directory string) (last RecordLocation, err error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return last, err
	}
	for _, file := range slices.Backward(entries) {
		var sequence uint64
		if _, err := fmt.Sscanf(file.Name(), "%d."+segmentExtension, &sequence); err != nil {
			continue
		}
		path := filepath.Join(directory, file.Name())
		data, err := os.ReadFile(path)
		if err != nil {
			return last, err
		}
		header, err := parseFileHeader(data, sequence)
		for offset := int64(blockBytes); err == nil && offset < int64(len(data)); {
			record, isValid := parseRecordHeader(data[offset:], header.salt, offset)
			if !isValid {
				break
			}
			last = RecordLocation{path, offset, int64(recordHeaderBytes + record.payloadBytes)}
			offset += int64(record.getPaddedBytes())
		}
		if last.Path != "" {
			return last, nil
		}
	}
	return last, fmt.Errorf("the log in %s has no record", directory)
}
