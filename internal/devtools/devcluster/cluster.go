// Package devcluster runs a cluster on one machine, with one process per node, and injects faults into it.
package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/config"
)

const (
	startTimeout = 2 * time.Minute
	// allReadyTimeout is how long Start waits for every node once one accepts writes.
	allReadyTimeout   = 10 * time.Second
	readyPollInterval = 25 * time.Millisecond
)

var initialTables = []metadata.Table{
	{Name: "bookings", GrantThreshold: metadata.DefaultGrantThreshold},
	{Name: "sailings", GrantThreshold: metadata.DefaultGrantThreshold},
	{Name: "events", WriteWhileFenced: true},
}

// Options configures Start.
type Options struct {
	// Executable is the quorate binary.
	Executable string
	Directory  string
	// BasePort is the first node's client port. With 0, the kernel selects each port.
	BasePort int
	// Groups is like "a=3,b=3,c=3", which is the default for a new Directory.
	Groups    string
	NoWitness bool
	// ReadReplicas is like "dr=2". In a group that Groups has too, their numbers follow those of the voting nodes.
	ReadReplicas string
	// GroupRoundTrip is added between nodes of different groups. It needs the proxy.
	GroupRoundTrip time.Duration
	NoProxy        bool
	// Settings holds KEY=VALUE overrides of config.Tuning.
	Settings []string
	// If BackupDirectory or RestorePoint is set, the cluster is new, and created by backup.Restore.
	BackupDirectory   string
	RestorePoint      backup.Point
	RestoreIdentities []age.Identity
	// ServeArguments are appended to each node's command line.
	ServeArguments []string
	// RouterCount routers run beside the nodes, with RouterArguments.
	RouterCount     int
	RouterArguments []string
	// OpenFileLimit, if not 0, lowers that limit for each node.
	OpenFileLimit int
	// Logger receives faults and unexpected exits. The default discards them.
	Logger *slog.Logger
}

// Cluster supervises the nodes. Its methods are safe for concurrent use.
type Cluster struct {
	options Options
	config  *config.Config
	lock    io.Closer
	ports   portAllocator
	network *network
	// ctx ends the proxy and the control server, whose goroutines servers counts.
	ctx     context.Context
	cancel  context.CancelFunc
	servers sync.WaitGroup

	// operationMutex serializes faults and Close.
	operationMutex sync.Mutex
	// mutex guards each supervisedNode.process, isPublished and the manifest file.
	mutex          sync.Mutex
	nodes, routers []*supervisedNode
	isPublished    bool
	// abortStart ends Start early; it has no effect afterwards.
	abortStart context.CancelCauseFunc
}

