package devcluster

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/node/config"
)

const (
	stopTimeout     = 8 * time.Second
	maxLogLineBytes = 2048
	// runtimeSettings equals that of deploy/quorate@.service. The Go runtime's monitor thread sleeps while a process is idle,
	// and each log write wakes it to poll every 20 µs. With a scheduler trace it never sleeps, so its period grows to 10 ms
	// and stays there. The trace's interval is the longest possible, 25 days. See journal/replica-wakeups.md.
	runtimeSettings = "GODEBUG=schedtrace=2147483647"
)

type supervisedNode struct {
	Node
	faultFile string
	// process is nil while the node is down.
	process *process
	// isPaused says that the last signal to the node was SIGSTOP. Cluster.operationMutex guards it.
	isPaused bool
}

type process struct {
	*os.Process
	// exited is closed once the manifest shows the exit.
	exited         chan struct{}
	isExitExpected atomic.Bool
}

func newSupervisedNode(directory string, configured config.Node) *supervisedNode {
	path := filepath.Join(directory, configured.Name)
	n := &supervisedNode{faultFile: path + ".disk-delay", Node: Node{
		Name: configured.Name, Group: configured.Group, Role: "data", ClientAddress: configured.ClientAddress,
		HTTPAddress: configured.HTTPAddress, DataDirectory: path, LogFile: path + ".log",
	}}
	if configured.Witness {
		n.Role = "witness"
	} else if configured.ReadReplica {
		n.Role = "read_replica"
	}
	return n
}

func (c *Cluster) startNode(n *supervisedNode) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if n.process != nil {
		return nil
	}
	return c.startProcess(n)
}

// startProcess requires c.mutex.
func (c *Cluster) startProcess(n *supervisedNode) error {
	logFile, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }()
	command := NewCommand(c.ctx, c.options.OpenFileLimit, c.options.Executable, c.listArguments(n))
	// The last value of a variable wins, so a GOMAXPROCS in the supervisor's environment overrides this one.
	threadLimit := fmt.Sprintf("GOMAXPROCS=%d", computeThreadLimit(len(c.nodes)))
	command.Env = append([]string{threadLimit, runtimeSettings}, os.Environ()...)
	// Its own process group keeps the terminal's signals from the node.
	command.Stdout = logFile
	command.Stderr = logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// The node exits when this pipe closes, which the kernel does even if the supervisor is killed.
	if _, err = command.StdinPipe(); err == nil {
		err = command.Start()
	}
	if err != nil {
		return fmt.Errorf("start node %s: %w", n.Name, err)
	}
	n.process = &process{Process: command.Process, exited: make(chan struct{})}
	go c.waitForExit(n, n.process, command)
	return c.saveManifest()
}

// NewCommand is exec.CommandContext with an open file limit, unless that is 0.
func NewCommand(ctx context.Context, openFileLimit int, executable string, arguments []string) *exec.Cmd {
	if openFileLimit == 0 {
		return exec.CommandContext(ctx, executable, arguments...)
	}
	script := fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, openFileLimit)
	return exec.CommandContext(ctx, "sh", append([]string{"-c", script, executable}, arguments...)...)
}

// computeThreadLimit returns the GOMAXPROCS of each of nodeCount processes that share this machine. With Go's default,
// every node's collector and idle threads would use all cores. With fewer, the leader's requests wait for a thread
// during a collection or a flush. See journal/garbage-collection.md.
func computeThreadLimit(nodeCount int) int {
	const minThreadCount = 4
	coreCount := runtime.GOMAXPROCS(0)
	return min(coreCount, max(minThreadCount, 4*coreCount/nodeCount))
}

func (c *Cluster) waitForExit(n *supervisedNode, p *process, command *exec.Cmd) {
	defer close(p.exited)
	_ = command.Wait() // ProcessState describes the result.
	if !p.isExitExpected.Load() {
		lastLine := readLastLine(n.LogFile)
		c.options.Logger.Warn("node exited", "node", n.Name, "status", command.ProcessState.String(), "log_file", n.LogFile)
		if !strings.Contains(lastLine, control.ErrRemoved.Error()) {
			c.abortStart(fmt.Errorf("node %s exited (%s): %s", n.Name, command.ProcessState, lastLine))
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if n.process == p {
		n.process = nil
	}
	if err := c.saveManifest(); err != nil {
		c.options.Logger.Error("cannot update "+manifestName, "error", err)
	}
}

// readLastLine returns "" if the file cannot be read.
func readLastLine(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer func() { _ = file.Close() }()
	_, _ = file.Seek(-maxLogLineBytes, io.SeekEnd) // A shorter file is read from its start.
	data, _ := io.ReadAll(file)
	data = bytes.TrimSpace(data)
	return string(data[bytes.LastIndexByte(data, '\n')+1:])
}

// signalNodes returns the processes of those nodes that are running.
func (c *Cluster) signalNodes(nodes []*supervisedNode, signal syscall.Signal) (processes []*process) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, n := range nodes {
		n.isPaused = signal == syscall.SIGSTOP && n.process != nil
		if n.process == nil {
			continue
		}
		if signal == syscall.SIGKILL || signal == syscall.SIGTERM {
			n.process.isExitExpected.Store(true)
		}
		_ = n.process.Signal(signal) // It fails only if the process has just exited.
		processes = append(processes, n.process)
	}
	if signal == syscall.SIGSTOP {
		for _, p := range processes {
			p.waitUntilStopped()
		}
	}
	return processes
}

// endNodes sends signal to nodes, and waits for them to exit.
func (c *Cluster) endNodes(nodes []*supervisedNode, signal syscall.Signal) {
	for _, p := range c.signalNodes(nodes, signal) {
		_ = p.Signal(syscall.SIGCONT) // A paused process would not handle SIGTERM.
		defer time.AfterFunc(stopTimeout, func() { _ = p.Kill() }).Stop()
		defer func() { <-p.exited }()
	}
}
