package stockclients

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	workerCount  = 4
	workerPause  = 10 * time.Millisecond
	waitTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
)

// endpoint has an empty authorityPath for plain text.
type endpoint struct{ address, user, password, authorityPath string }

func (e endpoint) loadTLS() *tls.Config {
	if e.authorityPath == "" {
		return nil
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	text, _ := os.ReadFile(e.authorityPath) // Without an authority, every handshake fails.
	config.RootCAs.AppendCertsFromPEM(text)
	return config
}

func (e endpoint) newGoRedisClient() *redis.Client {
	return redis.NewClient(&redis.Options{Addr: e.address, Username: e.user, Password: e.password, TLSConfig: e.loadTLS()})
}

// loader runs the workers of load.mjs with one library until ctx ends, and reports each line of their output.
type loader func(ctx context.Context, server endpoint, key string, report func(line string)) error

var loaders = map[string]loader{
	"go-redis":   loadWithGoRedis,
	"rueidis":    loadWithRueidis,
	"ioredis":    newScriptLoader("node", filepath.Join(workDirectory, "load.mjs"), "ioredis"),
	"node-redis": newScriptLoader("node", filepath.Join(workDirectory, "load.mjs"), "node-redis"),
	"redis-py":   newScriptLoader(os.Getenv("PYTHON"), "load.py"),
}

func formatCounterKey(key string, index int) string { return fmt.Sprintf("%s/%d", key, index) }

func runWorkers(ctx context.Context, key string, report func(string), send func(command ...string) error) {
	var workers sync.WaitGroup
	for index := range workerCount {
		workers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(workerPause) {
				err := send("ADD", "sailings", formatCounterKey(key, index), "1", "ID", rand.Text())
				if err == nil {
					report("ok")
					err = send("GET", "sailings", formatCounterKey(key, index))
				}
				if err != nil {
					report(formatResult(nil, err))
				}
			}
		})
	}
	workers.Wait()
}

func loadWithGoRedis(ctx context.Context, server endpoint, key string, report func(string)) error {
	client := server.newGoRedisClient()
	runWorkers(ctx, key, report, func(command ...string) error {
		return client.Do(context.WithoutCancel(ctx), convertArguments(command)...).Err()
	})
	return client.Close()
}

func loadWithRueidis(ctx context.Context, server endpoint, key string, report func(string)) error {
	options := rueidis.ClientOption{
		InitAddress: []string{server.address}, Username: server.user, Password: server.password, TLSConfig: server.loadTLS(),
	}
	client, err := rueidis.NewClient(options)
	if err != nil {
		return err
	}
	defer client.Close()
	runWorkers(ctx, key, report, func(command ...string) error {
		return client.Do(context.WithoutCancel(ctx), client.B().Arbitrary(command...).Build()).Error()
	})
	return nil
}

func newScriptLoader(program string, arguments ...string) loader {
	return func(ctx context.Context, server endpoint, key string, report func(string)) error {
		script := exec.CommandContext(context.WithoutCancel(ctx), program, arguments...)
		script.Args, script.Stderr = append(script.Args, server.address, key, strconv.Itoa(workerCount)), os.Stderr
		script.Env = append(os.Environ(), "QUORATE_USER="+server.user, "QUORATE_PASSWORD="+server.password,
			"QUORATE_CA="+server.authorityPath)
		input, _ := script.StdinPipe() // Start reports a lack of descriptors too.
		output, _ := script.StdoutPipe()
		err := script.Start()
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = input.Close() })
		for lines := bufio.NewScanner(output); lines.Scan(); {
			report(lines.Text())
		}
		return script.Wait()
	}
}

// load is every library's workers at once. Each library's key starts with prefix.
type load struct {
	t       *testing.T
	server  endpoint
	prefix  string
	cancel  func()
	running sync.WaitGroup

	mutex         sync.Mutex
	successCounts map[string]int
	failures      map[string][]string
}

func startLoad(t *testing.T, address string) *load {
	return startLoadAt(t, endpoint{address: address, user: user, password: password})
}

func startLoadAt(t *testing.T, server endpoint) *load {
	ctx, cancel := context.WithCancel(t.Context())
	l := &load{
		t: t, server: server, prefix: rand.Text(), cancel: cancel, successCounts: map[string]int{},
		failures: map[string][]string{},
	}
	for library, run := range loaders {
		l.running.Go(func() {
			assert.NoError(t, run(ctx, server, l.prefix+library, func(line string) { l.addLine(library, line) }))
		})
	}
	l.waitForProgress()
	return l
}

func (l *load) addLine(library, line string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if line == "ok" {
		l.successCounts[library]++
	} else {
		l.failures[library] = append(l.failures[library], line)
	}
}

func (l *load) getSuccessCount(library string) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.successCounts[library]
}

func (l *load) waitForProgress() {
	for library := range loaders {
		expected := l.getSuccessCount(library) + 5*workerCount
		hasProgress := func() bool { return l.getSuccessCount(library) >= expected }
		require.Eventually(l.t, hasProgress, waitTimeout, pollInterval, library)
	}
}

// finishLoad waits for every reply, and checks that each addition has taken effect at most once, and each
// acknowledged one exactly once.
func (l *load) finishLoad(address string) {
	l.cancel()
	l.running.Wait()
	server := l.server
	server.address = address
	client := server.newGoRedisClient()
	defer client.Close()
	for library := range loaders {
		sum := 0
		for index := range workerCount {
			row, err := client.Do(l.t.Context(), "GET", "sailings", formatCounterKey(l.prefix+library, index)).Result()
			require.NoError(l.t, err)
			value, err := strconv.Atoi(row.(map[any]any)["value"].(string))
			require.NoError(l.t, err)
			sum += value
		}
		successCount, failures := l.successCounts[library], l.failures[library]
		l.t.Logf("%s: %d successes, and the errors %.60q", library, successCount, failures)
		assert.GreaterOrEqual(l.t, sum, successCount, library)
		assert.LessOrEqual(l.t, sum, successCount+len(failures), library)
	}
}
