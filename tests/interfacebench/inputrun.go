package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/base/descriptors"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/devtools/bench"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/node/config"
)

// settleTime lets the clients of an input log in before the main job starts. Their closed connections may still have
// commands for up to drainTimeout, which must not reach the next run.
const settleTime, drainTimeout, drainPollInterval = 2 * time.Second, time.Minute, time.Second

var (
	movesPattern       = regexp.MustCompile(`(?m)^quorate_router_moves_total\S* (\d+)$`)
	connectionsPattern = regexp.MustCompile(`(?m)^quorate_(?:router_)?client_connections (\d+)$`)
)

// mainJob describes the cluster, and the `quorate bench` that runs without and then with each input.
type mainJob struct {
	executable, groups                                string
	rate, connectionCount, openFileLimit, routerCount int
	duration                                          time.Duration
}

// inputTarget is a cluster with users. The inputs go to entry, which is the first router or else target.gateway.
type inputTarget struct {
	*target
	mainJob
	cluster     *devcluster.Cluster
	entry       devcluster.Node
	peerAddress string
	// Each of largeCursors precedes a change of 1 MiB, and probeCursor is the position of the last one.
	largeCursors []string
	probeCursor  atomic.Pointer[string]
	// pausedName is empty while every node runs.
	pausedName string
	// position and newUsers are renewed before each run.
	position string
	newUsers []string
	serial   atomic.Int64
}

// observation is the result of one run of the main job.
type observation struct {
	p99            bench.Millis
	failures       []error
	errorCount     int64
	moveCount      int
	probeDurations []time.Duration
	// gatewayCores and logBytes are measured on the process that gets the input.
	gatewayCores float64
	logBytes     int64
	peakMemory   []string
}

func (j mainJob) runInputs(ctx context.Context, directory string, selector *regexp.Regexp) error {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Executable: j.executable, Directory: directory, Groups: j.groups, NoProxy: true, OpenFileLimit: j.openFileLimit,
		RouterCount: j.routerCount,
	})
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Close() }()
	t := &inputTarget{mainJob: j, cluster: cluster}
	if err := t.prepareCluster(ctx, directory); err != nil {
		return err
	}
	defer t.client.Close()
	header := "| Input | Clients | Exits | Elections | Others' errors | p99 ms |"
	for _, probe := range inputProbes {
		header += " " + probe.name + ", max ms |"
	}
	header += " Router moves | Entry cores | Log KiB | Peak MiB by process |"
	fmt.Printf("Input to %s; %s leads. Pairs are without / with the input.\n\n", t.entry.Name, t.leader.Name)
	fmt.Printf("%s\n%s|\n", header, strings.Repeat("|---", strings.Count(header, "|")-1))
	// This process has the same limit as the nodes, unless a flag lowers theirs.
	excessCount := descriptors.GetLimit() * 9 / 10
	if j.openFileLimit != 0 {
		excessCount = min(excessCount, j.openFileLimit*11/10)
	}
	idleConnectionCount := sumMetric(ctx, t.entry, connectionsPattern)
	for _, selected := range slices.Concat(listInputs(excessCount), listReaderInputs(), listLeaderInputs()) {
		if selector.MatchString(selected.name) {
			t.waitForDrain(ctx, idleConnectionCount)
			if err := t.reportInput(ctx, selected); err != nil {
				return fmt.Errorf("%s: %w; %d nodes have exited", selected.name, err, t.countExits())
			}
		}
	}
	return nil
}

