package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
)

// Options configures Run on one machine.
type Options struct {
	Settings
	Credentials Credentials
	// GeneratorCommand is the program and arguments of a process that calls ServeGenerator.
	GeneratorCommand []string
	// ProcessCount is the number of generators on this machine; 0 derives it from the load.
	ProcessCount int
	// ShardIndex and ShardCount divide the load among machines. Shard 0 injects the faults and runs the
	// checks of the whole cluster. A ShardCount of 0 means 1.
	ShardIndex, ShardCount int
	// StartTime is time zero, which shards must share. The zero value starts as soon as possible.
	StartTime   time.Time
	SkipPreload bool
	// SkipClusterChecks omits the two checks that scan the whole data set.
	SkipClusterChecks bool
	// InjectFault runs `quorate fault` with the given arguments. If it is nil, Settings.Faults describes
	// faults that something else injects.
	InjectFault func(ctx context.Context, arguments []string) error
	// VerifyReplicas compares the replicas. It returns a description of a difference, or "". It is
	// retried after an error. If it is nil, the check is omitted.
	VerifyReplicas func(ctx context.Context) (difference string, err error)
	// NodeProcessIDs maps the names of local nodes and routers to the processes whose usage is reported.
	NodeProcessIDs map[string]int
	// OnStart, if not nil, receives time zero before the warmup begins.
	OnStart func(timeZero time.Time)
	// Progress, if not nil, receives a line of text about every second.
	Progress io.Writer
}

const (
	probeTimeout   = 5 * time.Second
	probePingCount = 21
	// startDelay is the time in which every generator learns time zero.
	startDelay = 100 * time.Millisecond
	// verifyRetryTimeout lets a node that was faulted catch up, and the unanswered writes commit.
	verifyRetryTimeout = time.Minute
)

// coordinator runs one shard.
type coordinator struct {
	Options
	schema     *schema
	dialer     *dialer
	shard      Shard
	generators []*generatorProcess
	leader     string
	// hasStages is false for release 0.1.0, which rejects WITHSTAGES.
	hasStages bool

	progressMutex sync.Mutex
	// messageMutex guards the fields that handleMessage updates.
	messageMutex sync.Mutex
	measurements Measurements
	// secondReports holds the progress of each second until every generator has reported it.
	secondReports map[int][]Interval
}

// Run preloads the cluster, generates load and checks the answers. A failed check is not an error; see
// Result.HasPassed.
func Run(ctx context.Context, options Options) (*Result, error) {
	if err := options.normalizeOptions(); err != nil {
		return nil, err
	}
	c, err := newCoordinator(ctx, options)
	if err != nil {
		return nil, err
	}
	if err := c.prepareDataSet(ctx); err != nil {
		return nil, err
	}
	if err := c.runGenerators(ctx); err != nil {
		return nil, err
	}
	if c.ShardIndex == 0 && !c.SkipClusterChecks {
		c.checkCluster(ctx)
	}
	result := &Result{
		FormatVersion:    resultFormatVersion,
		Settings:         c.Settings,
		StartTime:        c.StartTime.UTC(),
		TLS:              c.Credentials.usesTLS(),
		CompressionRatio: c.schema.measureCompressionRatio(),
		ShardCount:       c.ShardCount,
		Shards:           []Shard{c.shard},
		Measurements:     &c.measurements,
	}
	result.computeSummary()
	return result, nil
}

func newCoordinator(ctx context.Context, options Options) (*coordinator, error) {
	dialer, err := newDialer(options.Gateways, options.Credentials)
	if err != nil {
		return nil, err
	}
	c := &coordinator{
		Options:       options,
		schema:        newSchema(&options.Settings),
		dialer:        dialer,
		shard:         describeShard(options.ShardIndex, options.ProcessCount),
		measurements:  newMeasurements(options.Duration),
		secondReports: map[int][]Interval{},
	}
	leader, err := c.probeCluster(ctx)
	if err != nil {
		return nil, err
	}
	return c, c.resolveNodes(leader)
}

