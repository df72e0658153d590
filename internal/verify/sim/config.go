package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/rebuild"
	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/metadata"
)

// topology describes the founding members. Groups are named a, b and c, their nodes a1, a2 and so on.
type topology struct {
	groupCount, groupSize int
	hasWitness            bool
}

var (
	threeByThree = topology{3, 3, true}
	twoByTwo     = topology{2, 2, true}
	twoNodes     = topology{2, 1, true}
	threeNodes   = topology{1, 3, false}
)

// randomTopologies has odd and even numbers of members, since two majorities share one node or two.
var randomTopologies = []topology{
	threeByThree, threeByThree, twoByTwo, twoByTwo, twoByTwo, twoNodes, twoNodes, threeNodes, threeNodes, threeNodes,
	{1, 3, true}, {1, 5, false}, {3, 3, false},
}

// randomFanOuts omits FanOutDirect, which FanOutAuto equals with the default MinRelayedRate.
var randomFanOuts = []replication.FanOut{replication.FanOutAuto, replication.FanOutRotate, replication.FanOutStripe}

func (t topology) String() string {
	return fmt.Sprintf("%dx%d witness=%t", t.groupCount, t.groupSize, t.hasWitness)
}

func getGroupName(index int) string { return string(rune('a' + index)) }

func (t topology) listMembers() (members []metadata.Member) {
	for group := range t.groupCount {
		for number := range t.groupSize {
			members = append(members, metadata.Member{
				Name: fmt.Sprint(getGroupName(group), number+1), Group: getGroupName(group),
			})
		}
	}
	if t.hasWitness {
		members = append(members, metadata.Member{Name: "w1", Role: metadata.RoleWitness})
	}
	return members
}

// clusterConfig describes a cluster without faults.
type clusterConfig struct {
	topology topology
	tables   []metadata.Table
	control  control.Options
	engine   engine.Options
	gateway  gateway.Options
	// linkDelay is the one-way delay within a group; groupDelay is added between groups.
	linkDelay, groupDelay time.Duration
	// diskDelay bounds the time before blocking work takes effect, and again the time until it returns.
	diskDelay time.Duration
	// lateProbability is the share of wake-ups and of blocking work that is up to maxLateness late.
	lateProbability float64
	hasClockDrift   bool
	// inMemoryProbability is the share of the leader's point reads that need no worker, and
	// slowPreparationProbability that of the request batches that reach the engine late after those reads.
	inMemoryProbability, slowPreparationProbability float64
	// hasRouters is described in router.go.
	hasRouters bool
	// routerNode names one node whose gateway runs as a router on that node's machine.
	routerNode string
	// colocatedNodes, unless empty, share a host in their peer addresses, and each other founder has its own.
	colocatedNodes []string
	// recordsTelemetry is for a scenario that takes the data.
	recordsTelemetry bool
	// requestIDRetention is 0 for the default.
	requestIDRetention time.Duration
	// requestIDMemoryBytes is kvstore.Options.RequestIDMemoryBytes.
	requestIDMemoryBytes int64
	// earlierVersion, unless 0, makes an upgrade go from that cluster version to the next, and not from this release to
	// api.TestRelease. Both run this code, so they differ only by what depends on the release or cluster version.
	earlierVersion int
	// startsRestored bootstraps only a1, as a restore does. The other nodes start empty.
	startsRestored bool
	// readReplicaGroups holds the group of each founding read replica. changesRoles adds roleFaultKinds to the faults.
	readReplicaGroups []string
	changesRoles      bool
	// hasIndexes adds the workload of workload_indexes.go.
	hasIndexes bool
	// resubmits adds the losses and the operator of faults_resubmission.go.
	resubmits bool
	// spareLogBytes is the argument of engine.Engine.SetSpareLogBytes on every node.
	spareLogBytes int64
}

func (c *clusterConfig) listMembers() []metadata.Member {
	members := append(c.topology.listMembers(), c.listReadReplicas()...)
	for i := 0; i < len(members) && len(c.colocatedNodes) > 0; i++ {
		machine := members[i].Name
		if slices.Contains(c.colocatedNodes, machine) {
			machine = c.colocatedNodes[0]
		}
		members[i].PeerAddress = fmt.Sprint(machine, ":", 7000+i)
	}
	return members
}

func (c *clusterConfig) getRequestIDRetention() time.Duration {
	return cmp.Or(c.requestIDRetention, api.RequestIDRetention)
}

// The second of requestIDBudgets holds 40 IDs, and no seed fills the last.
var requestIDBudgets = []int64{0, 200, 0, api.RequestIDMemoryBytes}

