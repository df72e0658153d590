package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/loglimit"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/node/history"
	"github.com/tervola/quorate/internal/node/hotkeys"
)

const (
	collectInterval         = 250 * time.Millisecond
	majorityCheckInterval   = time.Second
	clusterTimePollInterval = 20 * time.Millisecond
	historySaveInterval     = 30 * time.Second
	// historyHandoverTimeout bounds what the last exchange adds to a shutdown, beyond its round trips.
	historyHandoverTimeout = 250 * time.Millisecond
	// maxQueuedStateCount bounds the control states that wait for a comparison. Beyond it, changes are compared together.
	maxQueuedStateCount = 64
)

var errHistoryUnavailable = errors.New("the node keeps no history of this cluster yet")

// historyService connects a data node's history to its engine, its peers and its files.
type historyService struct {
	data  *dataPlane
	store *history.Store
	// recorder belongs to the engine's loop.
	recorder  *telemetry.Recorder
	hotKeys   hotkeys.Window
	startedAt time.Time
	// loaded is closed once the store has the saved records. No exchange precedes that.
	loaded chan struct{}
	states chan *metadata.State
	// exchangeRequests starts the next exchange early.
	exchangeRequests chan struct{}

	samplerMutex sync.Mutex
	sampler      *history.Sampler
	batches      []telemetry.Batch
	members      history.MemberWatch
	scopes       history.ScopeWatch
}

func newHistoryService(d *dataPlane) *historyService {
	n := d.instance.node
	k := &historyService{
		data: d, store: history.NewStore(n.self.Name, d.instance.readClusterTime), recorder: new(telemetry.Recorder),
		loaded: make(chan struct{}), states: make(chan *metadata.State, maxQueuedStateCount),
		exchangeRequests: make(chan struct{}, 1), startedAt: time.Now(),
	}
	k.sampler = history.NewSampler(k.store, n.options.Engine.Monitor)
	k.sampler.OnReceipts = n.metrics.commits.addBatch
	return k
}

// hasClusterTime is false from a start until a leader is heard. Events wait for that, since the node's clock may be wrong.
func (i *instance) hasClusterTime() bool {
	view := i.view.Load()
	return view != nil && view.Time.MeasuredAt != 0
}

// readClusterTime returns the node's own wall time until it knows the cluster's.
func (i *instance) readClusterTime() time.Time {
	if view := i.view.Load(); view != nil && view.Time.MeasuredAt != 0 {
		return view.Time.GetUpperBound(i.node.clock.Now())
	}
	return i.node.clock.WallTime()
}

func (k *historyService) start() {
	i := k.data.instance
	i.watchers.Go(k.maintainFiles)
	i.watchers.Go(k.followPeers)
	i.watchers.Go(k.followStates)
	i.watchers.Go(k.followMajority)
	i.watchers.Go(func() {
		for sleep.For(i.ctx, collectInterval) {
			k.collectTelemetry(i.ctx, false)
		}
	})
}

func (k *historyService) maintainFiles() {
	i := k.data.instance
	logger := loglimit.New(i.node.logger)
	files := history.Files{
		Store: k.store, Directory: datadir.GetHistoryPath(i.node.directory.Path),
		ClusterID: i.node.discovery.membership.Load().ClusterID,
	}
	if err := files.Load(); err != nil {
		logger.Info("cannot read the saved history; the other nodes will supply it", "error", err)
	}
	needsRestartEvent := files.RecordCrash(i.node.self.Name)
	close(k.loaded)
	var saveErr error
	for isRunning, savedAt := true, time.Now(); isRunning; {
		isRunning = sleep.For(i.ctx, collectInterval)
		hasClusterTime := i.hasClusterTime()
		if needsRestartEvent && (hasClusterTime || !isRunning) {
			files.RecordRestart(i.node.self.Name, time.Since(k.startedAt))
			needsRestartEvent = false
		}
		if !isRunning {
			files.RecordStop(i.node.self.Name)
		} else if hasClusterTime {
			files.MarkRunning()
		}
		// A failed Save may have appended a part of the records, so it is not repeated early.
		isUrgent := saveErr == nil && !k.data.isDiskFull.Load() && files.HasUrgentRecords()
		if isRunning && !isUrgent && time.Since(savedAt) < historySaveInterval {
			continue
		}
		savedAt = time.Now()
		k.store.RemoveExpired()
		if k.data.isDiskFull.Load() {
			continue
		}
		if saveErr = files.Save(); saveErr != nil {
			logger.Info("cannot save the history", "error", saveErr)
		}
	}
}

// offerState does not block the control loop.
func (k *historyService) offerState(state *metadata.State) {
	select {
	case k.states <- state:
	default:
	}
}

func (k *historyService) followStates() {
	var previous *metadata.State
	for !k.data.instance.hasClusterTime() && sleep.For(k.data.instance.ctx, clusterTimePollInterval) {
	}
	for {
		select {
		case <-k.data.instance.ctx.Done():
			return
		case next := <-k.states:
			if previous != nil {
				for _, event := range history.ListChanges(previous, next) {
					k.store.AddEvent(event)
				}
			}
			previous = next
		}
	}
}

// followMajority records when the node is cut off, which no leader and no control state can.
func (k *historyService) followMajority() {
	i := k.data.instance
	// An election of a controller ends between two checks.
	hadMajority, isCutOff := true, false
	for sleep.For(i.ctx, majorityCheckInterval) {
		state, hasMajority := i.getState(), i.machines.Control.HasController()
		if state == nil || !i.hasClusterTime() {
			continue
		}
		if hasMajority == hadMajority && hasMajority == isCutOff {
			isCutOff = !hasMajority
			k.store.AddMajorityEvent(i.node.self.Name, state.Epoch, hasMajority)
		}
		hadMajority = hasMajority
	}
}

