package backup

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/storage/objectstore"
)

func TestBackupBelowAnUnmountedMountPointContactsNoNode(t *testing.T) {
	mountPoint, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	isMounted, errContacted := true, errors.New("the node was contacted")
	options := &CreateOptions{Mounts: &objectstore.MountRecords{
		Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		IsMountPoint: func(path string) (bool, error) { return path == mountPoint && isMounted, nil },
	}}
	runAdmin := func(context.Context, string, any) ([]byte, error) { return nil, errContacted }
	_, err = Create(t.Context(), runAdmin, filepath.Join(mountPoint, "monday"), options)
	require.ErrorIs(t, err, errContacted)
	isMounted = false
	_, err = Create(t.Context(), runAdmin, filepath.Join(mountPoint, "tuesday"), options)
	require.ErrorIs(t, err, objectstore.ErrNotMounted)
}
