package cli_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/loopback/loopbacktest"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/router/takeover"
)

// restartableRouter is a sequence of processes on one address, of which a mock of systemd learns.
type restartableRouter struct {
	t            *testing.T
	address      string
	arguments    []string
	tls          *tls.Config
	notification *net.UnixConn
	pid          int
}

func startRestartableRouter(c *tlsCluster, t *testing.T, usesTLS bool) *restartableRouter {
	r := &restartableRouter{t: t, address: loopbacktest.ReserveAddress(t)}
	r.arguments = []string{
		"router", "--listen", r.address, "--http", loopbacktest.ReserveAddress(t),
		"--addr", c.config.Nodes[0].ClientAddress, "--ca", c.getPath("tls/ca.crt"),
	}
	if usesTLS {
		r.arguments = append(r.arguments, "--certificate", c.getPath("tls/router.crt"), "--key", c.getPath("tls/router.key"))
		r.tls = c.options.TLS
	}
	var err error
	r.notification, err = net.ListenUnixgram("unixgram", &net.UnixAddr{Net: "unixgram", Name: "@notify-" + r.address})
	require.NoError(t, err)
	// A pipe would make Wait last as long as the successors that inherit it.
	logFile, err := os.Create(filepath.Join(t.TempDir(), "router.log"))
	require.NoError(t, err)
	process := exec.Command(clustertest.GetExecutable(), r.arguments...)
	process.Env = []string{"NOTIFY_SOCKET=@notify-" + r.address}
	process.Stderr = logFile
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, process.Start())
	r.pid = process.Process.Pid
	t.Cleanup(func() {
		_ = syscall.Kill(-process.Process.Pid, syscall.SIGKILL)
		_, _, _ = process.Wait(), r.notification.Close(), logFile.Close()
		text, _ := os.ReadFile(logFile.Name())
		t.Logf("%s", text)
	})
	waitUntil(t, func() bool {
		connection, err := r.dial()
		return err == nil && connection.Close() == nil
	})
	return r
}

func (r *restartableRouter) restart() {
	require.NoError(r.t, syscall.Kill(r.pid, syscall.SIGUSR2))
	require.NoError(r.t, r.notification.SetReadDeadline(time.Now().Add(testTimeout)))
	message := make([]byte, 64)
	count, err := r.notification.Read(message)
	require.NoError(r.t, err)
	_, err = fmt.Sscanf(string(message[:count]), "MAINPID=%d", &r.pid)
	require.NoError(r.t, err)
}

type rawConnection struct {
	net.Conn
	reader *resp.Reader
}

// dial returns a connection that has logged in, and speaks RESP3.
func (r *restartableRouter) dial() (c rawConnection, err error) {
	if r.tls != nil {
		c.Conn, err = tls.Dial("tcp", r.address, r.tls)
	} else {
		c.Conn, err = net.Dial("tcp", r.address)
	}
	if err != nil {
		return c, err
	}
	c.reader = resp.NewReader(c, 4096)
	_ = c.SetDeadline(time.Now().Add(testTimeout))
	_, err = c.exchange(encodeLine("HELLO 3 AUTH admin admin-password SETNAME kept"))
	return c, err
}

func encodeLine(line string) []byte { return resp.AppendCommand(nil, strings.Fields(line)...) }

func (c rawConnection) exchange(input []byte) (reply resp.Value, err error) {
	if _, err = c.Write(input); err == nil {
		reply, err = c.reader.ReadValue()
	}
	if err == nil && reply.Type == resp.TypeError {
		err = fmt.Errorf("error reply: %s", reply.Bytes)
	}
	return reply, err
}

