package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/base/descriptors"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/node/config"
)

// The users of MeasureInterference share a password and, on loopback, an address.
const (
	testPassword = "bench-interference"
	// mainUser runs the main load and the probes. The others have the write right, the read right and none.
	mainUser, writerUser, readerUser, unprivilegedUser = "main", "writer", "reader", "unprivileged"
	// unusedUser never logs in.
	unusedUser                             = "unused"
	idleTable, probeTable, largeProbeTable = "idle", "probe", "largeprobe"
)

// settleTime lets the clients of an input log in before the main load starts. Their closed connections may still have
// commands for up to drainTimeout, which must not reach the next run.
const settleTime, drainTimeout, drainPollInterval = 2 * time.Second, time.Minute, time.Second

var (
	movesPattern       = regexp.MustCompile(`(?m)^quorate_router_moves_total\S* (\d+)$`)
	connectionsPattern = regexp.MustCompile(`(?m)^quorate_(?:router_)?client_connections (\d+)$`)
)

// InterferenceOptions configures MeasureInterference.
type InterferenceOptions struct {
	// Load is the main load, apart from its gateways, credentials and processes.
	Load Options
	// Selector selects the inputs by name.
	Selector *regexp.Regexp
	// OpenFileLimit is that of the nodes, or 0 if they have this process's.
	OpenFileLimit int
}

// interference is the state of MeasureInterference, which the inputs' clients read.
type interference struct {
	*testCluster
	load        Options
	peerAddress string
	// Each of largeCursors precedes a change of 1 MiB, and probeCursor is the position of the last one.
	largeCursors []string
	probeCursor  atomic.Pointer[string]
	// position and newUsers are renewed before each run.
	position string
	newUsers []string
	serial   atomic.Int64
	// The replies that the input's clients have read.
	servedCount, rejectedCount atomic.Int64
}

// observation is the result of one run of the main load.
type observation struct {
	*Result
	// failures and errorCount cover the main load and the probes.
	failures       []error
	errorCount     int64
	probeDurations []time.Duration
	moveCount      int
	// logBytes is the growth of the entry's log.
	logBytes                 int64
	servedRate, rejectedRate float64
}

// MeasureInterference shows what one user's input costs another user. For each input it runs the main load and some
// probes twice, without and with the input, and writes a row of a Markdown table. cluster must be new.
func MeasureInterference(
	ctx context.Context, cluster *devcluster.Cluster, options InterferenceOptions, output io.Writer,
) error {
	// The clients run in this process, which has the nodes' limit unless an option lowers theirs.
	excessCount := descriptors.GetLimit() * 9 / 10
	if options.OpenFileLimit != 0 {
		excessCount = min(excessCount, options.OpenFileLimit*11/10)
	}
	inputs := slices.Concat(listLimitInputs(excessCount), listReaderInputs(), listLeaderInputs(), listFloodInputs())
	inputs = slices.DeleteFunc(inputs, func(i input) bool { return !options.Selector.MatchString(i.name) })
	if len(inputs) == 0 {
		return fmt.Errorf("no input's name matches %q", options.Selector)
	}
	prepared, err := prepareTestCluster(ctx, cluster)
	if err != nil {
		return err
	}
	t := &interference{testCluster: prepared, load: options.Load}
	defer func() { t.client.Close() }()
	if err := t.prepareCatalog(ctx); err != nil {
		return err
	}
	header := []string{"Input", "Clients", "Served/s", "Rejected/s", "Exits", "Elections", "Others' errors", "p99 ms"}
	for _, probe := range inputProbes {
		header = append(header, probe.name+", max ms")
	}
	fmt.Fprintf(output, "Input to %s; %s leads. Pairs are without / with the input.\n\n", t.entry.Name, t.leader.Name)
	writeTableHeader(output, append(header, "Router moves", "Entry cores", "Log KiB", "Peak MiB: entry; leader", "First error"))
	idleConnectionCount := sumMetric(ctx, t.entry, connectionsPattern)
	for _, selected := range inputs {
		t.waitForDrain(ctx, idleConnectionCount)
		row, err := t.measureInput(ctx, selected)
		if err != nil {
			return fmt.Errorf("%s: %w; %d processes have exited", selected.name, err, t.countExits())
		}
		writeTableRow(output, row)
	}
	return nil
}

