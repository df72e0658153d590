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

	"github.com/klauspost/compress/zstd"

	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// Restore verifies the backup in directory and makes target the first node of a new cluster.
func Restore(ctx context.Context, directory string, target *Target) (*Result, error) {
	m, err := ReadManifest(directory)
	if err != nil {
		return nil, err
	}
	result := &Result{Position: m.Checkpoint.Applied}
	for _, fence := range m.State.Fences {
		result.Losses = append(result.Losses, metadata.Loss{Epoch: fence.Epoch, AfterIndex: fence.AfterIndex, Tables: fence.GetTables()})
	}
	result.Losses = append(result.Losses, listTailLosses(m.State, result.Position)...)
	// The first derivation validates target before the copy.
	if err := result.deriveState(m.State, target); err != nil {
		return nil, err
	}
	file, err := os.Open(filepath.Join(directory, dataName))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	err = target.createNode(ctx, result, func(data *kvstore.Store) error {
		if err := target.loadData(ctx, data, m, file); err != nil {
			return err
		}
		if err := result.addSuspendedLosses(data, m); err != nil {
			return err
		}
		return result.deriveState(m.State, target)
	})
	return result, errors.Join(err, file.Close())
}

// loadData verifies file, the store.data of m, and copies it into data.
func (t *Target) loadData(ctx context.Context, data *kvstore.Store, m *Manifest, file *os.File) error {
	if info, err := file.Stat(); err != nil || info.Size() != m.Checkpoint.GetSize() {
		sizeErr := fmt.Errorf("%w: %s does not have %d bytes", ErrDamaged, dataName, m.Checkpoint.GetSize())
		return errors.Join(sizeErr, err)
	}
	hash := sha256.New()
	input := io.TeeReader(file, hash)
	verify := func() error {
		if hex.EncodeToString(hash.Sum(nil)) != m.DataSHA256 {
			return fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, dataName)
		}
		return nil
	}
	if m.FormatVersion == checkpointFormatVersion {
		return t.installCheckpoint(ctx, data, m.Checkpoint, input, verify)
	}
	// The store must not parse damaged pages, so the checksum comes first.
	if _, err := io.Copy(t.Progress.startCopy(m.Checkpoint.GetSize()), contextReader{ctx, input}); err != nil {
		return err
	}
	if err := verify(); err != nil {
		return err
	}
	return t.importPages(ctx, data, m.Checkpoint, io.NewSectionReader(file, 0, m.Checkpoint.GetSize()))
}

// contextReader fails once ctx has ended.
type contextReader struct {
	ctx context.Context
	io.Reader
}

func (r contextReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.Reader.Read(buffer)
}

func (t *Target) importPages(ctx context.Context, data *kvstore.Store, manifest storage.Manifest, input io.Reader) error {
	stream, err := zstd.NewReader(io.TeeReader(input, t.Progress.startCopy(manifest.GetSize())))
	if err != nil {
		return err
	}
	defer stream.Close()
	err = data.Import(func() ([]byte, error) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		return readPage(stream)
	})
	if err == nil && data.GetApplied() != manifest.Applied {
		err = fmt.Errorf("%w: %s ends at position %v, expected %v", ErrDamaged, dataName, data.GetApplied(),
			manifest.Applied)
	}
	return err
}
