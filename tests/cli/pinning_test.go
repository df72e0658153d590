package cli_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/base/loopback/loopbacktest"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func startSingleNode(t *testing.T) (address string) {
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=1", NoWitness: true})
	return cluster.GetManifest().Nodes[0].ClientAddress
}

// recordingProxy puts a node on another address.
type recordingProxy struct {
	listener net.Listener
	mutex    sync.Mutex
	received strings.Builder
}

func (p *recordingProxy) Write(data []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.received.Write(data)
}

func (p *recordingProxy) getReceived() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.received.String()
}

func startRecordingProxy(t *testing.T, address, target string) *recordingProxy {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	p := &recordingProxy{listener: listener}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go p.forwardConnection(t.Context(), accepted, target)
		}
	}()
	return p
}

func (p *recordingProxy) forwardConnection(ctx context.Context, accepted net.Conn, target string) {
	defer accepted.Close()
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	defer dialed.Close()
	go func() { _, _ = io.Copy(accepted, dialed) }()
	_, _ = io.Copy(dialed, io.TeeReader(accepted, p))
}

// fetchReadiness returns a status code of 0 if the request fails.
func fetchReadiness(t *testing.T, address string) (statusCode int, text string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/readyz", nil)
	require.NoError(t, err)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}

func TestRouterAndClientIgnoreAnotherClusterOnANodesAddress(t *testing.T) {
	t.Parallel()
	own := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3", NoWitness: true, RouterCount: 1})
	otherAddress, router := startSingleNode(t), own.GetManifest().Routers[0]
	var addresses []string
	for _, node := range own.GetManifest().Nodes {
		addresses = append(addresses, node.ClientAddress)
	}
	user := client.User{Name: "app", Password: "same-password", Rights: map[string]string{"*": "admin"}}
	connectAsUser := func(addresses ...string) *client.Client {
		return newClient(t, client.Options{
			Addresses: addresses, User: user.Name, Password: user.Password,
			DialTimeout: time.Second, ReplyTimeout: time.Second, RetryTimeout: time.Second,
		})
	}
	for _, address := range []string{addresses[0], otherAddress} {
		_, err := newClient(t, client.Options{Addresses: []string{address}}).CreateUser(t.Context(), user)
		require.NoError(t, err)
	}
	clients := []*client.Client{connectAsUser(addresses...), connectAsUser(router.ClientAddress)}
	waitForWrites := func() {
		for _, database := range clients {
			waitUntil(t, func() bool {
				_, err := database.Put(t.Context(), "bookings", "own", nil)
				return err == nil
			})
		}
	}
	waitForWrites()

	require.NoError(t, own.InjectFault("kill", "a1"))
	proxy := startRecordingProxy(t, addresses[0], otherAddress)
	require.NoError(t, own.InjectFault("pause", "a2,a3"))
	// Release 0.2.0 changed its cluster after 5 s of silence.
	for deadline := time.Now().Add(8 * time.Second); time.Now().Before(deadline); {
		for _, database := range clients {
			_, err := database.Put(t.Context(), "bookings", "misdirected", nil)
			require.Error(t, err)
		}
	}
	statusCode, _ := fetchReadiness(t, router.HTTPAddress)
	assert.Equal(t, http.StatusServiceUnavailable, statusCode)
	log, err := os.ReadFile(router.LogFile)
	require.NoError(t, err)
	assert.Regexp(t, "ERROR.*"+addresses[0]+".*belongs to another cluster", string(log))

	require.NoError(t, own.InjectFault("resume", "a2,a3"))
	waitForWrites()
	assert.NotEmpty(t, proxy.getReceived())
	assert.Empty(t, strings.ReplaceAll(proxy.getReceived(), "*1\r\n$9\r\nCLUSTERID\r\n", ""))
}

func TestAddressesOfTwoClustersNeedAClusterID(t *testing.T) {
	t.Parallel()
	own, other, s := startSingleNode(t), startSingleNode(t), shell{t: t}
	ownID := runJSON[client.Status](s, "status", "--addr", own).ClusterID
	mixed := s.withEnvironment("QUORATE_ADDR=" + other + "," + own)
	mixed.requireFailure("belong to different clusters", "put", "bookings", "k", "v")
	s.requireFailure("belongs to another cluster", "put", "bookings", "k", "v", "--addr", other, "--cluster-id", ownID)
	mixed.runCommand("put", "bookings", "k", "direct", "--cluster-id", ownID)
	assert.Equal(t, "direct\n", s.runCommand("get", "bookings", "k", "--addr", own))

	startRouter := func(flags ...string) (address, httpAddress string) {
		address = loopbacktest.ReserveAddress(t)
		httpAddress = loopbacktest.ReserveAddress(t)
		arguments := []string{"router", "--listen", address, "--http", httpAddress, "--addr", other + "," + own}
		router := devcluster.NewCommand(t.Context(), 0, clustertest.GetExecutable(), append(arguments, flags...))
		router.Stderr = t.Output()
		require.NoError(t, router.Start())
		t.Cleanup(func() { _ = router.Wait() })
		return address, httpAddress
	}
	_, undecided := startRouter()
	address, decided := startRouter("--cluster-id", ownID)
	waitUntil(t, func() bool {
		statusCode, text := fetchReadiness(t, undecided)
		require.NotEqual(t, http.StatusOK, statusCode)
		return strings.Contains(text, "belong to different clusters")
	})
	waitUntil(t, func() bool {
		statusCode, _ := fetchReadiness(t, decided)
		return statusCode == http.StatusOK
	})
	s.runCommand("put", "bookings", "k", "routed", "--addr", address, "--cluster-id", ownID)
	assert.Equal(t, "routed\n", s.runCommand("get", "bookings", "k", "--addr", own))
	s.requireFailure("", "get", "bookings", "k", "--addr", other)
}