// runPipeline keeps the socket full with chunks that end within a command, and checks the order of the replies.
func (c rawConnection) runPipeline(t *testing.T, key string, isStopping *atomic.Bool, replyCount *atomic.Int64) {
	const pairCount, chunkBytes = 20, 997
	for serial := 0; !isStopping.Load(); serial += pairCount {
		var input []byte
		for index := range pairCount {
			input = append(input, encodeLine(fmt.Sprintf("PUT sailings %s %d SCOPE majority", key, serial+index))...)
			input = append(input, encodeLine("GET sailings "+key)...)
		}
		for ; len(input) > chunkBytes; input = input[chunkBytes:] {
			_, _ = c.Write(input[:chunkBytes]) // The next exchange fails too.
			time.Sleep(time.Millisecond)
		}
		for index := range pairCount {
			_, putErr := c.exchange(input)
			row, err := c.exchange(nil)
			input = nil
			if !assert.NoError(t, putErr) || !assert.NoError(t, err) {
				return
			}
			assert.Equal(t, strconv.Itoa(serial+index), row.GetField("value").GetText())
			replyCount.Add(1)
		}
	}
}

func TestRouterRestartsWithoutClosingAConnection(t *testing.T) {
	c := startTLSCluster(t)
	c.runCommand("certs", "--config", c.getPath("cluster.toml"), "--output", c.getPath("tls"), "--router", "127.0.0.1")
	c.runCommand("table", "create", "quiet")
	for name, usesTLS := range map[string]bool{"plain text": false, "TLS": true} {
		t.Run(name, func(t *testing.T) { checkRestarts(t, startRestartableRouter(c, t, usesTLS)) })
	}
	t.Run("silent successor", func(t *testing.T) { checkSilentSuccessor(t, startRestartableRouter(c, t, false)) })
	t.Run("stopped relay", func(t *testing.T) { checkStoppedRelay(t, startRestartableRouter(c, t, true)) })
	t.Run("refusal", func(t *testing.T) { checkRefusalNamesThePresentProcess(t, startRestartableRouter(c, t, false)) })
	t.Run("open file limit", func(t *testing.T) { checkOpenFileLimit(t, startRestartableRouter(c, t, true)) })
}

// checkStoppedRelay sends SIGTERM to the process that decrypts for its successor.
func checkStoppedRelay(t *testing.T, r *restartableRouter) {
	blocked, err := r.dial()
	require.NoError(t, err)
	defer blocked.Close()
	relayPID := r.pid
	_, err = blocked.Write(encodeLine("CHANGES $ TABLE quiet BLOCK 300000"))
	require.NoError(t, err)
	r.restart()
	_, err = blocked.exchange(nil) // The connection moves after this page.
	require.NoError(t, err)
	_, err = blocked.exchange(append(encodeLine("PING"), encodeLine("CHANGES $ TABLE quiet BLOCK 300000")...))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(relayPID, syscall.SIGTERM))
	page, err := blocked.exchange(nil)
	require.NoError(t, err, "SIGTERM ends BLOCK with an empty page")
	require.NotEmpty(t, page.GetField("next").GetText())
}

func checkRefusalNamesThePresentProcess(t *testing.T, r *restartableRouter) {
	r.restart()
	// The successor accepts takeovers only once its own is complete.
	waitUntil(t, func() bool {
		_, diagnostics, _ := shell{t: t}.tryCommand(append(r.arguments, "--take-over", "--cluster-id", strings.Repeat("A", 26))...)
		return strings.Contains(diagnostics, fmt.Sprintf("from process %d,", r.pid))
	})
}