// prepareCatalog creates the users and tables, and logs client in.
func (t *interference) prepareCatalog(ctx context.Context) error {
	configured, err := config.Load(t.GetConfigPath())
	if err != nil {
		return err
	}
	index := slices.IndexFunc(configured.Nodes, func(node config.Node) bool { return node.Name == t.gateway.Name })
	t.peerAddress = configured.Nodes[index].PeerAddress
	administrator := client.User{Name: mainUser, Password: testPassword, Rights: map[string]string{"*": "admin"}}
	if _, err = t.client.CreateUser(ctx, administrator); err != nil {
		return err
	}
	loggedIn, err := client.New(client.Options{
		Addresses: []string{t.gateway.ClientAddress}, User: mainUser, Password: testPassword,
	})
	if err != nil {
		return err
	}
	t.client.Close()
	t.client = loggedIn
	for _, user := range []client.User{
		{Name: writerUser, Rights: map[string]string{"*": "write"}},
		{Name: readerUser, Rights: map[string]string{"*": "read"}}, {Name: unprivilegedUser}, {Name: unusedUser},
	} {
		user.Password = testPassword
		if _, err := t.client.CreateUser(ctx, user); err != nil {
			return err
		}
	}
	for _, name := range []string{idleTable, probeTable, largeProbeTable, largeTable} {
		if _, err := t.client.CreateTable(ctx, client.TableSettings{Name: name}); err != nil {
			return err
		}
	}
	t.load.Credentials = Credentials{User: mainUser, Password: testPassword}
	t.load.Gateways = []Gateway{{Name: t.gateway.Name, Address: t.gateway.ClientAddress}}
	t.load.SkipClusterChecks = true
	return errors.Join(Preload(ctx, t.load), t.writeLargeRows(ctx))
}

func (t *interference) drawSerial() int { return int(t.serial.Add(1)) }

func (t *interference) countReply(isError bool) {
	if isError {
		t.rejectedCount.Add(1)
	} else {
		t.servedCount.Add(1)
	}
}

func (t *interference) countExits() (count int) {
	for _, node := range slices.Concat(t.GetManifest().Nodes, t.listRouters()) {
		if node.PID == 0 {
			count++
		}
	}
	return count
}

// countMoves returns how often the routers have moved any user to another node, or 0 for what cannot be read.
func (t *interference) countMoves(ctx context.Context) (count int) {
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
func (t *interference) waitForDrain(ctx context.Context, connectionCount int) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	for sleep.For(ctx, drainPollInterval) {
		if sumMetric(ctx, t.entry, connectionsPattern) <= connectionCount {
			return
		}
	}
}

// selectGateways spreads the main load over the routers, or else over the data nodes other than pausedName.
func (t *interference) selectGateways(pausedName string) {
	entries := t.listRouters()
	isRouted := len(entries) > 0
	if !isRouted {
		entries = t.GetManifest().GetDataNodes()
	}
	t.load.Gateways = nil
	for _, node := range entries {
		if node.Name != pausedName {
			t.load.Gateways = append(t.load.Gateways, Gateway{node.Name, node.ClientAddress, isRouted})
		}
	}
	t.load.NodeProcessIDs = map[string]int{t.entry.Name: t.entry.PID, t.leader.Name: t.leader.PID}
}