func (t *inputTarget) prepareCluster(ctx context.Context, directory string) (err error) {
	if t.target, err = connectTarget(ctx, directory); err != nil {
		return err
	}
	t.entry = t.gateway
	if routers := t.listRouters(); len(routers) > 0 {
		t.entry = routers[0]
	}
	configured, err := config.Load(t.cluster.GetConfigPath())
	if err != nil {
		return err
	}
	index := slices.IndexFunc(configured.Nodes, func(node config.Node) bool { return node.Name == t.gateway.Name })
	t.peerAddress = configured.Nodes[index].PeerAddress
	administrator := client.User{Name: mainUser, Password: password, Rights: map[string]string{"*": "admin"}}
	_, err = t.client.CreateUser(ctx, administrator)
	t.client.Close()
	if err != nil {
		return err
	}
	t.client, err = client.New(client.Options{
		Addresses: []string{t.gateway.ClientAddress}, User: mainUser, Password: password,
	})
	for _, user := range []client.User{
		{Name: writerUser, Password: password, Rights: map[string]string{"*": "write"}},
		{Name: readerUser, Password: password, Rights: map[string]string{"*": "read"}},
		{Name: unprivilegedUser, Password: password}, {Name: "unused", Password: password},
	} {
		if err == nil {
			_, err = t.client.CreateUser(ctx, user)
		}
	}
	for _, name := range []string{idleTable, probeTable, largeProbeTable, largeTable} {
		if err == nil {
			_, err = t.client.CreateTable(ctx, client.TableSettings{Name: name})
		}
	}
	if err == nil {
		_, err = t.runBench(ctx, "preload")
	}
	if err == nil {
		err = t.writeLargeRows(ctx)
	}
	return err
}

func (t *inputTarget) listRouters() (routers []devcluster.Node) {
	for _, router := range t.cluster.GetManifest().Routers {
		routers = append(routers, devcluster.Node{
			Name: router.Name, PID: router.PID, LogFile: router.LogFile,
			ClientAddress: router.ClientAddress, HTTPAddress: router.HTTPAddress,
		})
	}
	return routers
}

func (t *inputTarget) listProcesses() []devcluster.Node {
	return slices.Concat(t.cluster.GetManifest().Nodes, t.listRouters())
}

// countMoves returns how often the routers have moved any user to another node, or 0 for what cannot be read.
func (t *inputTarget) countMoves(ctx context.Context) (count int) {
	for _, router := range t.listRouters() {
		count += sumMetric(ctx, router, movesPattern)
	}
	return count
}

func sumMetric(ctx context.Context, process devcluster.Node, pattern *regexp.Regexp) (sum int) {
	text, _ := fetchPage(ctx, process.HTTPAddress, "/metrics")
	for _, match := range pattern.FindAllSubmatch(text, -1) {
		value, _ := strconv.Atoi(string(match[1]))
		sum += value
	}
	return sum
}

// waitForDrain returns once the entry has at most connectionCount RESP connections, or after drainTimeout.
func (t *inputTarget) waitForDrain(ctx context.Context, connectionCount int) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	for sleep.For(ctx, drainPollInterval) {
		if sumMetric(ctx, t.entry, connectionsPattern) <= connectionCount {
			return
		}
	}
}

func (t *inputTarget) runBench(ctx context.Context, arguments ...string) ([]byte, error) {
	arguments = slices.Concat([]string{"bench"}, arguments, []string{
		"--addr", t.leader.ClientAddress, "--user", mainUser, "--password", password, "--quiet", "--keys", "100000",
	})
	command := exec.CommandContext(ctx, t.mainJob.executable, arguments...)
	command.Stderr = os.Stderr
	return command.Output()
}

func (t *inputTarget) countExits() (count int) {
	for _, node := range t.listProcesses() {
		if node.PID == 0 {
			count++
		}
	}
	return count
}

