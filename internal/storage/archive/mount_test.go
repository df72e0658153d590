package archive

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/storage/objectstore"
)

func TestRestartedArchiverWaitsForItsMount(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		mountPoint, unmounted := f.store.ResolveLinks().String(), filepath.Join(t.TempDir(), "unmounted")
		var isUnmounted atomic.Bool
		f.Mounts = &objectstore.MountRecords{
			Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
			IsMountPoint: func(path string) (bool, error) { return path == mountPoint && !isUnmounted.Load(), nil },
		}
		f.archiveFor(time.Second)
		require.NoError(t, errors.Join(os.Rename(mountPoint, unmounted), os.Mkdir(mountPoint, 0o700)))
		isUnmounted.Store(true)
		time.AfterFunc(10*time.Second, func() {
			assert.NoError(t, os.Remove(mountPoint), "the directory below the mount must be empty")
			assert.NoError(t, os.Rename(unmounted, mountPoint))
			isUnmounted.Store(false)
		})
		f.archiveFor(15 * time.Second)
		extent, err := f.verifyAfter(baseIndex, 0)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), extent.LastTime, time.Second)
	})
}