// checkOpenFileLimit leaves the router too few descriptors to relay its TLS connections.
func checkOpenFileLimit(t *testing.T, r *restartableRouter) {
	connections := make([]rawConnection, 60)
	for index := range connections {
		var err error
		connections[index], err = r.dial()
		require.NoError(t, err)
		t.Cleanup(func() { _ = connections[index].Close() })
	}
	files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", r.pid))
	require.NoError(t, err)
	limit := uint64(len(files) + len(connections)/2)
	require.NoError(t, unix.Prlimit(r.pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	s := shell{t: t}
	s.requireFailure("keeps its clients: decrypting its", append(r.arguments, "--take-over")...)
	for _, connection := range connections {
		_, err := connection.exchange(encodeLine("PING"))
		require.NoError(t, err)
	}
}

func checkRestarts(t *testing.T, r *restartableRouter) {
	dial := func(input []byte) rawConnection {
		connection, err := r.dial()
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = connection.Write(input)
		require.NoError(t, err)
		return connection
	}
	value := strings.Repeat("v", 300_000)
	largeCommand := encodeLine("PUT sailings large " + value)
	idle, uploading := dial(nil), dial(largeCommand[:200_000])
	blocked, insideMulti := dial(encodeLine("CHANGES $ TABLE quiet BLOCK 300000")), dial(encodeLine("MULTI"))

	var clients sync.WaitGroup
	var isStopping atomic.Bool
	var replyCount atomic.Int64
	defer clients.Wait()
	defer isStopping.Store(true)
	for index := range 3 {
		connection := dial(nil)
		clients.Go(func() { connection.runPipeline(t, strconv.Itoa(index), &isStopping, &replyCount) })
	}
	clients.Go(func() {
		for !isStopping.Load() {
			connection, err := r.dial()
			if !assert.NoError(t, err) {
				return
			}
			_ = connection.Close()
		}
	})

	s := shell{t: t}
	s.requireFailure("--take-over", r.arguments...)
	s.requireFailure("keeps its clients: its cluster ID is", append(r.arguments, "--take-over", "--cluster-id",
		"other")...)
	for range 3 {
		r.restart()
		target := replyCount.Load() + 200
		waitUntil(t, func() bool { return replyCount.Load() >= target || t.Failed() })
	}

	page, err := blocked.exchange(nil)
	require.NoError(t, err)
	assert.NotEmpty(t, page.GetField("next").GetText())
	_, err = uploading.exchange(largeCommand[200_000:])
	require.NoError(t, err)
	row, err := idle.exchange(encodeLine("GET sailings large"))
	require.NoError(t, err)
	assert.Equal(t, resp.TypeMap, row.Type)
	assert.True(t, row.GetField("value").GetText() == value)
	clientList, err := idle.exchange(encodeLine("ADMIN " + api.AdminClientList))
	require.NoError(t, err)
	assert.Regexp(t, `"name":"kept".*"connection_count":([7-9]|\d\d)`, clientList.GetText())
	_, err = insideMulti.exchange(nil)
	require.NoError(t, err)
	_, err = insideMulti.exchange(encodeLine("PUT sailings multi v"))
	require.ErrorContains(t, err, "between MULTI and EXEC")

	isStopping.Store(true)
	clients.Wait()
	_, err = blocked.Write(encodeLine("CHANGES $ TABLE quiet BLOCK 300000"))
	require.NoError(t, err)
	_, err = idle.exchange(encodeLine("POSITION"))
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(r.pid, syscall.SIGTERM))
	_, err = blocked.exchange(nil)
	require.NoError(t, err, "SIGTERM ends BLOCK with an empty page")
	_, err = idle.reader.ReadValue()
	require.ErrorContains(t, err, "EOF")
}

// checkSilentSuccessor plays a successor that is paused after its offer.
func checkSilentSuccessor(t *testing.T, r *restartableRouter) {
	address, err := net.ResolveTCPAddr("tcp", r.address)
	require.NoError(t, err)
	channel, err := takeover.Dial(address)
	require.NoError(t, err)
	defer channel.Close()
	channel.SetDeadline(time.Now().Add(testTimeout))
	files, err := channel.Receive(new(takeover.Offer))
	require.NoError(t, err)
	defer takeover.CloseFiles(files)
	connection, err := r.dial()
	require.NoError(t, err)
	defer connection.Close()

	r.restart()
	_, err = connection.exchange(encodeLine("PUT sailings k v"))
	require.NoError(t, err)
	var dismissal takeover.Connection
	_, err = channel.Receive(&dismissal)
	require.NoError(t, err)
	require.True(t, dismissal.IsSuperseded)
}
