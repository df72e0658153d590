package datadir

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/tervola/quorate/internal/storage/diskio"
)

const clockName = "clock"

// ClockAnchor relates the wall clock to the machine's uptime, which no one can set. Its file has the format of
// Origin's.
type ClockAnchor struct {
	// BootID names one boot of one machine.
	BootID string
	// BootUnixMicros is the wall time minus the uptime, when a node first ran in that boot.
	BootUnixMicros int64
}

// GetClockAnchorPath returns the file of the ClockAnchor.
func (d *Directory) GetClockAnchorPath() string { return d.getCurrentPath(clockName) }

// ReadClockAnchor returns the zero ClockAnchor if the file is absent or damaged.
func (d *Directory) ReadClockAnchor() (ClockAnchor, error) {
	data, err := diskio.ReadChecksummedFile(d.GetClockAnchorPath())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return ClockAnchor{}, err
	}
	var anchor ClockAnchor
	if encoded, isIntact := cutChecksum(data); !isIntact || json.Unmarshal(encoded, &anchor) != nil {
		return ClockAnchor{}, nil
	}
	return anchor, nil
}

// WriteClockAnchor replaces the file atomically and durably.
func (d *Directory) WriteClockAnchor(anchor ClockAnchor) error {
	return writeChecksummed(d.GetClockAnchorPath(), anchor)
}
