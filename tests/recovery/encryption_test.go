package recovery_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/storage/objectstore/s3test"
)

// keyPair holds the flags that name the two halves of an age key.
type keyPair struct{ recipientFlag, identityFlag, path string }

// generateKeyPair saves the identity as an editor on Windows would.
func generateKeyPair(t *testing.T) keyPair {
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "key, old.txt")
	text := fmt.Sprintf("\ufeff# public key: %v\r\n%v \r\n", identity.Recipient(), identity)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return keyPair{"--encrypt-to=" + identity.Recipient().String(), "--identity=" + path, path}
}

// readFiles returns the contents of every file below directory, by path.
func readFiles(t *testing.T, directory string) map[string][]byte {
	files := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

func startSingleNode(t *testing.T, settings ...string) operator {
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=1", NoWitness: true, Settings: settings})
	return selectNodes(t, cluster, func(string) bool { return true })
}

// runArchiver archives everything that has been written so far, in at least one new segment.
func (o operator) runArchiver(location string, flags ...string) {
	o.t.Helper()
	countSegments := func() int {
		paths, _ := filepath.Glob(location + "/log/*/*/[0-9]*")
		return len(paths)
	}
	startCount, stop := countSegments(), o.startCommand(append([]string{"archive", "--output", location}, flags...)...)
	require.Eventually(o.t, func() bool { return countSegments() > startCount }, testTimeout, pollInterval)
	require.NoError(o.t, stop(syscall.SIGTERM))
}

func TestEncryptedBackupsAndArchiveRestoreToAPoint(t *testing.T) {
	t.Run("directory", func(t *testing.T) { testEncryptedRestore(t, t.TempDir()) })
	t.Run("s3", func(t *testing.T) { testEncryptedRestore(t, s3test.StartServer(t)) })
}

func testEncryptedRestore(t *testing.T, root string) {
	archive, full, increment := root+"/archive", root+"/backups/full", root+"/backups/increment"
	first, second := generateKeyPair(t), generateKeyPair(t)
	cluster, o := startCluster(t)
	stopArchiver := o.startCommand("archive", "--output", archive, first.recipientFlag, second.recipientFlag)
	o.importRows("bookings", "held")
	o.runCommand("backup", "--output", full, first.recipientFlag, second.recipientFlag)
	o.runCommand("delete", "bookings", "k1")
	o.runCommand("backup", "--output", increment, "--base", full, second.recipientFlag, first.recipientFlag)
	require.Equal(t, o.runCommand("export"), o.runCommand("export", "--input", increment, second.identityFlag))
	o.waitForSuccess("backup", "verify", "--archive", archive, first.identityFlag)
	require.NoError(t, cluster.InjectFault("kill", o.getField("leader", "status")))
	o.waitForSuccess("put", "bookings", "k2", "after the failover")
	require.Error(t, stopArchiver(syscall.SIGKILL))

	// No archiver runs during the whole life of this table.
	o.runCommand("table", "create", "quotes")
	for range 3 {
		o.importRows("quotes", "open")
		time.Sleep(time.Second)
	}
	expected, goodTime, goodPosition := o.runCommand("export"), takeTime(), o.getField("position", "snapshot")
	o.runCommand("put", "bookings", "k3", "bad")
	o.runCommand("table", "drop", "quotes", "--yes")
	stopArchiver = o.startCommand("archive", "--output", archive, second.recipientFlag, first.recipientFlag)
	o.waitForSuccess("export", "events", "--archive", archive, "--to-time", takeTime(), first.identityFlag)
	for _, flags := range [][]string{
		{"--restore", full, "--to-position", goodPosition, first.identityFlag},
		{"--restore", increment, "--to-time", goodTime, second.identityFlag},
		{"--to-time", goodTime, generateKeyPair(t).identityFlag, first.identityFlag},
	} {
		require.Equal(t, expected, o.restoreCluster(append(flags, "--archive", archive)...).runCommand("export"), flags)
	}
	require.Contains(t, o.runCommand("backup", "verify", increment, "--archive", archive, first.identityFlag),
		"The archive is intact")

	latest := root + "/backups/latest"
	o.runCommand("backup", "--output", latest, first.recipientFlag)
	o.runCommand("put", "bookings", "k4", "after the last backup")
	require.NoError(t, stopArchiver(syscall.SIGTERM))
	require.Contains(t, o.runCommand("backup", "prune", root+"/backups", "--keep=0", "--archive", archive, "--yes"),
		"Deleted 2 backups")
	o.requireFailure("the archive has a gap", "export", "--archive", archive, first.identityFlag)
	require.Equal(t, o.runCommand("export"),
		o.runCommand("export", "--input", latest, "--archive", archive, first.identityFlag))
}

func TestEncryptedObjectsHoldNoText(t *testing.T) {
	o, key := startSingleNode(t, "compression=none"), generateKeyPair(t)
	const rowKey, rowValue, password = "secret_key", "Zq8#secret_value", "secret_password"
	o.runCommand("table", "create", "secret_table", "--dictionary=content")
	o.runCommand("scope", "create", "secret_scope", "ALL CLUSTER")
	plain, encrypted := t.TempDir(), t.TempDir()
	readState := func(directory string) (manifest struct {
		State struct {
			Tables []struct{ Dictionaries []struct{ Data []byte } }
			Users  []struct{ PasswordHash json.RawMessage }
		}
	}) {
		require.NoError(t, json.Unmarshal(readFiles(t, directory)[directory+"/manifest.json"], &manifest))
		return manifest
	}
	var secrets []string
	for attempt := 0; len(secrets) == 0; attempt++ {
		require.Less(t, attempt, 100, "the table has no dictionary")
		o.importRows("secret_table", "secret_status")
		directory := filepath.Join(t.TempDir(), "backup")
		o.runCommand("backup", "--output", directory)
		for _, table := range readState(directory).State.Tables {
			for _, dictionary := range table.Dictionaries {
				secrets = append(secrets, base64.StdEncoding.EncodeToString(dictionary.Data[:48]))
			}
		}
	}
	o.runCommand("put", "secret_table", rowKey, rowValue)
	create := o.newCommand(t.Context(), []string{"user", "create", "secret_user", "--right=*=admin"})
	create.Stdin = strings.NewReader(password)
	output, err := create.CombinedOutput()
	require.NoError(t, err, string(output))
	t.Setenv("QUORATE_USER", "secret_user")
	t.Setenv("QUORATE_PASSWORD", password)
	for directory, flags := range map[string][]string{plain: nil, encrypted: {key.recipientFlag}} {
		o.runCommand(append([]string{"backup", "--output", directory + "/backup"}, flags...)...)
		o.runArchiver(directory+"/archive", flags...)
	}
	hash := strings.Trim(string(readState(plain + "/backup").State.Users[0].PasswordHash), `"`)
	secrets = append(secrets, hash, rowKey, rowValue, "secret_table", "secret_scope", "secret_user")
	hasText := func(directory, text string) bool {
		for _, data := range readFiles(t, directory) {
			if bytes.Contains(data, []byte(text)) {
				return true
			}
		}
		return false
	}
	for _, secret := range secrets {
		require.True(t, hasText(plain, secret), "the plain objects lack %q", secret)
		require.False(t, hasText(encrypted, secret), "the encrypted objects have %q", secret)
	}
	require.False(t, hasText(encrypted, "AGE-SECRET-KEY") || hasText(plain, "AGE-SECRET-KEY"))
	for path, data := range readFiles(t, encrypted+"/backup/data") { // Compression alone would hide some of the text.
		require.True(t, bytes.HasPrefix(data, []byte("QRATEAGE")), path)
	}
}

func TestEncryptionErrorsNameTheirCauseAndChangeNothing(t *testing.T) {
	t.Parallel()
	o, key, other, root := startSingleNode(t), generateKeyPair(t), generateKeyPair(t), t.TempDir()
	backups, archive, plainArchive := root+"/backups", root+"/archive", root+"/plain-archive"
	full, plain, created := backups+"/full", backups+"/plain", backups+"/new"
	o.runCommand("backup", "--output", plain)
	o.importRows("bookings", "held")
	o.runCommand("backup", "--output", full, key.recipientFlag)
	o.runArchiver(archive, key.recipientFlag)
	o.runArchiver(plainArchive)
	for name, flags := range map[string][]string{"/interrupted": {key.recipientFlag}, "/interrupted-plain": nil} {
		o.runCommand(append([]string{"backup", "--output", root + name}, flags...)...)
		require.NoError(t, os.Remove(root+name+"/SHA256SUMS"))
	}
	configuration := root + "/cluster.toml"
	require.NoError(t, os.WriteFile(configuration, []byte("[[node]]\nname = 'x1'\ngroup = 'x'\n"+
		"client_address = '127.0.0.1:1'\npeer_address = '127.0.0.1:2'\n"), 0o600))
	restore := []string{"restore", "--config", configuration, "--node=x1", "--data-dir", root + "/x1"}
	expectedFiles := readFiles(t, root)

	for _, reader := range [][]string{
		{"backup", "verify", full}, {"backup", "verify", "--archive", archive}, {"export", "--input", full},
		{"export", "--input", plain, "--archive", archive}, slices.Concat(restore, []string{"--input", full}),
		{"dev", "--dir", t.TempDir(), "--base-port=0", "--restore", full},
	} {
		o.requireFailure("no identity was given", reader...)
		o.requireFailure("no given identity matches", append(reader, other.identityFlag)...)
		o.requireFailure("no such file", append(reader, key.identityFlag+".absent")...)
	}
	for _, writer := range []string{"backup", "archive"} {
		for _, recipient := range []string{"--encrypt-to=", "--encrypt-to=" + key.path, key.recipientFlag + "q"} {
			o.requireFailure("--encrypt-to", writer, "--output", created, recipient)
		}
	}
	for _, test := range []struct {
		arguments        []string
		encrypted, plain string
	}{
		{[]string{"archive", "--output"}, archive, plainArchive},
		{[]string{"backup", "--output"}, root + "/interrupted", root + "/interrupted-plain"},
		{[]string{"backup", "--output", created, "--base"}, full, plain},
	} {
		o.requireFailure("but --encrypt-to was not given", append(test.arguments, test.encrypted)...)
		o.requireFailure("to other recipients", append(test.arguments, test.encrypted, other.recipientFlag)...)
		o.requireFailure("it is not encrypted", append(test.arguments, test.plain, key.recipientFlag)...)
	}
	for path, data := range expectedFiles {
		isBackup := strings.HasPrefix(path, full+"/")
		if !isBackup && !strings.HasPrefix(path, archive+"/log/") && path != archive+"/cluster" {
			continue
		}
		altered := bytes.Clone(data)
		altered[len(data)-20] ^= 1
		for _, damaged := range [][]byte{altered, data[:len(data)/2]} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			if isBackup {
				o.requireFailure("is damaged", slices.Concat(restore, []string{"--input", full, key.identityFlag})...)
			} else {
				o.requireFailure("is damaged", "backup", "verify", "--archive", archive, key.identityFlag)
			}
			if strings.HasPrefix(path, full+"/data/") {
				o.requireFailure("nothing was deleted", "backup", "prune", backups, "--keep=0", "--yes")
			}
		}
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	require.Equal(t, expectedFiles, readFiles(t, root))

	require.Contains(t, o.runCommand(append(restore, "--input", full, key.identityFlag)...), "with 1000 rows")
	require.Equal(t, o.runCommand("export"), o.runCommand("export", "--input", plain, "--archive", archive, key.identityFlag))
	require.Contains(t, o.runCommand("backup", "prune", backups, "--keep=0", "--yes"), "Deleted 1 backups")
}
