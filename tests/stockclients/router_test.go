package stockclients

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type router struct {
	Name          string `json:"name"`
	ClientAddress string `json:"client_address"`
	HTTPAddress   string `json:"http_address"`
}

func listRouters(t *testing.T) []router {
	text, err := os.ReadFile(filepath.Join(workDirectory, "cluster", "cluster.json"))
	require.NoError(t, err)
	var manifest struct{ Routers []router }
	require.NoError(t, json.Unmarshal(text, &manifest))
	return manifest.Routers
}

// waitForRoute returns the leader, and the replica that the router at address uses.
func waitForRoute(t *testing.T, address string) (leader, replica string) {
	findName := func(pattern, line string) string {
		match := regexp.MustCompile(pattern).FindStringSubmatch(sendWithGoRedis(t.Context(), address, strings.Fields(line)))
		return append(match, "", "")[1]
	}
	require.Eventually(t, func() bool {
		leader = findName(`leader:(a\d).*rule:ALL CLUSTER`, "PUT events probe v SCOPE strict")
		replica = findName(`router_node:(\w+)`, "INFO")
		return leader != "" && replica != "" && leader != replica
	}, waitTimeout, pollInterval)
	return leader, replica
}

func TestRouterHidesAPausedNode(t *testing.T) {
	address := listRouters(t)[0].ClientAddress
	l := startLoad(t, address)
	_, replica := waitForRoute(t, address)
	injectFault(t, "pause", replica)
	l.waitForProgress()
	l.cancel()
	l.running.Wait() // Every worker has its reply while the node is paused.
	injectFault(t, "resume", replica)
	waitForRoute(t, address)
	l.finishLoad(address)
	assert.Empty(t, l.failures)
}

func TestRouterHidesAFailover(t *testing.T) {
	address := listRouters(t)[0].ClientAddress
	l := startLoad(t, address)
	leader, _ := waitForRoute(t, address)
	injectFault(t, "kill", leader)
	l.waitForProgress()
	injectFault(t, "start", leader)
	waitForRoute(t, address)
	l.finishLoad(address)
	assert.Empty(t, l.failures)
}

// startHAProxy runs the shipped configuration with the addresses of routers, and returns its address.
func startHAProxy(t *testing.T, routers []router) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	require.NoError(t, err)
	defer socket.Close()
	text, err := os.ReadFile("../../deploy/haproxy.cfg")
	require.NoError(t, err)
	config := strings.NewReplacer("bind :7400", "bind fd@3", " check-ssl ca-file /etc/quorate/certs/ca.crt", "").
		Replace(regexp.MustCompile(`(?m)^ +server .*\n`).ReplaceAllString(string(text), ""))
	for _, r := range routers {
		_, port, _ := net.SplitHostPort(r.HTTPAddress)
		config += fmt.Sprintf("    server %s %s port %s\n", r.Name, r.ClientAddress, port)
	}
	path := filepath.Join(t.TempDir(), "haproxy.cfg")
	require.NoError(t, os.WriteFile(path, []byte(config), 0o600))
	proxy := exec.CommandContext(t.Context(), os.Getenv("HAPROXY"), "-db", "-n", "200", "-f", path)
	proxy.ExtraFiles, proxy.Stderr = []*os.File{socket}, t.Output()
	require.NoError(t, proxy.Start())
	t.Cleanup(func() { _ = proxy.Wait() })
	return listener.Addr().String()
}

func TestHAProxyReplacesAFailedRouter(t *testing.T) {
	routers := listRouters(t)
	for action, repair := range map[string]string{"kill": "start", "stop": "start", "pause": "resume"} {
		t.Run(action, func(t *testing.T) {
			for _, r := range routers {
				waitForRoute(t, r.ClientAddress)
			}
			address := startHAProxy(t, routers)
			l := startLoad(t, address)
			injectFault(t, action, routers[0].Name)
			l.waitForProgress()
			injectFault(t, repair, routers[0].Name)
			waitForRoute(t, routers[0].ClientAddress)
			l.finishLoad(routers[1].ClientAddress)
			if action == "stop" {
				assert.Empty(t, append(l.failures["go-redis"], l.failures["ioredis"]...))
			}
			for library, failures := range l.failures {
				for _, failure := range failures {
					assert.NotRegexp(t, noEffectError, failure, library)
				}
			}
		})
	}
}

func TestRouterRestartsWithoutAnError(t *testing.T) {
	routers := listRouters(t)
	for name, address := range map[string]string{"alone": routers[0].ClientAddress, "HAProxy": startHAProxy(t, routers)} {
		t.Run(name, func(t *testing.T) {
			l := startLoad(t, address)
			for range 2 {
				injectFault(t, "replace", routers[0].Name, routers[1].Name)
				l.waitForProgress()
			}
			l.finishLoad(address)
			assert.Empty(t, l.failures)
		})
	}
}
