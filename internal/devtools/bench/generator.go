package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/resp"
)

const (
	// maxOutstandingCount bounds a generator's memory while the cluster does not answer.
	maxOutstandingCount = 1 << 18
	dialConcurrency     = 64
	// failoverScanCount is the number of scans for unresponsive streams per FailoverTimeout.
	failoverScanCount = 8
)

// generator produces the load of one process.
type generator struct {
	settings *Settings
	schema   *schema
	dialer   *dialer
	// loadShare is this process's fraction of the run's rate.
	loadShare float64
	// stageSamplePeriod is 0 if the cluster does not report stage times.
	stageSamplePeriod uint64
	connections       []connection
	pollSet           *pollSet
	// startReconnection runs c.reconnectStream on a goroutine of reconnections.
	startReconnection func(c *connection)
	reconnections     sync.WaitGroup
	health            []gatewayHealth

	mutex    sync.Mutex
	timeZero time.Time
	workload *workload
	recorder *recorder
	samples  *sampleSet
	// replyCheck counts the replies that were checked on arrival.
	replyCheck Check
	// outstandingCount is the number of operations started and not yet recorded.
	outstandingCount int
}

// newGenerator returns generator number index of the count in a run.
func newGenerator(settings *Settings, dialer *dialer, index, count int) *generator {
	return &generator{
		settings:    settings,
		schema:      newSchema(settings),
		dialer:      dialer,
		loadShare:   1 / float64(count),
		connections: make([]connection, (settings.ConnectionCount+count-1-index)/count),
		health:      make([]gatewayHealth, len(dialer.gateways)),
		workload:    newWorkload(settings, newRandom()),
		recorder:    newRecorder(settings, dialer.gateways),
		samples:     newSampleSet(),
		replyCheck:  Check{Name: "replies"},
	}
}

// openConnections spreads the connections over the gateways, starting at firstGateway. They are served
// until ctx ends and closeConnections is called.
func (g *generator) openConnections(ctx context.Context, firstGateway int) (err error) {
	g.pollSet, err = newPollSet()
	if err != nil {
		return err
	}
	if g.settings.PoolSize > 0 {
		g.createPools()
	}
	g.startReconnection = func(c *connection) { g.reconnections.Go(func() { c.reconnectStream(ctx) }) }
	group, dialContext := errgroup.WithContext(ctx)
	group.SetLimit(dialConcurrency)
	for i := range g.connections {
		c := &g.connections[i]
		c.generator = g
		c.wakeup = make(chan struct{}, 1)
		c.firstGatewayIndex = (firstGateway + i) % len(g.dialer.gateways)
		c.index = i
		c.pending.Grow(1)
		group.Go(func() error {
			if err := c.openFirstStream(dialContext); err != nil {
				return fmt.Errorf("open connection %d of %d: %w%s", i+1, len(g.connections), err, suggestDialRemedy(err))
			}
			return nil
		})
	}
	return group.Wait()
}

// closeConnections records the pending requests as unanswered. The context of openConnections must
// have ended.
func (g *generator) closeConnections() {
	g.reconnections.Wait()
	for i := range g.connections {
		c := &g.connections[i]
		c.releaseStream()
		for unanswered := range c.pending.IterPopFront() {
			g.recorder.recordFailure(&unanswered, time.Since(g.timeZero), errorUnanswered)
		}
		if c.pool == nil {
			continue
		}
		for unsent := range c.pool.waiting.IterPopFront() {
			g.recorder.recordFailure(&unsent, time.Since(g.timeZero), errorPoolTimeout)
		}
	}
	if g.pollSet != nil {
		g.pollSet.close()
	}
}

// redialGateway reports whether it connected c to a gateway.
func (g *generator) redialGateway(ctx context.Context, c *connection, gatewayIndex, resendCount int) bool {
	if g.health[gatewayIndex].isLagging.Load() {
		return false
	}
	err := c.openStream(ctx, gatewayIndex, g.settings.FailoverTimeout)
	if err != nil {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.recorder.measurements.ReconnectCount++
	g.recorder.measurements.ResendCount += int64(resendCount)
	return true
}

// generateLoad runs the warmup and the measured load, and waits for the last replies. It passes each
// second's finished writes to report.
func (g *generator) generateLoad(ctx context.Context, timeZero time.Time, report func(second int, recent *Interval)) {
	g.mutex.Lock()
	g.timeZero = timeZero
	g.mutex.Unlock()
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithDeadline(ctx, timeZero.Add(g.settings.Duration+g.settings.RequestTimeout))
	defer cancel()
	background.Go(func() { g.closeUnresponsiveStreams(ctx) })
	if g.settings.ProbeGateways && len(g.health) > 1 {
		background.Go(func() { g.watchGateways(ctx) })
	}

	sleep.Until(ctx, timeZero.Add(-g.settings.Warmup))
	var loop sync.WaitGroup
	loop.Go(func() { g.runLoop(ctx) })
	for second := 1 - int(g.settings.Warmup.Seconds()); second <= int(g.settings.Duration.Seconds()); second++ {
		if sleep.Until(ctx, timeZero.Add(time.Duration(second)*time.Second)) {
			g.mutex.Lock()
			recent := g.recorder.takeRecent()
			g.mutex.Unlock()
			report(second, recent)
		}
	}
	loop.Wait()
}

func (g *generator) hasOutstanding() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.outstandingCount > 0
}