func (t *inputTarget) reportInput(ctx context.Context, selected input) error {
	before, err := t.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	t.pausedName = ""
	if strings.HasSuffix(selected.name, pausedSuffix) {
		t.pausedName = t.otherGateway.Name
		if err := t.cluster.InjectFault("pause", t.pausedName); err != nil {
			return err
		}
		defer func() { _ = t.cluster.InjectFault("resume", t.pausedName) }() // The next run would report a failure.
	}
	without, err := t.observeRun(ctx, input{})
	if err != nil {
		return err
	}
	with, err := t.observeRun(ctx, selected)
	if err != nil {
		return err
	}
	after, err := t.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	row := fmt.Sprintf("| %s | %d | %d | %d | %d / %d | %.1f / %.1f |", selected.name, selected.connectionCount,
		t.countExits(), after.Epoch-before.Epoch, without.errorCount, with.errorCount, without.p99, with.p99)
	for i := range inputProbes {
		row += fmt.Sprintf(" %d / %d |", without.probeDurations[i].Milliseconds(), with.probeDurations[i].Milliseconds())
	}
	fmt.Printf("%s %d / %d | %.2f / %.2f | %d | %s |\n", row, without.moveCount, with.moveCount,
		without.gatewayCores, with.gatewayCores, with.logBytes>>10, strings.Join(with.peakMemory, ", "))
	for _, failure := range with.failures[:min(len(with.failures), 3)] {
		log.Printf("%s: %v", selected.name, failure)
	}
	return nil
}

// observeRun runs the main job and the probes beside selected, which may be the zero value.
func (t *inputTarget) observeRun(ctx context.Context, selected input) (*observation, error) {
	receipt, err := t.client.Put(ctx, probeTable, "k", []byte("v"))
	if err = errors.Join(err, t.createNewUsers(ctx)); err != nil {
		return nil, err
	}
	t.position = receipt.Position.String()
	t.probeCursor.Store(new(t.position))
	startMoveCount := t.countMoves(ctx)
	runContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var group sync.WaitGroup
	nodes := t.listProcesses()
	result := &observation{
		peakMemory: make([]string, len(nodes)), probeDurations: make([]time.Duration, len(inputProbes)),
	}
	for i, node := range nodes {
		group.Go(func() { result.peakMemory[i] = node.Name + " " + measurePeakMemory(runContext, node.PID) })
	}
	selected.startClients(runContext, t, &group)
	sleep.For(ctx, settleTime)
	failures := make([][]error, len(inputProbes))
	for i, probe := range inputProbes {
		group.Go(func() { result.probeDurations[i], failures[i] = probe.repeat(runContext, t) })
	}
	var gateways []string
	entries := t.listRouters()
	if len(entries) == 0 {
		entries = t.cluster.GetManifest().GetDataNodes()
	}
	for _, node := range entries {
		if node.Name != t.pausedName {
			gateways = append(gateways, node.Name+"="+node.ClientAddress)
		}
	}
	start := time.Now()
	startSeconds, startLogBytes := t.measureGateway()
	output, benchErr := t.runBench(ctx, "run", "--json", "--skip-preload", "--skip-cluster-checks",
		"--scope", "majority",
		"--rate", fmt.Sprint(t.rate), "--connections", fmt.Sprint(t.connectionCount), "--duration", t.duration.String(),
		"--gateway", strings.Join(gateways, ","))
	seconds, logBytes := t.measureGateway()
	result.gatewayCores = (seconds - startSeconds) / time.Since(start).Seconds()
	result.logBytes = logBytes - startLogBytes
	cancel()
	group.Wait()
	result.moveCount = t.countMoves(ctx) - startMoveCount
	var measured bench.Result
	if err := errors.Join(benchErr, json.Unmarshal(output, &measured)); err != nil {
		return nil, fmt.Errorf("quorate bench: %w", err)
	}
	result.p99 = measured.Summary.Writes.P99
	result.failures = slices.Concat(failures...)
	result.errorCount = int64(len(result.failures))
	for _, counted := range measured.Summary.Errors {
		result.errorCount += counted.Count
		result.failures = append(result.failures, errors.New(counted.Example))
	}
	return result, nil
}

// measureGateway returns the entry's CPU time and the size of its log, or zeros for what cannot be read.
func (t *inputTarget) measureGateway() (cpuSeconds float64, logBytes int64) {
	if process, err := procfs.NewProc(t.entry.PID); err == nil {
		statistics, _ := process.Stat()
		cpuSeconds = statistics.CPUTime()
	}
	if info, err := os.Stat(t.entry.LogFile); err == nil {
		logBytes = info.Size()
	}
	return cpuSeconds, logBytes
}
