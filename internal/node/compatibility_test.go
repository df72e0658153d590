package node_test

import (
	"archive/zip"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/valuelog"
)

var archiveName = flag.String("write-archive", "", "create testdata/formats/NAME.zip with this version")

const (
	archiveDirectory = "testdata/formats"
	bookingsID       = api.TableID(1)
)

// archiveContents is an archive's expected.json: what its writer sent, and the positions in the receipts.
type archiveContents struct {
	Rows map[string]archivedRow `json:"rows"`
	// Requests maps the ID of each ADD to its position.
	Requests    map[string]string `json:"requests"`
	ChangeCount int               `json:"change_count"`
	// EarlierRows holds the rows at EarlierPosition, which lies between the backup "base" and the end of the archived
	// log. Releases before 0.3.0 have neither.
	EarlierRows     map[string]archivedRow `json:"earlier_rows"`
	EarlierPosition string                 `json:"earlier_position"`
	// ClusterVersion is 0 before release 0.5.0, which also added the next three fields.
	ClusterVersion int               `json:"cluster_version"`
	Documents      archivedDocuments `json:"documents"`
	// Cursors holds the position of each partition of the named consumer.
	Cursors []api.Position `json:"cursors"`
	// Identity is the private key of the directory "encrypted", which has the same backups and log.
	Identity string `json:"identity"`
	// hasLegacyIDs says that release 0.1 wrote the archive.
	hasLegacyIDs bool
}

type archivedRow struct {
	Value   []byte `json:"value"`
	Version string `json:"version"`
}

// Each archive holds a data directory and a backup that one release wrote, and from 0.3.0 on an incremental backup and
// an archived log. From 0.5.0 on, it has encrypted copies too. Never change a released one.
func TestArchivedFormatsAreReadable(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob(filepath.Join(archiveDirectory, "*.zip"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		directory, expected := extractArchive(t, path)
		t.Run(filepath.Base(path)+"/data", func(t *testing.T) {
			n := configureNodes(t, "a1")[0]
			n.options.DataDirectory = filepath.Join(directory, "data")
			n.useStore(func(data *kvstore.Store) {
				require.NotZero(t, storedvalue.GetDictionaryID(readStoredValue(t, data, "flushed/document").Data))
				require.False(t, readStoredValue(t, data, "unflushed/document").Found)
			})
			valueFiles, err := filepath.Glob(datadir.GetStorePath(n.options.DataDirectory) + "/data/*" + valuelog.Extension)
			require.NoError(t, err)
			require.Equal(t, expected.ClusterVersion >= api.ClusterVersion5, len(valueFiles) > 0)
			n.checkArchivedContents(expected, expected.ChangeCount)
		})
		if expected.ClusterVersion < api.ClusterVersion5 {
			t.Run(filepath.Base(path)+"/conversion", func(t *testing.T) { checkConversion(t, path) })
		}
		t.Run(filepath.Base(path)+"/recover", func(t *testing.T) {
			n := configureNodes(t, "x1")[0]
			survivor, _ := extractArchive(t, path)
			recovery, err := backup.OpenRecovery([]string{filepath.Join(survivor, "data")})
			require.NoError(t, err)
			require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), n.getTarget()), recovery.Close()))
			n.checkArchivedContents(expected, 0)
		})
		t.Run(filepath.Base(path), func(t *testing.T) { checkArchivedBackups(t, directory, expected) })
		if expected.Identity == "" {
			continue
		}
		t.Run(filepath.Base(path)+"/encrypted", func(t *testing.T) {
			identity, err := age.ParseX25519Identity(expected.Identity)
			require.NoError(t, err)
			_, err = backup.Restore(t.Context(), filepath.Join(directory, "encrypted", "backup"), configureNodes(t, "x1")[0].getTarget())
			require.ErrorContains(t, err, "encrypted")
			checkArchivedBackups(t, filepath.Join(directory, "encrypted"), expected, identity)
		})
	}
}

func checkArchivedBackups(t *testing.T, directory string, expected archiveContents, identities ...age.Identity) {
	checkBackup := func(name string) {
		t.Run(name, func(t *testing.T) {
			restoreNode(t, filepath.Join(directory, name), backup.Point{}, identities...).checkArchivedContents(expected, 0)
		})
	}
	checkBackup("backup")
	if expected.EarlierPosition != "" {
		checkBackup("increment")
		t.Run("log", func(t *testing.T) { checkArchivedLog(t, directory, expected, identities...) })
	}
}