// collectTelemetry passes what the engine has recorded to the sampler.
func (k *historyService) collectTelemetry(ctx context.Context, needsAdvice bool) {
	k.samplerMutex.Lock()
	defer k.samplerMutex.Unlock()
	type collection struct {
		now             host.Time
		scopes          []telemetry.ScopeSummary
		batches         []telemetry.Batch
		status          *api.LeaderStatus
		lastFrameMillis int64
	}
	// The loop must not outlast this call with the batches, so only the end of the instance ends the wait.
	d, previous := k.data, k.batches
	if ctx.Err() != nil {
		return
	}
	result, err := callOnLoop(d.instance.ctx, d.instance, d.engineLoop, func(done func(collection)) {
		done(collection{
			d.engineLoop.Now(), d.engine.ReviewScopes(), k.recorder.Take(previous), d.engine.GetReplicaStatus(),
			d.engine.GetLastFrameMillis(),
		})
	})
	k.batches = result.batches
	if err != nil {
		return
	}
	k.sampler.AddBatches(result.now, result.batches, result.status, needsAdvice)
	if result.status != nil {
		k.scopes.ObserveScopes(k.store, result.now, result.status.Epoch, result.scopes)
	}
	k.hotKeys.AddBatches(result.now, result.batches, result.status != nil)
	k.members.ObserveView(k.store, result.now, d.instance.view.Load())
	if !d.frontend.Service.GetStats().Leader.IsSilent {
		result.lastFrameMillis = 0
	}
	k.store.SetSilence(d.instance.node.self.Name, result.lastFrameMillis)
}

// followPeers exchanges records with the leader or, while none answers, with any data node.
func (k *historyService) followPeers() {
	ctx := k.data.instance.ctx
	<-k.loaded
	var leaderVersions history.Versions
	// The nodes' exchanges start at different times, and so stay apart.
	for delay := rand.N(history.SampleInterval); ; delay = history.SampleInterval {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		case <-k.exchangeRequests:
		}
		var err error
		if leaderVersions, err = k.exchangeWithLeader(ctx, leaderVersions, false); err != nil {
			k.exchangeWithAnyPeer(ctx)
		}
	}
}

func (k *historyService) exchangeWithLeader(
	ctx context.Context, versions history.Versions, needsAdvice bool,
) (history.Versions, error) {
	state := k.data.instance.getState()
	if state == nil || state.GetMember(state.Leader) == nil {
		return nil, errors.New("the cluster has no write leader")
	}
	leader := state.GetMember(state.Leader)
	if leader.Name != k.data.instance.node.self.Name {
		return k.exchangeRecords(ctx, leader, versions, needsAdvice)
	}
	if needsAdvice {
		k.collectTelemetry(ctx, true)
	}
	return nil, nil
}

func (k *historyService) exchangeWithAnyPeer(ctx context.Context) {
	n := k.data.instance.node
	peers := slices.DeleteFunc(slices.Clone(n.discovery.membership.Load().Members), func(member metadata.Member) bool {
		return !member.Role.HasData() || member.Name == n.self.Name
	})
	if len(peers) > 0 {
		_, _ = k.exchangeRecords(ctx, &peers[rand.N(len(peers))], nil, false) // The next exchange tries another.
	}
}

func (k *historyService) exchangeRecords(
	ctx context.Context, peer *metadata.Member, versions history.Versions, needsAdvice bool,
) (history.Versions, error) {
	n := k.data.instance.node
	return k.store.Exchange(versions, func(request *history.Message) (*history.Message, error) {
		request.ClusterID = n.discovery.membership.Load().ClusterID
		request.NeedsAdvice = needsAdvice
		needsAdvice = false
		result := n.callMember(ctx, peer, callRequest{History: request})
		if result.err == nil && result.History == nil {
			return nil, errHistoryUnavailable
		}
		return result.History, result.err
	})
}

// answerHistoryCall returns nil if the node cannot take part in an exchange.
func (n *node) answerHistoryCall(callerName string, request *history.Message) *history.Message {
	current, membership := n.instance.Load(), n.discovery.membership.Load()
	if current == nil || current.data == nil || request.ClusterID != membership.ClusterID ||
		membership.FindMember(callerName) == nil {
		return nil
	}
	k := current.data.history
	select {
	case <-k.loaded:
	default:
		return nil
	}
	if request.NeedsAdvice {
		k.collectTelemetry(current.ctx, true)
	}
	return k.store.Answer(request)
}

// fetchRecent gets the leader's newest records, and ends with ctx at the latest.
func (k *historyService) fetchRecent(ctx context.Context) error {
	result := make(chan error, 1)
	go func() {
		<-k.loaded
		_, err := k.exchangeWithLeader(ctx, nil, true)
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// recordEvent also passes the event on at once.
func (k *historyService) recordEvent(event api.ClusterEvent) {
	k.store.AddEvent(event)
	select {
	case k.exchangeRequests <- struct{}{}:
	default:
	}
}

// handOver gives a former leader's last records to its successor.
func (k *historyService) handOver() {
	const roundTripCount = 6 // The exchange takes two calls.
	ctx, cancel := context.WithTimeout(k.data.instance.ctx,
		historyHandoverTimeout+roundTripCount*k.data.instance.node.transport.GetRoundTrip())
	defer cancel()
	collected := make(chan struct{})
	go func() {
		k.collectTelemetry(ctx, true)
		close(collected)
	}()
	select {
	case <-collected:
		_ = k.fetchRecent(ctx) // The files have the records too.
	case <-ctx.Done():
	}
}