// normalizeOptions validates the options and fills in their defaults.
func (o *Options) normalizeOptions() error {
	if err := o.Validate(); err != nil {
		return err
	}
	o.ShardCount = cmp.Or(o.ShardCount, 1)
	o.ProcessCount = cmp.Or(o.ProcessCount, o.chooseProcessCount(o.ShardCount))
	switch {
	case o.ShardIndex < 0 || o.ShardIndex >= o.ShardCount:
		return fmt.Errorf("shard index is %d; expected at least 0 and less than the shard count %d", o.ShardIndex,
			o.ShardCount)
	case o.ProcessCount < 1 || o.ProcessCount > maxProcessCount:
		return fmt.Errorf("process count is %d; expected 1 to %d", o.ProcessCount, maxProcessCount)
	case o.ProcessCount > o.ConnectionCount/o.ShardCount:
		return fmt.Errorf("connection count is %d; expected at least one for each of %d processes on %d shards",
			o.ConnectionCount, o.ProcessCount, o.ShardCount)
	case o.ShardCount > 1 && o.StartTime.IsZero():
		return fmt.Errorf("shard count is %d, which needs a common start time (--start-at)", o.ShardCount)
	}
	return nil
}

// probeCluster creates the tables of the documents workload. It writes to each table of the workload, measures
// the round trip and returns the leader.
func (c *coordinator) probeCluster(ctx context.Context) (leader string, err error) {
	session := newSession(c.dialer)
	defer session.close()
	session.retryTimeout = probeTimeout
	if c.Workload == WorkloadDocuments {
		if err := c.prepareDocumentTables(ctx, session); err != nil {
			return "", err
		}
	}
	tables := []string{c.schema.bookings}
	if c.hasBookings() {
		tables = append(tables, c.schema.sailings, c.schema.events)
	}
	for _, table := range tables {
		receipt, err := session.executeCommand(ctx, "PUT", table, "bench:probe", "0", "SCOPE", c.Scope)
		if err != nil {
			return "", fmt.Errorf("write to table %s with scope %q: %w", table, c.Scope, err)
		}
		leader = receipt.GetField("leader").GetText()
	}
	receipt, err := session.executeCommand(ctx, "PUT", tables[0], "bench:probe", "0", "SCOPE", c.Scope, "WITHSTAGES")
	if err != nil && !errors.Is(err, errRejected) {
		return "", err
	}
	c.hasStages = len(receipt.GetField("stages").Elements) > 0
	var roundTrips Histogram
	for range probePingCount {
		start := time.Now()
		if _, err := session.executeCommand(ctx, "PING"); err != nil {
			return "", err
		}
		roundTrips.addCount(findBin(time.Since(start)), 1)
	}
	c.shard.RoundTrip = roundTrips.computePercentiles().P50
	return leader, nil
}

// runGenerators takes the generator processes through their stages; see process.go.
func (c *coordinator) runGenerators(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer func() {
		cancel(nil)
		for _, process := range c.generators {
			_ = process.command.Wait() // The process has reported its outcome, or cancel has killed it.
		}
	}()
	runStage := func(getInstruction func(index int) any) error {
		var group sync.WaitGroup
		for i, process := range c.generators {
			group.Go(func() {
				if err := process.runStage(getInstruction(i), c.handleMessage); err != nil {
					cancel(fmt.Errorf("generator %d: %w", i, err))
				}
			})
		}
		group.Wait()
		return context.Cause(ctx)
	}

	c.printProgress("opening %d connections to %d gateways from %d processes", c.ConnectionCount/c.ShardCount,
		len(c.dialer.gateways), c.ProcessCount)
	for range c.ProcessCount {
		process, err := startGenerator(ctx, c.GeneratorCommand)
		if err != nil {
			return fmt.Errorf("start generator: %w", err)
		}
		c.generators = append(c.generators, process)
	}
	if err := runStage(func(index int) any {
		return assignment{
			c.Settings, c.Credentials, c.dialer.gateways, c.ShardIndex*c.ProcessCount + index, c.ShardCount * c.ProcessCount,
			c.hasStages,
		}
	}); err != nil {
		return err
	}
	timeZero, err := c.chooseTimeZero()
	if err != nil {
		return err
	}
	var background sync.WaitGroup
	background.Go(func() { c.measureUsage(ctx, timeZero) })
	background.Go(func() {
		if err := c.injectFaults(ctx, timeZero); err != nil {
			cancel(err)
		}
	})
	err = runStage(func(int) any { return c.StartTime })
	background.Wait()
	if err != nil {
		return err
	}
	if c.ShardCount > 1 {
		c.printProgress("waiting for the last requests of the other shards")
		sleep.Until(ctx, timeZero.Add(c.Duration+c.RequestTimeout))
	}
	return runStage(func(int) any { return true })
}

