package routine_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func (f *fixture) createAuthority(outputDirectory string, expiresAt time.Time) {
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(f.t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "next"}, NotAfter: expiresAt, IsCA: true, BasicConstraintsValid: true,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	require.NoError(f.t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(f.t, err)
	require.NoError(f.t, os.Mkdir(filepath.Join(f.directory, outputDirectory), 0o700))
	f.writeFile(outputDirectory+"/ca.crt", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})))
	f.writeFile(outputDirectory+"/ca.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})))
}

func TestAuthorityIsReplacedWithoutAStop(t *testing.T) {
	f := startFixture(t)
	f.startRouter()
	f.runCommand("", "table", "create", "sailings")
	f.waitForSuccess("put", "sailings", "key", "old", "--addr", f.routerAddress)
	expiresAt := time.Now().Add(48 * time.Hour)
	f.createAuthority("next", expiresAt)
	f.generateCertificates("next")
	// This client opens its first connection after the last step.
	database := clustertest.NewClient(t, client.Options{
		Addresses: []string{f.routerAddress}, AuthorityFile: filepath.Join(f.directory, "tls/ca.crt"), User: "admin",
		Password: "first",
	})

	f.writeFile("tls/ca.crt", f.readFile("tls/ca.crt")+"\ufeff"+f.readFile("next/ca.crt"))
	f.sendHangups("reloaded the TLS files")
	for name := range f.processes {
		f.writeFile("tls/"+name+".crt", f.readFile("next/"+name+".crt"))
	}
	f.sendHangups("the previous ones stay in use")
	require.EqualValues(t, 1, f.getMetric("quorate_tls_reload_failed"))
	require.EqualValues(t, 1, f.getMetric("quorate_router_tls_reload_failed"))
	f.requireFailure("certificate", "", "status", "--ca", "next/ca.crt")
	f.runCommand("", "status", "--addr", f.routerAddress)

	for name := range f.processes {
		f.writeFile("tls/"+name+".key", f.readFile("next/"+name+".key"))
	}
	f.sendHangups("reloaded the TLS files")
	f.writeFile("tls/ca.crt", f.readFile("next/ca.crt"))
	f.sendHangups("reloaded the TLS files")
	require.Zero(t, f.getMetric("quorate_tls_reload_failed"))
	require.EqualValues(t, expiresAt.Unix(), f.getMetric("quorate_certificate_expiry_timestamp_seconds"))
	require.EqualValues(t, expiresAt.Unix(), f.getMetric("quorate_router_certificate_expiry_timestamp_seconds"))
	f.requireFailure("NOAUTH", "", "status", "--addr", f.routerAddress, "--password", "mistyped")
	require.Positive(t, f.getMetric("quorate_router_failed_logins_total"))

	// Each restart replaces connections, which the other nodes and the router open and accept with what they reloaded.
	for _, node := range f.nodes {
		f.stopNode(node.Name)
		f.startNode(node.Name)
		f.waitForSuccess("put", "sailings", "key", "new", "--scope", "all", "--addr", f.routerAddress)
	}
	_, err := database.GetPosition(t.Context())
	require.NoError(t, err)
}

func TestLostAdministratorPasswordIsReset(t *testing.T) {
	const resetFile = "a3/current/password-reset"
	f := startFixture(t)
	f.runCommand("lost", "user", "alter", "admin", "--set-password")
	f.waitForSuccess("status", "--password", "lost", "--addr", f.nodes[2].ClientAddress)
	require.Zero(t, f.getMetric("quorate_failed_logins_total"))
	f.requireFailure("NOAUTH", "", "status")
	require.Positive(t, f.getMetric("quorate_failed_logins_total"))

	f.requireFailure("must be stopped", "second", "user", "reset-password", "admin", "--data-dir", "a3")
	f.stopNode("a3")
	f.requireFailure(`those are ["admin"]`, "second", "user", "reset-password", "root", "--data-dir", "a3")
	f.requireFailure("not the readable data directory", "second", "user", "reset-password", "admin", "--data-dir", "a4")
	f.requireFailure("password", "", "user", "reset-password", "admin", "--data-dir", "a3")
	f.runCommand("second", "user", "reset-password", "admin", "--data-dir", "a3")
	request := f.readFile(resetFile)
	f.startNode("a3")
	f.waitUntil("the reset", func() bool { return strings.Contains(f.readFile("a3.log"), "reset a password") })
	f.waitForSuccess("status", "--password", "second")
	require.NoFileExists(t, filepath.Join(f.directory, resetFile))

	// A copy of the request, as in a disk image, does not undo a later change.
	f.runCommand("third", "user", "alter", "admin", "--set-password", "--password", "second")
	f.stopNode("a3")
	f.writeFile(resetFile, request)
	f.startNode("a3")
	f.waitUntil("the refusal", func() bool { return strings.Contains(f.readFile("a3.log"), "not confirmed") })
	f.runCommand("", "status", "--password", "third")
}

func TestAcknowledgedLossStaysListedWithoutAWarning(t *testing.T) {
	runCommand := func(cluster *devcluster.Cluster, arguments ...string) string {
		arguments = append(arguments, "--addr", cluster.GetManifest().Nodes[0].ClientAddress)
		output, _ := exec.Command(clustertest.GetExecutable(), arguments...).CombinedOutput()
		return string(output)
	}
	options := devcluster.Options{Groups: "a=1", NoWitness: true}
	original := clustertest.StartCluster(t, options)
	options.BackupDirectory = filepath.Join(t.TempDir(), "backup")
	require.Contains(t, runCommand(original, "backup", "--output", options.BackupDirectory), "Backed up")
	restored := clustertest.StartCluster(t, options)
	database := clustertest.NewClient(t, client.Options{
		Addresses: []string{restored.GetManifest().Nodes[0].ClientAddress},
	})
	losses, err := database.ListLosses(t.Context())
	require.NoError(t, err)
	require.Contains(t, runCommand(restored, "status"), "are lost")

	require.Contains(t, runCommand(restored, "losses", "--acknowledge", "99"), "epoch 99 has no loss record")
	require.Equal(t, "OK\n", runCommand(restored, "losses", "--acknowledge", strconv.FormatUint(losses[0].Epoch, 10)))
	require.NotContains(t, runCommand(restored, "status"), "are lost")
	remaining, err := database.ListLosses(t.Context())
	require.NoError(t, err)
	require.Equal(t, losses, remaining)
}