// fillPipelines starts a closed loop, which handleReply continues. It does nothing in an open one.
func (g *generator) fillPipelines() {
	for i := range g.connections {
		for range g.settings.PipelineDepth {
			g.mutex.Lock()
			next, ok := g.startOperation(time.Since(g.timeZero))
			g.mutex.Unlock()
			if ok {
				g.connections[i].enqueueRequest(next)
			}
		}
		g.connections[i].flushRequests()
	}
}

// startOperation returns the first request of a new operation, if one may start. It requires mutex.
func (g *generator) startOperation(intendedTime time.Duration) (first request, ok bool) {
	if intendedTime >= g.settings.Duration {
		return request{}, false
	}
	first = g.workload.drawRequest(intendedTime)
	first.withStages = g.stageSamplePeriod != 0 && first.document.seed%g.stageSamplePeriod == 0
	if g.outstandingCount >= maxOutstandingCount {
		g.recorder.recordFailure(&first, intendedTime, errorUnsent)
		return request{}, false
	}
	if first.kind == kindCancel {
		g.samples.observeCancel(&first)
	}
	g.outstandingCount++
	return first, true
}

// handleReply checks and records a reply. It returns the connection's next request, if there is one.
func (g *generator) handleReply(
	c *connection, answered request, reply resp.Value, arrivalTime time.Time,
) (next request, ok bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now, continues := arrivalTime.Sub(g.timeZero), answered.kind == kindAmendRead
	switch failure := g.applyReply(&answered, reply); {
	case failure != "":
		g.recorder.recordFailure(&answered, now, failure)
	case now-answered.intendedTime > g.settings.RequestTimeout:
		g.recorder.recordFailure(&answered, now, errorUnanswered)
	case continues:
		answered.sendCount = 0
		return answered, true
	default:
		g.recorder.recordSuccess(&answered, now, reply)
	}
	g.outstandingCount--
	if c.pool != nil {
		return g.releaseConnection(c, now)
	}
	if g.settings.PipelineDepth == 0 {
		return request{}, false
	}
	return g.startOperation(now)
}

// applyReply passes a reply to the workload. It returns an error message if the request failed.
func (g *generator) applyReply(answered *request, reply resp.Value) (failure string) {
	var violation error
	switch {
	case hasErrorCode(reply, api.CodeConflict):
		violation = g.workload.applyConflict(answered, reply)
	case reply.Type == resp.TypeError:
		// A resend follows only a lost connection, so this is nearly always the only attempt.
		return api.ParseAttemptError(reply.GetText()).Error()
	case answered.kind == kindQuery:
		violation = g.workload.checkQuery(answered, reply)
	case answered.kind == kindGet || answered.kind == kindAmendRead:
		violation = g.workload.applyRead(answered, reply)
	default:
		var position api.Position
		if position, violation = g.workload.applyReceipt(answered, reply); violation == nil {
			g.samples.observeReceipt(answered, position)
		}
	}
	g.replyCheck.CheckedCount++
	if violation != nil {
		g.replyCheck.addViolation("%s: %v", g.schema.appendKey(nil, answered), violation)
		return "INCORRECT " + violation.Error()
	}
	return ""
}

// closeUnresponsiveStreams makes the connections that exceed FailoverTimeout reconnect.
func (g *generator) closeUnresponsiveStreams(ctx context.Context) {
	for sleep.Until(ctx, time.Now().Add(g.settings.FailoverTimeout/failoverScanCount)) {
		cutoff := time.Now().Add(-g.settings.FailoverTimeout)
		for i := range g.connections {
			if c := &g.connections[i]; c.isWaitingSince(cutoff) {
				c.abortStream()
			}
		}
	}
}
