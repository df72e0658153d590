package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/diskio"
)

const recoveryName, nextControlName = "recovery", "control-next"

// Recovery marks a directory whose log and store `recover --in-place` has begun to change. They no longer belong to the
// old cluster, so no node starts from them until the command has finished. Its file has the layout of Origin's.
type Recovery struct {
	// ClusterID is that of the old cluster.
	ClusterID string
	// Position is the end of the old log, and MergeEpoch the epoch of the frames that the command appends to it.
	Position   api.Position
	MergeEpoch uint64
	// Losses holds what the command has found. After the change, the files no longer show it.
	Losses []metadata.Loss
}

// ReadRecovery returns nil unless a recovery was interrupted.
func (d *Directory) ReadRecovery() (*Recovery, error) {
	path := d.getCurrentPath(recoveryName)
	data, err := diskio.ReadChecksummedFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	recovery := &Recovery{}
	if encoded, isIntact := cutChecksum(data); !isIntact || json.Unmarshal(encoded, recovery) != nil {
		return nil, fmt.Errorf("file %s is damaged; recover from another survivor", path)
	}
	return recovery, nil
}

// CheckNoRecovery returns an error if a recovery was interrupted.
func (d *Directory) CheckNoRecovery() error {
	recovery, err := d.ReadRecovery()
	if recovery != nil {
		return fmt.Errorf("`quorate recover --in-place` was interrupted in %s; run it again", d.Path)
	}
	return err
}

// BeginRecovery writes the mark.
func (d *Directory) BeginRecovery(recovery Recovery) error {
	return writeChecksummed(d.getCurrentPath(recoveryName), recovery)
}

// ChangeCluster gives the log and the store to the node called name of the cluster clusterID, and sets aside the files
// that describe the old cluster. createControl, unless it is nil, writes new control records to the directory at path.
func (d *Directory) ChangeCluster(clusterID, name string, createControl func(path string) error) error {
	nextPath := d.getCurrentPath(nextControlName)
	err := os.RemoveAll(nextPath)
	if err == nil && createControl != nil {
		err = createControl(nextPath)
	}
	rejected := d.PrepareRejected(Reason{
		Cause: "`quorate recover` gave this node's data to cluster " + clusterID, IsClusterChange: true,
	})
	for _, path := range []string{GetCatalogPath(d.Path), GetHistoryPath(d.Path), GetControlPath(d.Path)} {
		if err == nil {
			err = rejected.Move(path)
		}
	}
	if err == nil && createControl != nil {
		err = renameDurably(nextPath, GetControlPath(d.Path))
	}
	if err == nil {
		err = d.WriteOrigin(Origin{ClusterID: clusterID, Name: name, Generation: rand.Uint64()})
	}
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(d.getCurrentPath(recoveryName)), syncDirectory(d.getCurrentPath("")))
}
