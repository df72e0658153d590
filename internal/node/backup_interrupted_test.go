package node_test

import (
	"context"
	"crypto/sha3"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/node/backup"
)

func TestBackupResumesWithoutItsChecksums(t *testing.T) {
	t.Parallel()
	s := startBackupSet(t)
	connected := s.connectClient()
	for _, isSnapshotOpen := range []bool{true, false} {
		name := fmt.Sprint(isSnapshotOpen)
		first, err := backup.Create(t.Context(), func(ctx context.Context, operation string, argument any) ([]byte, error) {
			if operation == api.AdminBackupEnd && isSnapshotOpen {
				return nil, nil
			}
			return connected.RunAdminOperation(ctx, operation, argument)
		}, s.getPath(name), nil)
		require.NoError(t, err)
		require.NoError(t, os.Remove(s.getPath(name+"/SHA256SUMS")))
		s.requireSuccess("PUT", "bookings", name, "v")
		second, err := backup.Create(t.Context(), connected.RunAdminOperation, s.getPath(name),
			&backup.CreateOptions{AcceptsOutdated: true})
		require.NoError(t, err)
		require.Equal(t, isSnapshotOpen, second.Checkpoint.ID == first.Checkpoint.ID)
		require.Equal(t, isSnapshotOpen, second.IsResumed)
		_, err = backup.Verify(t.Context(), s.getPath(name), "", nil)
		require.NoError(t, err)
	}

	require.NoError(t, os.Remove(s.getPath("true/SHA256SUMS")))
	other := startBackupSet(t)
	require.NoError(t, os.WriteFile(other.getPath("manifest.json"), []byte(`{"name": "an application"}`), 0o600))
	for _, location := range []string{s.getPath("true"), other.parent} {
		_, err := backup.Create(t.Context(), other.connectClient().RunAdminOperation, location, nil)
		require.ErrorContains(t, err, "not empty")
	}
}

func TestTemporaryFilesOfAKilledBackupAreDeleted(t *testing.T) {
	t.Parallel()
	s := startBackupSet(t)
	writeTemporaryFile := func(name string) string {
		path := s.getPath(name + "/data/.incomplete-1")
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte("rows"), 0o600))
		return path
	}
	path := writeTemporaryFile("resumed")
	s.addBackup("resumed", "")
	require.NoFileExists(t, path)

	writeTemporaryFile("resumed")
	writeTemporaryFile("pruned-earlier")
	s.addBackup("last", "")
	_, err := s.pruneBackups(nil)
	require.NoError(t, err)
	entries, err := filepath.Glob(s.getPath("*"))
	require.NoError(t, err)
	require.Equal(t, []string{s.getPath("last")}, entries)
}

func TestBackupRateCountsLargeValues(t *testing.T) {
	t.Parallel()
	const valueCount, valueBytes, bytesPerSecond = 6, 1_000_000, 3_000_000
	s := startBackupSet(t)
	for index := range valueCount {
		s.requireSuccess("PUT", "bookings", fmt.Sprint(index), string(sha3.SumSHAKE128([]byte{byte(index)}, valueBytes)))
	}
	for _, test := range []struct{ name, base string }{{"full", ""}, {"increment", s.getPath("full")}} {
		options, startTime := &backup.CreateOptions{Base: test.base, BytesPerSecond: bytesPerSecond}, time.Now()
		_, err := backup.Create(t.Context(), s.connectClient().RunAdminOperation, s.getPath(test.name), options)
		require.NoError(t, err)
		require.Greater(t, time.Since(startTime), (valueCount-1)*valueBytes*time.Second/bytesPerSecond, test.name)
	}
}

func TestBackupFailsIfAStoredPartDisappears(t *testing.T) {
	t.Parallel()
	s := startBackupSet(t)
	connected := s.connectClient()
	_, err := backup.Create(t.Context(), func(ctx context.Context, operation string, argument any) ([]byte, error) {
		parts, _ := filepath.Glob(s.getPath("data/0*"))
		for _, part := range parts {
			_ = os.Remove(part) // Another range may have removed it.
		}
		return connected.RunAdminOperation(ctx, operation, argument)
	}, s.parent, nil)
	require.ErrorContains(t, err, "has disappeared")
}

func TestBackupFailsIfItsFileSystemIsUnmountedBeforeTheFirstPart(t *testing.T) {
	t.Parallel()
	s := startBackupSet(t)
	connected := s.connectClient()
	_, err := backup.Create(t.Context(), func(ctx context.Context, operation string, argument any) ([]byte, error) {
		if operation == api.AdminBackupBegin {
			require.NoError(t, os.Rename(s.parent, filepath.Join(t.TempDir(), "unmounted")))
			require.NoError(t, os.Mkdir(s.parent, 0o700))
		}
		return connected.RunAdminOperation(ctx, operation, argument)
	}, s.getPath("daily/monday"), nil)
	require.ErrorContains(t, err, "has been replaced")
	require.NoFileExists(t, s.getPath("daily/monday/SHA256SUMS"))
}

// The repetitions outnumber the snapshots that a node keeps.
func TestRepeatedBackupHasEveryAcknowledgedChange(t *testing.T) {
	t.Parallel()
	for _, isEarlierRelease := range []bool{false, true} {
		s := startBackupSet(t)
		connected := s.connectClient()
		interruptBackup := func() *backup.Manifest {
			manifest, err := backup.Create(t.Context(), func(ctx context.Context, operation string, argument any) ([]byte, error) {
				if _, err := os.Stat(s.getPath("monday/SHA256SUMS")); operation == api.AdminBackupEnd && err == nil {
					return nil, nil
				}
				reply, err := connected.RunAdminOperation(ctx, operation, argument)
				if request, isBegin := argument.(backup.BeginRequest); isBegin && isEarlierRelease {
					require.False(t, request.NeedsCurrent)
					reply = regexp.MustCompile(`"log":`).ReplaceAll(reply, []byte(`"unknown":`))
				}
				return reply, err
			}, s.getPath("monday"), nil)
			require.NoError(t, err)
			require.NoError(t, os.Remove(s.getPath("monday/SHA256SUMS")))
			return manifest
		}
		interruptBackup()
		for index := range 3 {
			position := parsePosition(t, s.writeRows(index, index+1, "all"))
			require.False(t, interruptBackup().Checkpoint.Applied.Less(position))
			s.requireSuccess("ADMIN", "scope.create", fmt.Sprintf(`{"name": "scope%d", "text": "ALL CLUSTER"}`, index))
			require.NotNil(t, interruptBackup().State.FindScope(fmt.Sprint("scope", index)))
		}
	}
}
