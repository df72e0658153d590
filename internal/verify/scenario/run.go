package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/devtools/bench"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/scope"
)

const (
	sampleInterval = 100 * time.Millisecond
	restoreTimeout = 15 * time.Second
	// inlineScopeName is the name that a scope given as text gets, so that its events can be identified.
	inlineScopeName = "scenario"
)

// Record is the outcome of a run. Times are in seconds from the end of the warmup.
type Record struct {
	Schedule Schedule `json:"schedule"`
	// FaultTime is when the first fault was requested.
	FaultTime   float64       `json:"fault_time_s"`
	Summary     Summary       `json:"summary"`
	Transitions []Transition  `json:"transitions"`
	Samples     []Sample      `json:"samples"`
	Load        *bench.Result `json:"load"`
}

// Transition is a degrade or restore of the load's scope.
type Transition struct {
	Time float64 `json:"time_s"`
	api.ScopeEvent
}

// Sample is the write leader's state at one time.
type Sample struct {
	Time  float64 `json:"time_s"`
	Epoch uint64  `json:"epoch"`
	// LagMillis and LagDetail describe the replica with the highest lag.
	LagMillis    float64 `json:"lag_ms"`
	LagDetail    string  `json:"lag_detail,omitempty"`
	WaitingCount int     `json:"waiting_count"`
	// ResidentBytes is 0 on a system without /proc.
	ResidentBytes int  `json:"resident_bytes"`
	Degraded      bool `json:"degraded"`
}

// Run executes schedule on a new cluster. load describes the workload and its generators; Run adds the
// cluster, the duration and the faults.
func Run(ctx context.Context, cluster *devcluster.Cluster, schedule Schedule, load bench.Options) (*Record, error) {
	if err := schedule.Validate(); err != nil {
		return nil, err
	}
	nodes := cluster.GetManifest().GetDataNodes()
	leaderGroup, observer, err := selectNodes(ctx, nodes)
	if err != nil {
		return nil, err
	}
	connected, err := client.New(client.Options{Addresses: []string{observer.ClientAddress}})
	if err != nil {
		return nil, err
	}
	defer connected.Close()
	if !scope.IsName(load.Scope) {
		if _, err := connected.CreateScope(ctx, inlineScopeName, load.Scope); err != nil {
			return nil, err
		}
		load.Scope = inlineScopeName
	}
	load.Duration = schedule.getDuration()
	load.RecoveryTime = schedule.RecoveryDuration
	if load.Faults, err = schedule.listFaults(leaderGroup); err != nil {
		return nil, err
	}
	if err := bench.Preload(ctx, load); err != nil {
		return nil, err
	}
	waitUntilRestored(ctx, connected, load.Scope)

	record := &Record{Schedule: schedule, FaultTime: schedule.HealthyDuration.Seconds()}
	s := &sampler{record: record, cluster: cluster, client: connected, scopeName: load.Scope}
	samplerContext, stopSampler := context.WithCancel(ctx)
	var sampling sync.WaitGroup
	var firstFault sync.Once
	load.OnStart = func(timeZero time.Time) {
		s.timeZero = timeZero
		sampling.Go(func() { s.collectSamples(samplerContext) })
	}
	load.InjectFault = func(_ context.Context, arguments []string) error {
		firstFault.Do(func() { record.FaultTime = time.Since(s.timeZero).Seconds() })
		return cluster.InjectFault(arguments...)
	}
	record.Load, err = bench.Run(ctx, load)
	stopSampler()
	sampling.Wait()
	if err != nil {
		return nil, err
	}
	if len(record.Samples) == 0 {
		return nil, fmt.Errorf("node %s reported no write leader during the run", observer.Name)
	}
	record.computeSummary()
	record.Load.Measurements = nil
	return record, nil
}

// selectNodes returns the nodes of the leader's group, and a node that is outside it if there is one.
func selectNodes(
	ctx context.Context, nodes []devcluster.Node,
) (leaderGroup []string, observer devcluster.Node, err error) {
	observer = nodes[0]
	connected, err := client.New(client.Options{Addresses: []string{observer.ClientAddress}})
	if err != nil {
		return nil, observer, err
	}
	defer connected.Close()
	status, err := connected.GetStatus(ctx)
	if err != nil {
		return nil, observer, err
	}
	if status.Leader == "" {
		return nil, observer, errors.New("the cluster has no write leader")
	}
	group := findNode(nodes, status.Leader).Group
	for _, node := range slices.Backward(nodes) {
		if node.Group == group {
			leaderGroup = slices.Insert(leaderGroup, 0, node.Name)
		} else {
			observer = node
		}
	}
	return leaderGroup, observer, nil
}

func isDegraded(status *api.ClusterStatus, scopeName string) bool {
	return slices.ContainsFunc(status.Scopes, func(each api.ScopeStatus) bool {
		return each.Name == scopeName && each.Degraded
	})
}

// waitUntilRestored waits for at most restoreTimeout, because the preload saturates the machine and can
// leave the scope degraded. The run proceeds in any case, and records the state that it finds.
func waitUntilRestored(ctx context.Context, connected *client.Client, scopeName string) {
	ctx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(sampleInterval) {
		if status, err := connected.GetStatus(ctx); err == nil && !isDegraded(&status, scopeName) {
			return
		}
	}
}

func findNode(nodes []devcluster.Node, name string) devcluster.Node {
	return nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name == name })]
}

// sampler fills in a Record's Samples and Transitions.
type sampler struct {
	record    *Record
	cluster   *devcluster.Cluster
	client    *client.Client
	scopeName string
	timeZero  time.Time
	// lastEventTime is the Time of the last Transition.
	lastEventTime float64
}

// collectSamples polls until the run or ctx ends. It records nothing while no leader answers.
func (s *sampler) collectSamples(ctx context.Context) {
	ticks := time.Tick(sampleInterval)
	for ; ctx.Err() == nil; <-ticks {
		status, err := s.client.GetStatus(ctx)
		elapsed := time.Since(s.timeZero)
		if elapsed > s.record.Schedule.getDuration() {
			return
		}
		if err == nil && status.Leader != "" && elapsed >= 0 {
			s.addStatus(elapsed.Seconds(), &status)
		}
	}
}

func (s *sampler) addStatus(elapsed float64, status *api.ClusterStatus) {
	sample := Sample{
		Time: elapsed, Epoch: status.Epoch, WaitingCount: status.WaitingCount, Degraded: isDegraded(status, s.scopeName),
	}
	for _, node := range status.Nodes {
		if node.LagMillis > sample.LagMillis {
			sample.LagMillis = node.LagMillis
			sample.LagDetail = node.Detail
		}
	}
	if process, err := procfs.NewProc(findNode(s.cluster.GetManifest().Nodes, status.Leader).PID); err == nil {
		if stat, err := process.Stat(); err == nil {
			sample.ResidentBytes = stat.ResidentMemory()
		}
	}
	s.record.Samples = append(s.record.Samples, sample)
	for _, event := range status.Events {
		if eventTime := time.UnixMicro(event.UnixMicros).Sub(s.timeZero).Seconds(); event.Scope == s.scopeName &&
			eventTime > s.lastEventTime {
			s.record.Transitions = append(s.record.Transitions, Transition{eventTime, event})
			s.lastEventTime = eventTime
		}
	}
}
