// Package faultsuite sends a recorded workload to a cluster of real processes, injects faults, and checks
// the record with package history. See docs/internals/testing.md#fault-suite.
package faultsuite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/node/config"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

const (
	pollInterval     = 50 * time.Millisecond
	maxPipelineDepth = 1024
	maxUserCount     = 16
	// maxValuePadding leaves room for a write's ID.
	maxValuePadding = api.MaxValueBytes - 20
)

// Options configures a Run.
type Options struct {
	// Cluster receives the faults. If it is nil, Client locates the cluster and faults come from outside.
	Cluster *devcluster.Cluster
	Client  client.Options
	// HasIntactDisks promises that the faults from outside destroy no disk, and that no node is declared lost.
	HasIntactDisks bool
	// MaxDownCount is the number of nodes that may be unreachable in an otherwise healthy cluster.
	MaxDownCount int
	// Limits is nil if write gaps and elections are only reported.
	Limits *Limits

	HistoryDirectory string
	Seed             uint64
	// WriteRate is the number of new writes a second. Reads add a third of that, and the clients of the indexed table a fifth.
	WriteRate       int
	ConnectionCount int
	// UserCount is the number of users that share the connections. Above 1, a Cluster gets an administrator first.
	UserCount int
	// UsesOnlyRouters keeps every connection off the nodes, so a destroyed leader takes no gateway with it.
	UsesOnlyRouters bool
	// PipelineDepth is the largest number of requests that a connection sends together.
	PipelineDepth int
	// ValueBytes pads each write.
	ValueBytes int
	// Scopes holds names from history.Scopes, which connections use in turn. The default is all of them.
	Scopes []string
	// RecoveryTimeout bounds each wait for the cluster. The default is 2 minutes.
	RecoveryTimeout time.Duration
	Logger          *slog.Logger
}

// Validate checks the options of the workload.
func (o *Options) Validate() error {
	_, err := o.findScopes()
	switch {
	case o.WriteRate < 1 || o.ConnectionCount < 1:
		return fmt.Errorf("the rate is %d and the connection count is %d; expected at least 1 of each", o.WriteRate,
			o.ConnectionCount)
	case o.PipelineDepth < 1 || o.PipelineDepth > maxPipelineDepth:
		return fmt.Errorf("the pipeline depth is %d; expected 1 to %d", o.PipelineDepth, maxPipelineDepth)
	case o.UserCount < 0 || o.UserCount > maxUserCount:
		return fmt.Errorf("the user count is %d; expected 0 to %d", o.UserCount, maxUserCount)
	case o.MaxDownCount < 0:
		return fmt.Errorf("the number of nodes that may stay down is %d; expected at least 0", o.MaxDownCount)
	case o.Limits != nil && (o.Limits.NodeGap <= 0 || o.Limits.MinorityGap <= 0 || o.Limits.UncausedElections < 0):
		return fmt.Errorf("the limits are %+v; expected positive gaps and at least 0 elections", *o.Limits)
	case o.ValueBytes < 0 || o.ValueBytes > maxValuePadding:
		return fmt.Errorf("the value size is %d; expected 0 to %d bytes", o.ValueBytes, maxValuePadding)
	}
	return err
}

func (o *Options) findScopes() ([]int, error) {
	return findIndexes("scope", historycheck.Scopes, func(scope historycheck.Scope) string { return scope.Name }, o.Scopes)
}

// findIndexes returns the index in elements of each selected name, or every index if none is selected.
func findIndexes[T any](
	subject string, elements []T, getName func(T) string, selected []string,
) (indexes []int, err error) {
	var names []string
	for _, element := range elements {
		names = append(names, getName(element))
	}
	if len(selected) == 0 {
		selected = names
	}
	for _, name := range selected {
		index := slices.Index(names, strings.ToLower(name))
		if index < 0 {
			return nil, fmt.Errorf("unknown %s %.64q: expected one of %s", subject, name, strings.Join(names, ", "))
		}
		indexes = append(indexes, index)
	}
	return indexes, nil
}

