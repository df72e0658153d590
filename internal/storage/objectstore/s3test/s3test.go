// Package s3test runs SeaweedFS, a real S3 server, on loopback for a test.
package s3test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/base/loopback/loopbacktest"
)

const (
	keyID, secretKey = "test-key", "test-secret"
	region, bucket   = "us-east-1", "quorate-test"
	identities       = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`
)

// StartServer returns the location of an empty bucket. Until the test ends, it sets every variable that package
// objectstore reads, so neither this process nor its children can reach another server. The test cannot be parallel.
func StartServer(t *testing.T) string {
	t.Helper()
	executable, err := exec.LookPath("weed")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("weed, the SeaweedFS server, is not in PATH; see README.md")
	}
	require.NoError(t, err)
	address := loopbacktest.ReserveAddress(t)
	startProcess(t, executable, address)
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": "", "AWS_ENDPOINT_URL": "http://" + address, "AWS_REGION": region,
		"AWS_ACCESS_KEY_ID": keyID, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "",
	} {
		t.Setenv(name, value)
	}
	options := &minio.Options{Creds: credentials.NewStaticV4(keyID, secretKey, ""), Region: region, MaxRetries: 1}
	client, err := minio.New(address, options)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_ = client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}) // The write shows whether it exists.
		_, err := client.PutObject(t.Context(), bucket, "ready", strings.NewReader("x"), 1, minio.PutObjectOptions{})
		assert.NoError(collect, err)
	}, time.Minute, 100*time.Millisecond)
	require.NoError(t, client.RemoveObject(t.Context(), bucket, "ready", minio.RemoveObjectOptions{}))
	return "s3://" + bucket
}

func startProcess(t *testing.T, executable, address string) {
	directory := t.TempDir()
	configuration := fmt.Appendf(nil, identities, keyID, secretKey)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), configuration, 0o600))
	formatPortFlag := func(name, address string) string {
		_, port, _ := net.SplitHostPort(address)
		return "-" + name + "=" + port
	}
	arguments := []string{
		"-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=0",
		"-filer.localSocket=filer.sock", "-s3", "-s3.config=s3.json", "-s3.localSocket=s3.sock", "-s3.port.iceberg=0",
		formatPortFlag("s3.port", address),
	}
	for _, name := range []string{
		"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc",
	} {
		arguments = append(arguments, formatPortFlag(name, loopbacktest.ReserveAddress(t)))
	}
	var output strings.Builder
	server := exec.CommandContext(t.Context(), executable, arguments...)
	server.Dir = directory
	server.Env = []string{"HOME=" + directory}
	server.Stderr = &output
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Wait() // The end of the test's context has killed it.
		if t.Failed() {
			t.Logf("log of the S3 server:\n%s", output.String()[max(0, output.Len()-2048):])
		}
	})
}
