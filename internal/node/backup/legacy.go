package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"

	"github.com/klauspost/compress/zstd"

	"github.com/tervola/quorate/internal/storage/kvstore"
)

// A backup of release 0.1.0 or 0.2.0 has its data in one file, which is too large for an object.

// useDataFile verifies the file first, because the store must not parse damaged data.
func (b *storedBackup) useDataFile(ctx context.Context, progress ProgressFunc, use func(io.Reader) error) error {
	file, err := os.Open(b.store.FormatName(dataName))
	if err != nil {
		return fmt.Errorf("%w: format version %d needs a local file: %w", ErrDamaged, b.FormatVersion, err)
	}
	defer file.Close()
	hash, size := sha256.New(), b.Checkpoint.GetSize()
	if info, err := file.Stat(); err != nil || info.Size() != size {
		return cmp.Or(err, newDamageError(b.store, dataName, "does not have %d bytes", size))
	}
	if _, err := io.Copy(io.MultiWriter(hash, progress.beginStep("Verifying", size)),
		contextReader{ctx, file}); err != nil {
		return err
	}
	if hex.EncodeToString(hash.Sum(nil)) != b.DataSHA256 {
		return newDamageError(b.store, dataName, "does not match its checksum")
	}
	return use(contextReader{ctx, io.NewSectionReader(file, 0, size)})
}

func (b *storedBackup) loadDataFile(
	ctx context.Context, data *kvstore.Store, tables kvstore.TableFilter, progress ProgressFunc,
) error {
	return b.useDataFile(ctx, progress, func(input io.Reader) error {
		if b.FormatVersion == checkpointFormatVersion {
			return installCheckpoint(ctx, data, b.Checkpoint, input, progress)
		}
		stream, err := zstd.NewReader(io.TeeReader(input, progress.beginStep("Loading", b.Checkpoint.GetSize())))
		if err != nil {
			return err
		}
		defer stream.Close()
		err = data.Import(splitPages(b.store, dataName, stream), tables)
		return cmp.Or(ctx.Err(), err)
	})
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
