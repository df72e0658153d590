package datadir

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/tervola/quorate/internal/api"
)

const divergenceName = "divergence"

// Divergence describes set-aside files with committed entries outside the history of a cluster. It is kept from before
// they are moved until that cluster has the loss records. Its file has the layout of Origin's.
type Divergence struct {
	ClusterID string
	// EpochEnds holds the files' last position in each epoch.
	EpochEnds []api.Position
}

func (d *Directory) getDivergencePath() string { return filepath.Join(d.Path, divergenceName) }

// ReadDivergence returns the zero Divergence if the file is absent or damaged.
func (d *Directory) ReadDivergence() (divergence Divergence, err error) {
	data, err := os.ReadFile(d.getDivergencePath())
	if errors.Is(err, os.ErrNotExist) {
		return Divergence{}, nil
	}
	if encoded, isIntact := cutChecksum(data); err == nil && isIntact {
		err = json.Unmarshal(encoded, &divergence)
	}
	return divergence, err
}

// WriteDivergence replaces the file atomically and durably.
func (d *Directory) WriteDivergence(divergence Divergence) error {
	return writeChecksummed(d.getDivergencePath(), divergence)
}

// RemoveDivergence deletes the file.
func (d *Directory) RemoveDivergence() error { return os.Remove(d.getDivergencePath()) }