// checkConversion starts an archive's data directory, which gets cluster version 5, and whose rows then move to the value log.
func checkConversion(t *testing.T, path string) {
	directory, expected := extractArchive(t, path)
	n := configureNodes(t, "a1")[0]
	n.options.DataDirectory, n.options.Store.FlushInterval = filepath.Join(directory, "data"), time.Hour
	start := func() {
		n.user, n.password = "", ""
		startNodes(n)
		n.waitForMetric("quorate_ready", 1)
		n.user, n.password = "operator", "archived"
	}
	n.options.ScrubPause = time.Hour // The conversion begins only with a flush, and each pass of the scrubber has one.
	start()
	n.waitForMetric("quorate_store_unconverted_bytes", 1)
	status, err := n.connectClient().GetUpgradeStatus(t.Context())
	require.NoError(t, err)
	require.Positive(t, status.Nodes[0].UnconvertedBytes)
	stopNodes(n)
	n.options.Store.FlushInterval = pollInterval
	start()
	operator := n.connectClient()
	require.Eventually(t, func() bool {
		status, err := operator.GetUpgradeStatus(t.Context())
		return err == nil && status.Nodes[0].UnconvertedBytes == 0 && n.getMetric("quorate_store_value_log_bytes") > 0
	}, testTimeout, pollInterval)
	stopNodes(n)
	n.user, n.password = "", ""
	n.checkArchivedContents(expected, expected.ChangeCount)
}

func checkArchivedLog(t *testing.T, directory string, expected archiveContents, identities ...age.Identity) {
	base, point := filepath.Join(directory, "base"), backup.Point{Archive: filepath.Join(directory, "archive")}
	_, err := backup.Verify(t.Context(), base, point.Archive, nil, identities...)
	require.NoError(t, err)
	restoreNode(t, base, point, identities...).checkArchivedContents(expected, 0)

	point.Position = new(parsePosition(t, expected.EarlierPosition))
	require.NotEqual(t, expected.Rows, expected.EarlierRows)
	restored := restoreToPoint(t, base, point, identities...).logInAs("operator")
	require.Equal(t, expected.EarlierRows, restored.readArchivedRows("bookings"))
}

func (n *testNode) readArchivedRows(table string) map[string]archivedRow {
	rows := map[string]archivedRow{}
	for _, row := range n.requireSuccess("RANGE", table, "", "", "LIMIT", "10000").GetField("rows").Elements {
		rows[row.Elements[0].GetText()] = archivedRow{[]byte(row.Elements[1].GetText()), row.Elements[2].GetText()}
	}
	return rows
}

func extractArchive(t *testing.T, path string) (directory string, contents archiveContents) {
	directory = t.TempDir()
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
	data, err := os.ReadFile(filepath.Join(directory, "expected.json"))
	require.NoError(t, errors.Join(err, json.Unmarshal(data, &contents)))
	contents.hasLegacyIDs = filepath.Base(path) == "0.1.0.zip"
	return directory, contents
}

// useStore opens the store of a stopped node.
func (n *testNode) useStore(use func(*kvstore.Store)) {
	data, err := kvstore.Open(datadir.GetStorePath(n.options.DataDirectory), kvstore.Options{})
	require.NoError(n.t, err)
	defer func() { require.NoError(n.t, data.Close()) }()
	use(data)
}

func readStoredValue(t *testing.T, data *kvstore.Store, key string) storedvalue.Value {
	value, err := data.Get(bookingsID, []byte(key), storedvalue.ReadOptions{})
	require.NoError(t, err)
	return value
}

// checkArchivedContents starts and stops the node.
func (n *testNode) checkArchivedContents(expected archiveContents, changeCount int) {
	t := n.t
	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	require.Regexp(t, "^NOAUTH", n.runCommand("PING").GetText())
	n.user = "operator"
	n.password = "archived"

	for id, position := range expected.Requests {
		if expected.hasLegacyIDs {
			n.requireLegacyID(position, newCounterTransaction(id, "SCOPE", "archived")...)
		} else {
			require.Equal(t, position, n.sendCounterTransaction(id, "SCOPE", "archived"))
		}
	}
	require.Equal(t, expected.Rows, n.readArchivedRows("bookings"))
	require.Len(t, n.requireSuccess("CHANGES", "0:0", "LIMIT", "10000").GetField("changes").Elements, changeCount)
	if expected.ClusterVersion >= api.ClusterVersion5 {
		n.checkArchivedDocuments(expected.Documents)
		require.Equal(t, expected.Cursors, n.listCursors())
	}
	n.writeRows(0, 1, "archived")
	stopNodes(n)
	n.useStore(func(data *kvstore.Store) {
		expiring, _, err := data.ScanExpired(bookingsID, nil, math.MaxInt64, 10)
		require.NoError(t, err)
		require.Len(t, expiring, 2)
		require.Equal(t, []string{"flushed/hold", "unflushed/hold"}, []string{
			string(expiring[0].Key), string(expiring[1].Key),
		})
	})
}

// deletedKeys maps the ID of each counter transaction to the key that it deletes.
var deletedKeys = map[string]string{"flushed": "sample/0", "unflushed": "sample/1"}

func newCounterTransaction(id string, options ...string) []string {
	command := append([]string{"TXN", "ID", id}, options...)
	return append(command, "ADD", "bookings", "counter", "7", "DELETE", "bookings", deletedKeys[id])
}