func (c *coordinator) chooseTimeZero() (time.Time, error) {
	earliest := time.Now().Add(startDelay + c.Warmup)
	if c.StartTime.IsZero() {
		c.StartTime = earliest
	}
	if c.StartTime.Before(earliest) {
		return time.Time{}, fmt.Errorf("start time %s is %v too early to open the connections and warm up for %v",
			c.StartTime.Format(time.RFC3339), earliest.Sub(c.StartTime).Round(time.Millisecond), c.Warmup)
	}
	timeZero := convertToMonotonic(c.StartTime)
	if c.OnStart != nil {
		c.OnStart(timeZero)
	}
	return timeZero, nil
}

func (c *coordinator) measureUsage(ctx context.Context, timeZero time.Time) {
	generatorIDs := make([]int, len(c.generators))
	for i, process := range c.generators {
		generatorIDs[i] = process.command.Process.Pid
	}
	processIDs := append(slices.Collect(maps.Values(c.NodeProcessIDs)), generatorIDs...)
	sleep.Until(ctx, timeZero)
	before := takeUsageSnapshot(processIDs)
	peakBytes := samplePeakMemory(ctx, c.NodeProcessIDs, timeZero.Add(c.Duration))
	c.shard.Usage = computeUsage(before, takeUsageSnapshot(processIDs), generatorIDs, c.NodeProcessIDs, peakBytes)
}

func (c *coordinator) handleMessage(message *generatorMessage) {
	c.messageMutex.Lock()
	defer c.messageMutex.Unlock()
	if message.Stage == stageFinished {
		c.measurements.addMeasurements(message.Measurements)
	}
	if message.Stage != stageProgress {
		return
	}
	c.secondReports[message.Second] = append(c.secondReports[message.Second], *message.Recent)
	if reports := c.secondReports[message.Second]; len(reports) == len(c.generators) {
		delete(c.secondReports, message.Second)
		point := newTimelinePoint(0, sumIntervals(reports))
		c.printProgress("%4d s %8d writes/s   p50 %10v   p99 %10v   degraded %6d   failed %d",
			message.Second, point.Count-point.FailedCount, point.P50, point.P99, point.DegradedCount, point.FailedCount)
	}
}

func (c *coordinator) checkCluster(ctx context.Context) {
	if c.hasBookings() {
		c.measurements.addCheck(runCheck("capacity_conservation", func(check *Check) error {
			return c.checkConservation(ctx, check)
		}))
	}
	if c.VerifyReplicas == nil {
		return
	}
	c.printProgress("comparing replicas")
	c.measurements.addCheck(runCheck("identical_replicas", func(check *Check) error {
		return retryAttempts(ctx, verifyRetryTimeout, func() error {
			difference, err := c.VerifyReplicas(ctx)
			if err != nil {
				return err
			}
			check.CheckedCount++
			if difference != "" {
				check.addViolation("%s", difference)
			}
			return nil
		})
	}))
}

func (c *coordinator) printProgress(format string, arguments ...any) {
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	if c.Progress != nil {
		_, _ = fmt.Fprintf(c.Progress, format+"\n", arguments...)
	}
}
