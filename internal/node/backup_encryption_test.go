package node_test

import (
	"context"
	"crypto/sha3"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/storage/encryption"
)

func TestEncryptedBackupResumesWithoutTheIdentity(t *testing.T) {
	t.Parallel()
	const rowCount, valueBytes = 80, 1_000_000 // At least one of the four ranges has two parts.
	s := startBackupSet(t)
	for index := range rowCount {
		value := sha3.SumSHAKE128([]byte{byte(index)}, valueBytes)
		s.requireSuccess("PUT", "bookings", fmt.Sprint("secret_key_", index), string(value))
	}
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	options := &backup.CreateOptions{Recipients: encryption.Recipients{identity.Recipient()}}
	connected, errInterrupted := s.connectClient(), errors.New("interrupted")
	for _, hasResumeIdentity := range []bool{true, false} { // A node of release 0.4.0 has none.
		location := s.getPath(fmt.Sprint(hasResumeIdentity))
		listParts := func() []string {
			paths, _ := filepath.Glob(location + "/data/[^.]*")
			return paths
		}
		isInterrupted := true
		var readBytes atomic.Int64
		runAdmin := func(ctx context.Context, operation string, argument any) ([]byte, error) {
			if isInterrupted && operation == api.AdminBackupRead && hasFullPart(listParts()) {
				return nil, errInterrupted
			}
			reply, err := connected.RunAdminOperation(ctx, operation, argument)
			if operation == api.AdminBackupBegin && !hasResumeIdentity {
				reply = regexp.MustCompile(`,"resume_identity":"[^"]+"`).ReplaceAll(reply, nil)
			}
			readBytes.Add(int64(len(reply)))
			return reply, err
		}
		_, err := backup.Create(t.Context(), runAdmin, location, options)
		require.ErrorIs(t, err, errInterrupted)
		isInterrupted = false
		readBytes.Store(0)
		manifest, err := backup.Create(t.Context(), runAdmin, location, options)
		require.NoError(t, err)
		require.Equal(t, hasResumeIdentity, readBytes.Load() < rowCount*valueBytes)
		require.Len(t, listParts(), len(manifest.Checkpoint.Files))
		for _, path := range listParts() {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NotContains(t, string(data), "secret_key_")
		}
		target := configureNodes(t, "x1")[0].getTarget()
		target.Identities = []age.Identity{identity}
		result, err := backup.Restore(t.Context(), location, target)
		require.NoError(t, err)
		require.EqualValues(t, rowCount, result.RowCount)
	}
}

func hasFullPart(paths []string) bool {
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Size() >= 16<<20 {
			return true
		}
	}
	return false
}