func (n *testNode) sendCounterTransaction(id string, options ...string) (position string) {
	return n.requireSuccess(newCounterTransaction(id, options...)...).GetField("position").GetText()
}

// archiveWriter sends writes and records their expected effect.
type archiveWriter struct {
	*testNode
	archiveContents
}

func (w *archiveWriter) putRow(key, value string, options ...string) {
	receipt := w.requireSuccess(append([]string{"PUT", "bookings", key, value}, options...)...)
	w.Rows[key] = archivedRow{[]byte(value), receipt.GetField("position").GetText()}
	w.ChangeCount++
}

func formatDocument(number int) string {
	return fmt.Sprintf(`{"reference":"B-%d","customer_account":%d,"status":"confirmed","origin_port":"FIHEL",`+
		`"destination_port":"NLRTM","gross_weight_kg":%d,"commodity":"sawn timber"}`, number, number*7919%60000,
		number*104729%28000)
}

// writeEveryKind overwrites and deletes rows of the earlier calls too.
func (w *archiveWriter) writeEveryKind(prefix string) {
	_, incompressible := formatRow(w.ChangeCount)
	w.putRow(prefix+"/document", formatDocument(w.ChangeCount))
	w.putRow(prefix+"/empty", "")
	w.putRow(prefix+"/frame prefix", "\xff\x28\xb5\x2f\xfd")
	w.putRow(prefix+"/hold", "held", "TTL", "4000000000")
	w.putRow("overwritten", incompressible)

	w.Requests[prefix] = w.sendCounterTransaction(prefix)
	w.Rows["counter"] = archivedRow{fmt.Append(nil, 7*len(w.Requests)), w.Requests[prefix]}
	delete(w.Rows, deletedKeys[prefix])
	w.ChangeCount += 2
	w.writeDocuments(prefix)
}

func TestWriteArchive(t *testing.T) {
	if *archiveName == "" {
		t.Skip("-write-archive is not set")
	}
	directory, flushedStore, n := t.TempDir(), filepath.Join(t.TempDir(), "store"), configureNodes(t, "a1")[0]
	n.options.DataDirectory = filepath.Join(directory, "data")
	storePath := datadir.GetStorePath(n.options.DataDirectory)
	startCluster([]*testNode{n})
	// Request IDs belong to a user, so the user who will resend them sends them.
	n.requireSuccess("ADMIN", api.AdminUserCreate,
		`{"name": "operator", "password": "archived", "rights": {"*": "admin"}}`)
	n.user = "operator"
	n.password = "archived"
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	w := archiveWriter{n, archiveContents{
		Rows: map[string]archivedRow{}, Requests: map[string]string{},
		ClusterVersion: api.GetRelease().MaxClusterVersion, Identity: identity.String(),
	}}
	w.createIndexes()
	for number := range 1300 {
		w.putRow(fmt.Sprint("sample/", number%50), formatDocument(number))
	}
	time.Sleep(3 * time.Second) // The dictionary is trained and activated. TestArchivedFormatsAreReadable checks that.
	w.writeEveryKind("flushed")
	stopNodes(n)
	require.NoError(t, os.CopyFS(flushedStore, os.DirFS(storePath)))

	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	recipients := map[string][]age.Recipient{directory: nil, filepath.Join(directory, "encrypted"): {identity.Recipient()}}
	createBackup := func(name, baseName string) {
		for parent := range recipients {
			options := &backup.CreateOptions{Recipients: recipients[parent]}
			if baseName != "" {
				options.Base = filepath.Join(parent, baseName)
			}
			_, err := backup.Create(t.Context(), n.connectClient().RunAdminOperation, filepath.Join(parent, name), options)
			require.NoError(t, err)
		}
	}
	createBackup("base", "")
	n.requireSuccess("ADMIN", api.AdminScopeCreate, `{"name": "archived", "text": "ALL CLUSTER"}`)
	w.putRow("overwritten", "only in the archived log")
	w.EarlierRows = maps.Clone(w.Rows)
	w.EarlierPosition = w.Rows["overwritten"].Version
	w.writeEveryKind("unflushed")
	w.saveCursors()
	createBackup("backup", "")
	createBackup("increment", "base")
	for parent := range recipients {
		require.NoError(t, os.CopyFS(filepath.Join(parent, "archive"), os.DirFS(n.archiveLog(recipients[parent]...))))
	}
	stopNodes(n)
	// The earlier store leaves the later writes in the log alone, as a crash before a flush does.
	require.NoError(t, errors.Join(os.RemoveAll(storePath), os.Rename(flushedStore, storePath)))

	expected, err := json.MarshalIndent(w.archiveContents, "", " ")
	require.NoError(t, cmp.Or(err, os.WriteFile(filepath.Join(directory, "expected.json"), expected, 0o600)))
	file, err := os.Create(filepath.Join(archiveDirectory, *archiveName+".zip"))
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close()))
}