// Start creates or reopens the cluster in options.Directory, and returns once it accepts writes. ctx
// bounds only the start. The nodes run until Close, or until this process ends.
func Start(ctx context.Context, options Options) (c *Cluster, err error) {
	if options.GroupRoundTrip < 0 || (options.GroupRoundTrip > 0 && options.NoProxy) {
		return nil, errors.New("--group-rtt must not be negative, and cannot be combined with --no-proxy")
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	c = &Cluster{options: options, ports: portAllocator{basePort: options.BasePort}}
	if c.lock, err = vfs.Default.Lock(filepath.Join(options.Directory, "dev.lock")); err != nil {
		return nil, fmt.Errorf("cannot lock %s; another `quorate dev` may be running there: %w", options.Directory, err)
	}
	c.ctx, c.cancel = context.WithCancel(context.WithoutCancel(ctx))
	// A restore, and the rebuilds after it, take as long as their data needs.
	if !options.isRestore() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, startTimeout)
		defer cancel()
	}
	ctx, c.abortStart = context.WithCancelCause(ctx)
	defer c.abortStart(nil)
	if err := c.startAll(ctx); err != nil {
		if cause := context.Cause(ctx); cause != nil && !errors.Is(cause, context.DeadlineExceeded) {
			err = cause
		}
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) startAll(ctx context.Context) error {
	c.removeRuntimeFiles()
	nodes, err := c.options.listNodes()
	if err != nil {
		return err
	}
	controlListener, proxyListeners, err := c.bindPorts(ctx, nodes)
	if err != nil {
		return err
	}
	if c.config, err = c.options.buildConfig(nodes); err != nil {
		return err
	}
	c.network = newNetwork(c.config.Nodes, c.options.GroupRoundTrip)
	c.startProxies(proxyListeners)
	for _, configured := range c.config.Nodes {
		c.nodes = append(c.nodes, newSupervisedNode(c.options.Directory, configured))
	}
	if err := c.addRouters(ctx); err != nil {
		return err
	}
	if err := c.startControlServer(controlListener); err != nil {
		return err
	}
	if err := cmp.Or(saveConfig(c.GetConfigPath(), c.config), c.healFaults()); err != nil {
		return err
	}
	if err := c.restoreFirstNode(ctx); err != nil {
		return err
	}
	for _, n := range c.nodes {
		if err := c.startNode(n); err != nil {
			return err
		}
	}
	_, err = node.Initialize(ctx, node.InitOptions{Members: c.config.GetMembers(), Tables: initialTables})
	if err != nil && !errors.Is(err, node.ErrAlreadyInitialized) {
		return err
	}
	if err := c.waitUntilReady(ctx, func() []Node { return c.GetManifest().GetDataNodes() }); err != nil {
		return err
	}
	if err := c.startRouters(ctx); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPublished = true
	return c.saveManifest()
}

func (c *Cluster) waitUntilReady(ctx context.Context, listNodes func() []Node) error {
	client := &http.Client{Timeout: time.Second, Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	for lastUnavailable := time.Now(); ctx.Err() == nil; time.Sleep(readyPollInterval) {
		readyCount, runningCount := 0, 0
		for _, n := range listNodes() {
			if n.PID != 0 {
				runningCount++
			}
			if n.PID != 0 && isReady(ctx, client, n) {
				readyCount++
			}
		}
		if readyCount == 0 {
			lastUnavailable = time.Now()
		} else if readyCount == runningCount || time.Since(lastUnavailable) > allReadyTimeout {
			return nil
		}
	}
	return fmt.Errorf("no node became ready within %s; see the logs in %s", startTimeout, c.options.Directory)
}

func isReady(ctx context.Context, client *http.Client, n Node) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.HTTPAddress+"/readyz", nil)
	if err != nil {
		return false
	}
	response, err := client.Do(request)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// GetConfigPath returns the path of the generated cluster.toml.
func (c *Cluster) GetConfigPath() string { return filepath.Join(c.options.Directory, configName) }

// GetManifest returns the nodes with their current process IDs.
func (c *Cluster) GetManifest() Manifest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.buildManifest()
}

// buildManifest requires c.mutex.
func (c *Cluster) buildManifest() (manifest Manifest) {
	for _, n := range c.nodes {
		description := n.Node
		if n.process != nil {
			description.PID = n.process.Pid
		}
		manifest.Nodes = append(manifest.Nodes, description)
	}
	manifest.Routers = c.describeRouters()
	return manifest
}

// saveManifest requires c.mutex.
func (c *Cluster) saveManifest() error {
	if !c.isPublished {
		return nil
	}
	return writeRuntimeFile(c.options.Directory, manifestName, c.buildManifest())
}

func (c *Cluster) removeRuntimeFiles() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPublished = false
	for _, name := range []string{manifestName, controlName} {
		_ = os.Remove(filepath.Join(c.options.Directory, name)) // It may not exist.
	}
}

// Close stops every node and removes cluster.json. The data stays.
func (c *Cluster) Close() error {
	c.operationMutex.Lock()
	defer c.operationMutex.Unlock()
	if c.ctx.Err() != nil {
		return nil
	}
	c.endNodes(c.routers, syscall.SIGTERM)
	c.endNodes(c.nodes, syscall.SIGTERM)
	c.removeRuntimeFiles()
	c.cancel()
	c.servers.Wait()
	return errors.Join(c.ports.Close(), c.lock.Close())
}
