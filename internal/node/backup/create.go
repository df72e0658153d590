package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// AdminFunc runs an ADMIN operation, always on the same node, and returns its reply.
type AdminFunc func(ctx context.Context, operation string, argument any) ([]byte, error)

// Create writes a backup into directory, which must be absent or empty. The backup is the state at one
// position, and includes every write acknowledged before the call, except those behind a fence. It holds no
// deleted row, and no dictionary that a table's setting excludes.
func Create(ctx context.Context, runAdmin AdminFunc, directory string, progress ProgressFunc) (*Manifest, error) {
	m := &Manifest{FormatVersion: formatVersion, CreatedAt: time.Now().UTC()}
	return m, fillDirectory(directory, func() error {
		reply, err := runAdmin(ctx, api.AdminBackupBegin, BeginRequest{formatVersion})
		if err != nil {
			return err
		}
		if err := json.Unmarshal(reply, &m.Description); err != nil {
			return fmt.Errorf("invalid reply to %s: %w", api.AdminBackupBegin, err)
		}
		defer func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
			defer cancel()
			_, _ = runAdmin(ctx, api.AdminBackupEnd, ChunkRequest{ID: m.Checkpoint.ID}) // Otherwise idleTimeout ends it.
		}()
		purger, hash := storedvalue.NewPurger(m.State), sha256.New()
		if err := createFile(directory, dataName, func(output io.Writer) error {
			stream, err := newStreamWriter(io.MultiWriter(output, hash, progress.startCopy(unknownSize)))
			if err != nil {
				return err
			}
			err = downloadPages(ctx, runAdmin, m.Checkpoint.ID, purger, stream)
			return errors.Join(err, stream.Close())
		}); err != nil {
			return err
		}
		info, err := os.Stat(filepath.Join(directory, dataName))
		if err != nil {
			return err
		}
		m.State = purger.State
		m.Checkpoint.Files = []storage.CheckpointFile{{Name: dataName, Size: info.Size()}}
		m.DataSHA256 = hex.EncodeToString(hash.Sum(nil))
		return m.save(directory)
	})
}

func downloadPages(ctx context.Context, runAdmin AdminFunc, id uint64, purger *storedvalue.Purger, stream io.Writer) error {
	request := ChunkRequest{ID: id}
	for number := 1; ; number++ {
		reply, err := runAdmin(ctx, api.AdminBackupRead, request)
		if err != nil {
			return fmt.Errorf("read page %d of the snapshot: %w", number, err)
		}
		length := len(reply) - checksumBytes
		if length < 0 || crc32.ChecksumIEEE(reply[:length]) != binary.LittleEndian.Uint32(reply[length:]) {
			return fmt.Errorf("page %d of the snapshot was damaged in transit", number)
		}
		if length == 0 {
			return nil
		}
		page, lastKey, err := kvstore.ConvertPage(reply[:length], purger.Convert)
		if err != nil {
			return err
		}
		if err := writePage(stream, page); err != nil {
			return err
		}
		request.After = lastKey
	}
}