func drawClusterConfig(random randomSource) clusterConfig {
	config := clusterConfig{
		topology: drawElement(random, randomTopologies...),
		engine:   drawEngineOptions(random),
		gateway: gateway.Options{
			MinReplyByteLimit: drawElement(random, 0, 1, 100), WindowBytes: drawElement(random, 0, 0, 256),
		},
		linkDelay:          random.drawLogDuration(50*time.Microsecond, 3*time.Millisecond),
		groupDelay:         drawElement(random, 0, time.Millisecond, 15*time.Millisecond),
		diskDelay:          random.drawLogDuration(100*time.Microsecond, 4*time.Millisecond),
		lateProbability:    drawElement(random, 0, 0.001, 0.02),
		hasClockDrift:      random.drawBool(0.8),
		requestIDRetention: drawElement(random, 0, 0, time.Second),
	}
	// The low bits of linkDelay are random, and a further draw would change what each recorded seed does.
	config.requestIDMemoryBytes = requestIDBudgets[int(config.linkDelay)%len(requestIDBudgets)]
	config.hasRouters = config.linkDelay%5 == 0
	if config.linkDelay%13 < 3 {
		config.spareLogBytes = 1024 << (4 * (config.linkDelay % 13))
	}
	config.engine.ParallelReads = config.linkDelay%11 < 2
	if config.linkDelay%7 == 0 {
		config.gateway.MaxRetainedBytes = 1024
	}
	config.inMemoryProbability = drawElement(random, 0, 0.5, 0.9, 1)
	config.slowPreparationProbability = drawElement(random, 0, 0.01, 0.05)
	for i := range 1 + random.IntN(3) {
		config.tables = append(config.tables, drawTable(random, fmt.Sprint("t", i+1)))
	}
	config.control = control.Options{HandsOverWhenSlow: true, PreferredGroup: drawElement(random, "", "", "b")}
	return config
}

// drawEngineOptions mixes production limits with ones that a few hundred small writes exceed.
func drawEngineOptions(random randomSource) engine.Options {
	options := engine.DefaultOptions()
	replication := &options.Replication
	replication.TailBytes = drawElement(random, 512, 4096, replication.TailBytes)
	replication.WindowBytes = drawElement(random, 1024, 8192, replication.WindowBytes)
	replication.RetainBytes = drawElement(random, 128, 2048, replication.RetainBytes)
	replication.ApplyInterval = drawElement(random, replication.ApplyInterval, 20*time.Millisecond)
	replication.MinRelayedRate = drawElement(random, 0, replication.MinRelayedRate)
	replication.FanOut = drawElement(random, randomFanOuts...)
	replication.SeparatesGroups = random.drawBool(0.2)
	options.Rebuild = rebuild.Options{ChunkBytes: drawElement[int64](random, 256, 4096), WindowChunks: 4}
	options.Monitor.Policy = drawElement(random, monitor.PolicyPredictive, monitor.PolicyPredictive,
		monitor.PolicyTimeoutOnly)
	options.BatchInterval = drawElement(random, options.BatchInterval, 3*time.Millisecond)
	options.MaxBatchBytes = drawElement(random, 64, 512, options.MaxBatchBytes)
	options.Compression = drawElement(random, logentry.CompressionNone, logentry.CompressionS2)
	options.SpillBytes = drawElement(random, 1, 1024, options.SpillBytes)
	if random.drawBool(0.1) {
		options.MaxOverlayBytes = 16 << 10
		options.ReservableBytes = 64 << 10
		options.MaxMirrorCopyBytes = 2 << 10
		options.MaxUnreplicatedBytes = 4 << 10
		options.SpareRate = 0
	}
	return options
}

func drawTable(random randomSource, name string) metadata.Table {
	table := metadata.Table{
		Name: name, DefaultScope: drawElement(random, "strict", "group_strict", "majority", "any_two", "async"),
		GrantThreshold:   drawElement(random, 0, 0, time.Millisecond, metadata.DefaultGrantThreshold),
		WriteWhileFenced: random.drawBool(0.4),
	}
	if random.drawBool(0.1) {
		table.DefaultScope = "strict"
		table.MinimumRule = "MAJORITY CLUSTER"
	}
	if random.drawBool(0.2) {
		table.DeclareLostAfter = random.drawLogDuration(10*time.Millisecond, 2*time.Second)
	}
	return table
}

// drawScopeText returns a scope whose rules are in canonical text. Some topologies reject it.
func drawScopeText(random randomSource) string {
	// Roughly from strong to weak, so that a later rule seldom implies an earlier one.
	rules := []string{
		"ALL CLUSTER ON visible", "ALL CLUSTER", "MAJORITY FOR EACH GROUP IN CLUSTER", "MAJORITY CLUSTER ON visible",
		"MAJORITY CLUSTER", "MAJORITY ORIGIN_GROUP AND ANY 1 NOT ORIGIN_GROUP", "ALL ORIGIN_GROUP",
		"ANY 1 FOR EACH GROUP IN CLUSTER", "MAJORITY (b)", "MAJORITY ORIGIN_GROUP", "ANY 2 CLUSTER", "ANY 1 (a)", "ASYNC",
	}
	var text strings.Builder
	index := random.IntN(len(rules))
	text.WriteString(rules[index])
	for index < len(rules)-1 && random.drawBool(0.6) {
		index += 1 + random.IntN(len(rules)-1-index)
		fmt.Fprintf(&text, " DEGRADE ON (timeout=%dms) TO %s", drawElement(random, 2, 20, 100), rules[index])
	}
	fmt.Fprintf(&text, " ABORT ON (timeout=%dms)", drawElement(random, 5, 40, 200, 1000))
	if random.drawBool(0.1) {
		text.WriteString(" LAG CONTROL (max_lag_time=20ms, max_commit_delay=5ms)")
	}
	return text.String()
}