func (t *interference) measureInput(ctx context.Context, selected input) (row []string, err error) {
	before, err := t.client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	pausedName := ""
	if strings.HasSuffix(selected.name, pausedSuffix) {
		pausedName = t.otherGateway.Name
		if err := t.InjectFault("pause", pausedName); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, t.InjectFault("resume", pausedName)) }()
	}
	t.selectGateways(pausedName)
	without, err := t.observeRun(ctx, input{})
	if err != nil {
		return nil, err
	}
	with, err := t.observeRun(ctx, selected)
	if err != nil {
		return nil, err
	}
	after, err := t.client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	addCell := func(format string, arguments ...any) { row = append(row, fmt.Sprintf(format, arguments...)) }
	addCell("%s", selected.name)
	addCell("%d", selected.connectionCount)
	addCell("%.0f", with.servedRate)
	addCell("%.0f", with.rejectedRate)
	addCell("%d", t.countExits())
	addCell("%d", after.Epoch-before.Epoch)
	addCell("%d / %d", without.errorCount, with.errorCount)
	addCell("%.1f / %.1f", without.Summary.Writes.P99, with.Summary.Writes.P99)
	for i := range inputProbes {
		addCell("%d / %d", without.probeDurations[i].Milliseconds(), with.probeDurations[i].Milliseconds())
	}
	addCell("%d / %d", without.moveCount, with.moveCount)
	addCell("%.2f / %.2f", without.getUsage(t.entry).Cores, with.getUsage(t.entry).Cores)
	addCell("%d", with.logBytes>>10)
	addCell("%d; %d", with.getUsage(t.entry).PeakResidentBytes>>20, with.getUsage(t.leader).PeakResidentBytes>>20)
	if len(with.failures) > 0 {
		addCell("%.120q", with.failures[0])
	} else {
		addCell("")
	}
	return row, nil
}

// observeRun runs the main load and the probes beside selected, which may be the zero value.
func (t *interference) observeRun(ctx context.Context, selected input) (*observation, error) {
	receipt, err := t.client.Put(ctx, probeTable, "k", []byte("v"))
	if err = errors.Join(err, t.createNewUsers(ctx)); err != nil {
		return nil, err
	}
	t.position = receipt.Position.String()
	t.probeCursor.Store(new(t.position))
	startMoveCount := t.countMoves(ctx)
	inputContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var clients sync.WaitGroup
	selected.startClients(inputContext, t, &clients)
	sleep.For(ctx, settleTime)
	result := &observation{probeDurations: make([]time.Duration, len(inputProbes))}
	failures := make([][]error, len(inputProbes))
	for i, probe := range inputProbes {
		clients.Go(func() { result.probeDurations[i], failures[i] = probe.repeatInput(inputContext, t) })
	}
	start, startLogBytes := time.Now(), t.measureLog()
	t.servedCount.Store(0)
	t.rejectedCount.Store(0)
	result.Result, err = Run(ctx, t.load)
	seconds := time.Since(start).Seconds()
	result.servedRate = float64(t.servedCount.Load()) / seconds
	result.rejectedRate = float64(t.rejectedCount.Load()) / seconds
	result.logBytes = t.measureLog() - startLogBytes
	cancel()
	clients.Wait()
	if err != nil {
		return nil, err
	}
	result.moveCount = t.countMoves(ctx) - startMoveCount
	result.failures = slices.Concat(failures...)
	result.errorCount = int64(len(result.failures))
	for _, counted := range result.Summary.Errors {
		result.errorCount += counted.Count
		result.failures = append(result.failures, errors.New(counted.Example))
	}
	return result, result.GetCheckError()
}

// measureLog returns the size of the entry's log, or 0 if it cannot be read.
func (t *interference) measureLog() int64 {
	if info, err := os.Stat(t.entry.LogFile); err == nil {
		return info.Size()
	}
	return 0
}

// getUsage returns zeros on a system without /proc.
func (o *observation) getUsage(process devcluster.Node) NodeUsage {
	if usage := o.Shards[0].Usage; usage != nil {
		return usage.Nodes[process.Name]
	}
	return NodeUsage{}
}
