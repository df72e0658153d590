package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// AdminFunc runs an ADMIN operation, always on the same node, and returns its reply.
type AdminFunc func(ctx context.Context, operation string, argument any) ([]byte, error)

// Create writes a backup into directory, which must be absent or empty. The backup is the state at one
// position, and includes every write acknowledged before the call, except those behind a fence.
func Create(ctx context.Context, runAdmin AdminFunc, directory string, progress ProgressFunc) (*Manifest, error) {
	m := &Manifest{FormatVersion: formatVersion, CreatedAt: time.Now().UTC()}
	return m, fillDirectory(directory, func() error {
		reply, err := runAdmin(ctx, api.AdminBackupBegin, nil)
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
		hash := sha256.New()
		if err := createFile(directory, dataName, func(output io.Writer) error {
			return downloadCheckpoint(ctx, runAdmin, m, io.MultiWriter(output, hash, progress.startCopy(m.Checkpoint.GetSize())))
		}); err != nil {
			return err
		}
		m.DataSHA256 = hex.EncodeToString(hash.Sum(nil))
		return m.save(directory)
	})
}

func downloadCheckpoint(ctx context.Context, runAdmin AdminFunc, m *Manifest, output io.Writer) error {
	request := ChunkRequest{ID: m.Checkpoint.ID}
	for size := m.Checkpoint.GetSize(); request.Offset < size; {
		reply, err := runAdmin(ctx, api.AdminBackupRead, request)
		if err != nil {
			return fmt.Errorf("read the checkpoint at offset %d of %d: %w", request.Offset, size, err)
		}
		length := len(reply) - checksumBytes
		if length <= 0 || crc32.ChecksumIEEE(reply[:length]) != binary.LittleEndian.Uint32(reply[length:]) {
			return fmt.Errorf("the chunk at offset %d was damaged in transit", request.Offset)
		}
		if _, err := output.Write(reply[:length]); err != nil {
			return err
		}
		request.Offset += int64(length)
	}
	return nil
}
