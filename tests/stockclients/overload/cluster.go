package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	writerName, readerName, password = "writer", "reader", "benchmark-password"
	startTimeout, pollInterval       = time.Minute, 100 * time.Millisecond
)

type node struct {
	Name          string `json:"name"`
	PID           int    `json:"pid"`
	ClientAddress string `json:"client_address"`
}

// cluster is three data nodes, a witness and a router.
type cluster struct {
	directory string
	nodes     []node
	leader    node
	// processes ends with the router.
	processes []*exec.Cmd
	// address and tlsConfig are those for clients.
	address   string
	tlsConfig *tls.Config
}

func startCluster(ctx context.Context, usesTLS bool) (*cluster, error) {
	directory, err := os.MkdirTemp("", "overload")
	if err != nil {
		return nil, err
	}
	c := &cluster{directory: directory}
	err = c.startNodes(ctx)
	if err == nil {
		err = c.startRouter(ctx, usesTLS)
	}
	if err != nil {
		c.stop()
		return nil, err
	}
	return c, nil
}

func (c *cluster) getPath(name string) string { return filepath.Join(c.directory, name) }

func (c *cluster) startProcess(ctx context.Context, cores string, arguments ...string) error {
	process := exec.CommandContext(ctx, "taskset", append([]string{"-c", cores, *binary}, arguments...)...)
	if *isVerbose {
		process.Stderr = os.Stderr
	}
	err := process.Start()
	if err == nil {
		c.processes = append(c.processes, process)
	}
	return err
}

func retryUntilSuccess(attempt func() error) error {
	deadline := time.Now().Add(startTimeout)
	for {
		err := attempt()
		if err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(pollInterval)
	}
}

func (c *cluster) startNodes(ctx context.Context) error {
	err := c.startProcess(ctx, *nodeCores,
		"dev", "--dir", c.getPath("nodes"), "--groups", "a=3", "--base-port", "0", "--no-proxy")
	if err != nil {
		return err
	}
	var manifest struct{ Nodes []node }
	err = retryUntilSuccess(func() error {
		text, err := os.ReadFile(c.getPath("nodes/cluster.json"))
		return errors.Join(err, json.Unmarshal(text, &manifest))
	})
	if err != nil {
		return err
	}
	c.nodes = manifest.Nodes
	if *isAnonymous {
		return nil
	}
	const userFormat = `{"name": %q, "password": %q, "rights": {"*": %q}}`
	options := redis.Options{Addr: c.nodes[0].ClientAddress}
	_, err = runCommand(ctx, options, "ADMIN", "user.create", fmt.Sprintf(userFormat, writerName, password, "admin"))
	if err != nil {
		return err
	}
	options.Username, options.Password = writerName, password
	_, err = runCommand(ctx, options, "ADMIN", "user.create", fmt.Sprintf(userFormat, readerName, password, "read"))
	return err
}

// runCommand repeats a command on a new connection until it succeeds.
func runCommand(ctx context.Context, options redis.Options, command ...any) (reply any, err error) {
	err = retryUntilSuccess(func() error {
		client := redis.NewClient(&options)
		defer client.Close()
		reply, err = client.Do(ctx, command...).Result()
		return err
	})
	return reply, err
}

func (c *cluster) startRouter(ctx context.Context, usesTLS bool) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	c.address = listener.Addr().String()
	_ = listener.Close() // Only the free port is needed.
	arguments := []string{"router", "--listen", c.address, "--addr", c.nodes[0].ClientAddress}
	if usesTLS {
		arguments = append(arguments, "--certificate", c.getPath("router.crt"), "--key", c.getPath("router.key"))
		err = c.createCertificates(ctx)
	}
	if err == nil {
		err = c.startProcess(ctx, *routerCores, arguments...)
	}
	if err != nil {
		return err
	}
	receipt, err := runCommand(ctx, c.getOptions(writerName), "PUT", "bookings", "first", "v")
	if err != nil {
		return err
	}
	for _, n := range c.nodes {
		if n.Name == receipt.(map[any]any)["leader"] {
			c.leader = n
		} else if *isDirect && strings.HasPrefix(n.Name, "a") {
			c.address = n.ClientAddress
		}
	}
	return nil
}

func (c *cluster) createCertificates(ctx context.Context) error {
	output, err := exec.CommandContext(ctx, *binary,
		"certs", "--config", c.getPath("nodes/cluster.toml"), "--output", c.directory, "--router", "127.0.0.1",
	).CombinedOutput()
	if err != nil {
		return fmt.Errorf("create certificates: %w: %s", err, output)
	}
	authority, err := os.ReadFile(c.getPath("ca.crt"))
	c.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	c.tlsConfig.RootCAs.AppendCertsFromPEM(authority)
	return err
}

func (c *cluster) getOptions(user string) redis.Options {
	options := redis.Options{Addr: c.address, TLSConfig: c.tlsConfig}
	if !*isAnonymous {
		options.Username, options.Password = user, password
	}
	return options
}

func signalNodes(signal syscall.Signal, nodes ...node) (err error) {
	for _, n := range nodes {
		if n.PID <= 0 {
			return fmt.Errorf("node %q has no process", n.Name)
		}
		err = errors.Join(err, syscall.Kill(n.PID, signal))
	}
	return err
}

// stallNodes pauses every node until wait returns.
func (c *cluster) stallNodes(wait func()) error {
	err := signalNodes(syscall.SIGSTOP, c.nodes...)
	wait()
	return errors.Join(err, signalNodes(syscall.SIGCONT, c.nodes...))
}

func (c *cluster) killLeader() error { return signalNodes(syscall.SIGKILL, c.leader) }

func (c *cluster) readRouterPeakBytes() (int, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.processes[len(c.processes)-1].Process.Pid))
	if err != nil {
		return 0, err
	}
	_, field, _ := strings.Cut(string(status), "VmHWM:")
	var kibibytes int
	_, err = fmt.Sscan(field, &kibibytes)
	return kibibytes << 10, err
}

// stop ignores errors, which only say that a process has ended already.
func (c *cluster) stop() {
	for _, process := range c.processes {
		_ = process.Process.Signal(syscall.SIGTERM)
	}
	for _, process := range c.processes {
		_ = process.Wait()
	}
	_ = os.RemoveAll(c.directory)
}
