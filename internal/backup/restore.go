package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/store"
)

// Restore verifies the backup in directory and makes target the first node of a new cluster.
func Restore(ctx context.Context, directory string, target *Target) (*Result, error) {
	m, err := ReadManifest(directory)
	if err != nil {
		return nil, err
	}
	result := &Result{Position: m.Checkpoint.Applied}
	for _, fence := range m.State.Fences {
		result.Losses = append(result.Losses, control.Loss{Epoch: fence.Epoch, AfterIndex: fence.AfterIndex, Tables: fence.GetTables()})
	}
	result.Losses = append(result.Losses, listTailLosses(m.State, result.Position)...)
	if err := result.deriveState(m.State, target); err != nil {
		return nil, err
	}
	file, err := os.Open(filepath.Join(directory, dataName))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	err = target.createNode(ctx, result, func(data *store.Store) error {
		if info, err := file.Stat(); err != nil || info.Size() != m.Checkpoint.GetSize() {
			return errors.Join(fmt.Errorf("%w: %s does not have %d bytes", ErrDamaged, dataName, m.Checkpoint.GetSize()), err)
		}
		hash := sha256.New()
		return target.installCheckpoint(ctx, data, m.Checkpoint, io.TeeReader(file, hash), func() error {
			if hex.EncodeToString(hash.Sum(nil)) != m.DataSHA256 {
				return fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, dataName)
			}
			return nil
		})
	})
	return result, errors.Join(err, file.Close())
}