// Run is a workload in progress. One goroutine calls its methods.
type Run struct {
	// Admin is for administrative commands, which are not recorded.
	Admin *client.Client

	options   Options
	scopes    []int   // Indexes of history.Scopes.
	users     []*user // The first is the one of Admin.
	startTime time.Time
	codec     codec
	recorder  *historycheck.Recorder
	observer  *observer
	consumer  *feedConsumer
	// lostWriteChecks is the result of comparing unsafeWrites with the lists of lost writes.
	unsafeWrites    unsafeWrites
	lostWriteChecks []LostWriteCheck
	// Clients read only environment.Nodes and gateways, which never change.
	environment historycheck.Environment
	gateways    []historycheck.Node
	episodes    []Episode
	// members and tuning are copied from the Cluster's configuration.
	members            []config.Node
	tuning             config.Tuning
	requestIDRetention time.Duration
	requestKinds       []historycheck.Kind
	hasIndexes         bool
	// initialPIDs is the result of listDataNodePIDs at Start.
	initialPIDs []int
	// alteredNodes holds the nodes that have not started since their disks were changed. Their audits preceded that.
	alteredNodes api.NodeSet
	// imagedNodes holds the nodes with an image from their present membership; removedNodes those without membership.
	imagedNodes, removedNodes []string
	lastID                    atomic.Uint64
	cancelLoad                context.CancelFunc
	stopArchiver              func() error
	clients                   sync.WaitGroup
	// Every node has applied the surviving writes that were acknowledged before replicatedUntil.
	replicatedUntil time.Duration
}

// Start creates the workload's tables and starts its clients. The caller must call Close.
func Start(ctx context.Context, options Options) (r *Run, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options.RecoveryTimeout, options.Logger = cmp.Or(options.RecoveryTimeout, 2*time.Minute), cmp.Or(options.Logger,
		slog.New(slog.DiscardHandler))
	r = &Run{options: options, requestIDRetention: api.RequestIDRetention}
	if options.Cluster != nil {
		cluster, err := config.Load(options.Cluster.GetConfigPath())
		if err != nil {
			return nil, err
		}
		r.members = slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node config.Node) bool { return node.ReadReplica })
		r.initialPIDs = r.listDataNodePIDs()
		r.tuning = cluster.Tuning
		r.requestIDRetention = cluster.Tuning.RequestIDRetention.Duration
		for _, node := range options.Cluster.GetManifest().GetDataNodes() {
			r.options.Client.Addresses = append(r.options.Client.Addresses, node.ClientAddress)
		}
	}
	if options.Cluster != nil && options.UserCount > 1 {
		if err := secureLocalCluster(ctx, &r.options.Client); err != nil {
			return nil, err
		}
	}
	if r.Admin, err = client.New(r.options.Client); err != nil {
		return nil, err
	}
	if err = r.prepareCluster(ctx); err == nil {
		r.recorder, err = historycheck.NewRecorder(options.HistoryDirectory)
	}
	if err != nil {
		r.Admin.Close()
		return nil, err
	}
	if err := r.startArchiver(ctx); err != nil {
		r.Admin.Close()
		return nil, errors.Join(err, r.recorder.Close())
	}
	r.startClients(ctx)
	return r, nil
}

