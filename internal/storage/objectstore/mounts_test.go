package objectstore

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
)

type mountFixture struct {
	*MountRecords
	t           *testing.T
	root        string
	mountPoints map[string]bool
	log         bytes.Buffer
}

// newMountFixture replaces only the test for a mount point, because a mount needs root.
func newMountFixture(t *testing.T) *mountFixture {
	f := &mountFixture{t: t, root: resolveExistingLinks(t.TempDir()), mountPoints: map[string]bool{}}
	t.Setenv("XDG_STATE_HOME", filepath.Join(f.root, "state"))
	f.MountRecords = NewMountRecords(slog.New(slog.NewTextHandler(&f.log, nil)))
	f.IsMountPoint = func(path string) (bool, error) {
		relativePath, err := filepath.Rel(f.root, path)
		return f.mountPoints[relativePath], err
	}
	return f
}

func (f *mountFixture) checkOutput(relativePath string) error {
	output, err := Open(filepath.Join(f.root, relativePath))
	require.NoError(f.t, err)
	return f.CheckMount(f.t.Context(), output)
}

func TestOutputBelowAFormerMountPointIsRefused(t *testing.T) {
	f := newMountFixture(t)
	require.NoError(t, os.Mkdir(filepath.Join(f.root, "disk"), 0o700))
	require.NoError(t, os.Symlink("disk", filepath.Join(f.root, "link")))
	f.mountPoints["disk"] = true
	require.NoError(t, f.checkOutput("link/daily/monday"))

	f.mountPoints["disk"] = false
	for _, output := range []string{"disk", "disk/weekly/first", "link/daily/tuesday"} {
		require.ErrorIs(t, f.checkOutput(output), ErrNotMounted, output)
	}
	require.NoError(t, f.checkOutput("disk2/monday"))
	f.mountPoints["disk/nested"] = true
	require.NoError(t, f.checkOutput("disk/nested/monday"))

	f.mountPoints["disk"], f.mountPoints["disk/nested"] = true, false
	require.NoError(t, f.checkOutput("disk/daily/tuesday"))
	require.ErrorIs(t, f.checkOutput("disk/nested/tuesday"), ErrNotMounted)
	require.Empty(t, f.log.String())
}

func TestErrorNamesTheRecordOfARetiredMountPoint(t *testing.T) {
	f := newMountFixture(t)
	f.mountPoints["disk"] = true
	require.NoError(t, f.checkOutput("disk"))
	f.mountPoints["disk"] = false
	recordPaths, err := filepath.Glob(filepath.Join(f.root, "state/quorate/output-mounts/*"))
	require.NoError(t, err)
	require.Len(t, recordPaths, 1)
	require.ErrorContains(t, f.checkOutput("disk"), "delete "+recordPaths[0]+" ")
	require.NoError(t, os.Remove(recordPaths[0]))
	require.NoError(t, f.checkOutput("disk"))
}

func TestUnusableStateDirectoryOnlyWarns(t *testing.T) {
	f := newMountFixture(t)
	require.NoError(t, os.WriteFile(filepath.Join(f.root, "state"), nil, 0o600))
	f.mountPoints["disk"] = true
	require.NoError(t, f.checkOutput("disk"))
	require.Contains(t, f.log.String(), "XDG_STATE_HOME")
}

func TestBindMountOntoItselfIsNoMountPoint(t *testing.T) {
	const path = "/srv/backups"
	above := []*mountinfo.Info{
		{ID: 1, Minor: 1, Root: "/", Mountpoint: "/"}, {ID: 2, Parent: 1, Minor: 2, Root: "/@srv", Mountpoint: "/srv"},
	}
	for name, test := range map[string]struct {
		mounts   []*mountinfo.Info
		expected bool
	}{
		"onto itself": {[]*mountinfo.Info{{ID: 3, Parent: 2, Minor: 2, Root: "/@srv/backups"}}, false},
		"twice onto itself": {[]*mountinfo.Info{
			{ID: 3, Parent: 2, Minor: 2, Root: "/@srv/backups"}, {ID: 4, Parent: 3, Minor: 2, Root: "/@srv/backups"},
		}, false},
		"another directory": {[]*mountinfo.Info{{ID: 3, Parent: 2, Minor: 2, Root: "/@srv/volume"}}, true},
		"another device":    {[]*mountinfo.Info{{ID: 3, Parent: 2, Minor: 3, Root: "/@srv/backups"}}, true},
		"a volume onto itself": {[]*mountinfo.Info{
			{ID: 3, Parent: 2, Minor: 3, Root: "/"}, {ID: 4, Parent: 3, Minor: 3, Root: "/"},
		}, true},
	} {
		for _, mount := range test.mounts {
			mount.Mountpoint = path
		}
		require.Equal(t, test.expected, hasOtherContents(path, append(test.mounts, above...)), name)
	}
}
