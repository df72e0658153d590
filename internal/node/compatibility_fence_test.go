package node_test

import (
	"archive/zip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/config"
)

// fencedArchive is a killed cluster and its backup, which testdata/formats/write-fenced-archive.sh describes.
// Node 0 led epoch 1 and still has the orphaned write in its log. Node 1 has it in an orphan log.
type fencedArchive struct {
	directory string
	// requests each added 1 to the key "counter".
	requests []struct{ User, Table, ID, Position string }
}

const orphanedID = "orphaned"

func extractFencedArchive(t *testing.T) *fencedArchive {
	a := &fencedArchive{directory: t.TempDir()}
	archive, err := zip.OpenReader(filepath.Join(archiveDirectory, "fenced", "0.1.0.zip"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.CopyFS(a.directory, archive), archive.Close()))
	data, err := os.ReadFile(filepath.Join(a.directory, "requests.json"))
	require.NoError(t, errors.Join(err, json.Unmarshal(data, &a.requests)))
	require.Len(t, a.requests, 5)
	return a
}

func (a *fencedArchive) getNodePath(index int) string {
	return filepath.Join(a.directory, fmt.Sprint("node", index))
}

func (n *testNode) logInAs(user string) *testNode {
	n.user = user
	n.password = "archived"
	return n
}

// requireLegacyID expects command to find a record of release 0.1, which cannot show whose request it is.
func (n *testNode) requireLegacyID(position string, command ...string) {
	require.Regexp(n.t, "^UNKNOWN .* the write at "+position+" under this request ID", n.runCommand(command...).GetText())
}

// checkContents resends every request. Without hasOrphan, it expects the orphaned write to be lost.
func (a *fencedArchive) checkContents(n *testNode, hasOrphan bool) {
	t := n.t
	n.waitForMetric("quorate_ready", 1)
	counts := map[string]int{}
	for _, request := range a.requests {
		n.logInAs(request.User)
		if request.ID == orphanedID && !hasOrphan {
			require.Regexp(t, "^LOST", n.runCommand("AWAIT", request.Position).GetText())
			continue
		}
		counts[request.Table]++
		n.requireSuccess("AWAIT", request.Position)
		n.requireLegacyID(request.Position, "OUTCOME", request.ID)
		n.requireLegacyID(request.Position, "ADD", request.Table, "counter", "1", "ID", request.ID, "SCOPE", "majority")
	}
	for table, count := range counts {
		require.Equal(t, fmt.Sprint(count), n.requireSuccess("GET", table, "counter").GetField("value").GetText(),
			table)
	}
	require.Regexp(t, "^NOPERM", n.logInAs("application").runCommand("GET", "sailings", "k").GetText())
	n.logInAs("operator")
	require.Equal(t, "aborted", n.requireSuccess("OUTCOME", "aborted").GetField("state").GetText())
	require.Len(t, n.requireSuccess("RANGE", "bookings", "", "").GetField("rows").Elements, 1)
}

// The members of a cluster at version 3 may have applied different parts of the control log, by rules that this
// release lacks.
func TestArchivedFencedClusterIsRefusedAndRecovered(t *testing.T) {
	t.Parallel()
	a := extractFencedArchive(t)
	archived, err := config.Load(filepath.Join(a.directory, "cluster.toml"))
	require.NoError(t, err)
	var names, directories []string
	for i, configured := range archived.Nodes {
		names, directories = append(names, configured.Name), append(directories, a.getNodePath(i))
	}
	for i, n := range configureNodes(t, names...) {
		n.options.DataDirectory = directories[i]
		expectedFiles := hashFiles(t, directories[i])
		startNodes(n)
		err := n.waitForExit()
		require.ErrorIs(t, err, api.ErrUnsupportedVersion)
		require.ErrorContains(t, err, "`quorate recover`")
		require.Equal(t, expectedFiles, hashFiles(t, directories[i]))
	}

	n := configureNodes(t, "x1")[0]
	recovery, err := backup.OpenRecovery(directories)
	require.NoError(t, err)
	require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), n.getTarget()), recovery.Close()))
	startNodes(n)
	a.checkContents(n, true)
}

// hashFiles returns the SHA-256 hash of each file below directory that is not empty, by its relative path.
func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	hashes, files := map[string][sha256.Size]byte{}, os.DirFS(directory)
	require.NoError(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := fs.ReadFile(files, path)
		if len(data) > 0 {
			hashes[path] = sha256.Sum256(data)
		}
		return err
	}))
	return hashes
}

func TestArchivedOrphanLogIsRecovered(t *testing.T) {
	t.Parallel()
	a, n := extractFencedArchive(t), configureNodes(t, "x1")[0]
	recovery, err := backup.OpenRecovery([]string{a.getNodePath(1), a.getNodePath(4)})
	require.NoError(t, err)
	require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), n.getTarget()), recovery.Close()))
	startNodes(n)
	a.checkContents(n, true)
}

func TestArchivedFencedBackupIsRestored(t *testing.T) {
	t.Parallel()
	a := extractFencedArchive(t)
	directory := filepath.Join(a.directory, "backup")
	// The second round carries the archived request IDs through the present backup format.
	for range 2 {
		n := configureNodes(t, "x1")[0]
		_, err := backup.Restore(t.Context(), directory, n.getTarget())
		require.NoError(t, err)
		startNodes(n)
		a.checkContents(n, false)
		directory, _ = n.createBackup()
	}
}

func TestBackupAndRestoreRemoveArchivedDictionaries(t *testing.T) {
	t.Parallel()
	directory, expected := extractArchive(t, filepath.Join(archiveDirectory, "0.1.0.zip"))
	upgraded, restored := configureNodes(t, "a1")[0], configureNodes(t, "x1")[0]
	upgraded.options.DataDirectory = filepath.Join(directory, "data")
	startNodes(upgraded)
	upgraded.waitForMetric("quorate_ready", 1)
	directory, manifest := upgraded.logInAs("operator").createBackup()
	require.NotZero(t, manifest.State.LastDictionary)
	require.Empty(t, manifest.State.Tables[0].Dictionaries)
	_, err := backup.Restore(t.Context(), directory, restored.getTarget())
	require.NoError(t, err)
	restored.checkArchivedContents(expected, 0)
}