func (r *Run) prepareCluster(ctx context.Context) error {
	status, err := r.WaitUntilHealthy(ctx)
	if err != nil {
		return err
	}
	r.codec = codec{
		runPrefix: fmt.Sprintf("%08x/", rand.Uint32()), valuePadding: strings.Repeat(".", r.options.ValueBytes),
		nodeIndexes: map[string]uint8{}, hasFinalErrors: status.ClusterVersion >= api.ClusterVersion5,
	}
	for _, node := range status.Nodes {
		if node.Role == "data" {
			r.codec.nodeIndexes[node.Name] = uint8(len(r.environment.Nodes))
			r.environment.Nodes = append(r.environment.Nodes, historycheck.Node{
				Name: node.Name, Group: node.Group, Address: node.ClientAddress,
			})
		}
	}
	r.requestKinds = requestKinds
	if r.hasIndexes = status.ClusterVersion >= api.ClusterVersion5; r.hasIndexes {
		r.requestKinds = slices.Concat(requestKinds, documentKinds)
	}
	r.gateways = r.listGateways()
	if err := requireRouters(r); err != nil && r.options.UsesOnlyRouters {
		return err
	}
	r.observer = newObserver(r.gateways, api.Position{Epoch: status.Epoch, Index: status.SafeIndex})
	losses, err := r.Admin.ListLosses(ctx)
	if err != nil {
		return err
	}
	for _, loss := range losses {
		r.environment.DeclaredEpochs = append(r.environment.DeclaredEpochs, loss.Epoch)
	}
	if r.options.Cluster == nil && !r.options.HasIntactDisks { // Any single disk may be destroyed at any time.
		r.environment.HasUnknownDeclarations = true
		for name := range r.codec.nodeIndexes {
			r.environment.Wipes = append(r.environment.Wipes, historycheck.Interval{
				Nodes: r.getNodeSet([]string{name}), End: openEnd,
			})
		}
	}
	r.scopes, _ = r.options.findScopes()
	r.scopes = slices.DeleteFunc(r.scopes, func(scope int) bool { return !r.supportsScope(uint8(scope)) })
	if len(r.scopes) == 0 {
		return fmt.Errorf("the cluster or one of its groups has too few nodes for the scopes %q", r.options.Scopes)
	}
	existing, err := r.Admin.ListTables(ctx)
	for _, table := range historycheck.Tables {
		if err == nil && !slices.ContainsFunc(existing, func(settings client.TableSettings) bool {
			return settings.Name == table.Name
		}) {
			_, err = r.Admin.CreateTable(ctx, getTableSettings(table))
		}
	}
	if err != nil {
		return err
	}
	if err := r.ensureIndexes(ctx); err != nil {
		return err
	}
	if err := r.createConsumer(ctx); err != nil {
		return err
	}
	return r.createUsers(ctx)
}

func getTableSettings(table historycheck.Table) client.TableSettings {
	settings := client.TableSettings{
		Name: table.Name, GrantThreshold: new(client.Duration(table.GrantThreshold)),
		WriteWhileFenced: &table.WriteWhileFenced,
	}
	if rule := table.MinimumRule.String(); rule != "" {
		settings.MinimumRule = &rule
		settings.DefaultScope = &rule
	}
	return settings
}

func (r *Run) startClients(ctx context.Context) {
	r.startTime = time.Now()
	r.replicatedUntil = 0
	r.options.Logger.Info("started the workload", "key_prefix", r.codec.runPrefix, "seed", r.options.Seed)
	ctx, r.cancelLoad = context.WithCancel(ctx)
	for i := range r.options.ConnectionCount {
		scope := uint8(r.scopes[i%len(r.scopes)])
		r.startLoadClient(ctx, i, scope, selectTable(scope, i/len(r.scopes)))
	}
	r.startSnapshotClients(ctx)
	r.startIndexedClients(ctx)
	r.clients.Go(func() { r.runConsumer(ctx) })
}

func (r *Run) startLoadClient(ctx context.Context, id int, scope, table uint8) {
	random := rand.New(rand.NewPCG(r.options.Seed, uint64(id)+1))
	c := &loadClient{
		connection: connection{
			run: r, id: uint32(id), gateway: r.drawGateway(random),
			user:         drawElement(random, r.users...),
			replyTimeout: drawElement(random, shortReplyTimeout, replyTimeout, replyTimeout),
		},
		random: random, scope: scope, table: table,
	}
	r.clients.Go(func() { c.sendLoad(ctx) })
}

func (r *Run) stopClients() {
	r.cancelLoad()
	r.clients.Wait()
}

// Close stops the clients and releases the run's connections and files.
func (r *Run) Close() error {
	r.stopClients()
	r.Admin.Close()
	_ = r.stopArchiver() // Finish reports its error.
	return r.recorder.Close()
}

func (r *Run) getElapsed() time.Duration { return time.Since(r.startTime) }

// TakeStatistics returns the statistics since its last call.
func (r *Run) TakeStatistics() Statistics { return r.observer.takeStatistics(r.getElapsed()) }

// GetReceiptCount returns the ReceiptCount that TakeStatistics would return.
func (r *Run) GetReceiptCount() int {
	r.observer.mutex.Lock()
	defer r.observer.mutex.Unlock()
	return r.observer.statistics.ReceiptCount
}
