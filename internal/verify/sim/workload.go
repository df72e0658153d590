package sim

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
)

// customScopeName is the catalog scope that the operator creates, alters and drops.
const customScopeName = "custom"

// workload plays the clients. They send short bursts, each on one connection, to a few contended keys.
type workload struct {
	*simulation
	// The clients use keyCount keys from keyOffset on.
	keyCount, keyOffset int
	// scopes holds names and scope texts; "" selects the table's default.
	scopes         []string
	ttlProbability float64
	// blindProbability is the share of writes without conditions, which a fenced table may accept.
	blindProbability float64
	// paddingBytes enlarges some values, so that frames are compressed or encoded by a worker.
	paddingBytes int
	// documentProbability is the share of operations that documents.go changes.
	documentProbability float64
	isStopped           bool
	// indexes is nil unless clusterConfig.hasIndexes.
	indexes *indexWorkload

	serial int64
	// The remaining fields hold what the clients have learned, oldest first.
	versions                        map[tableKey]api.Position
	acknowledged, reportedPositions []api.Position
	ids                             userIDs
}

func newWorkload(s *simulation) *workload {
	w := &workload{
		simulation: s, keyCount: drawElement(s.random, 1, 3, 8), versions: map[tableKey]api.Position{},
		ttlProbability: drawElement(s.random, 0, 0, 0.5), blindProbability: drawElement(s.random, 0.1, 0.6),
		paddingBytes: drawElement(s.random, 0, 0, 0, 0, 600, 5000), ids: drawUserIDs(s.random),
	}
	for range 1 + s.random.IntN(5) {
		if s.random.drawBool(0.4) {
			w.scopes = append(w.scopes, drawScopeText(s.random))
		} else {
			w.scopes = append(w.scopes, drawElement(s.random, "", "strict", "group_strict", "all", "majority", "any_two",
				"any_two", "async", "async", "async"))
		}
	}
	return w
}

// runBursts starts bursts at random intervals until the workload is stopped.
func (w *workload) runBursts() {
	if !w.isStopped {
		w.startBurst()
		w.schedule(w.random.drawDuration(0, 300*time.Millisecond), w.runBursts)
	}
}

// drawGateway prefers the leader's own gateway, which still reaches it during a partition. It may return nil.
func (w *workload) drawGateway() *node {
	if leader := w.findLeader(); leader != nil && leader.isRunning() && w.random.drawBool(0.3) {
		return leader
	}
	return w.drawMember((*node).hasGateway)
}

func (w *workload) startBurst() {
	n := w.drawGateway()
	if n == nil {
		return
	}
	connected, session := n.process, drawElement(w.random, nil, new(gateway.Session))
	var delay time.Duration
	maxGap := w.random.drawLogDuration(10*time.Microsecond, 30*time.Millisecond)
	for range 1 + w.random.IntN(7) {
		w.schedule(delay, func() {
			if n.process == connected {
				w.sendRequest(n, session, w.drawRequest())
			}
		})
		delay += w.random.drawDuration(0, maxGap)
	}
}

// sendRequest returns nil if it sends nothing.
func (w *workload) sendRequest(n *node, session *gateway.Session, request api.Request) *call {
	if n == nil || w.isStopped || !w.keepsRetention(&request) {
		return nil
	}
	// Stock Redis libraries resend after their own timeout, whatever has become of the first attempt.
	// A client learns a generated ID only from an UNKNOWN reply.
	c := w.submit(n, session, request, w.learnFromResponse)
	w.recordFirstUse(c)
	if request.Kind == api.KindWrite && request.ID != noRequestID && w.random.drawBool(0.2) {
		w.scheduleResend(c)
	}
	return c
}

func (w *workload) scheduleResend(c *call) {
	request := c.Request
	if w.random.drawBool(0.15) {
		request = api.Request{Kind: api.KindCancel, ID: request.ID, User: request.User, Since: request.Since}
	}
	delay := w.random.drawLogDuration(time.Millisecond, drawElement(w.random, 2*time.Second, 6*time.Second))
	w.schedule(delay, func() { w.sendRequest(w.drawGateway(), nil, request) })
}

func (w *workload) learnFromResponse(c *call) {
	request, response := &c.Request, &c.Response
	w.recordFirstUse(c)
	w.learnPosition(c)
	switch {
	case request.Kind == api.KindWrite && c.hasError(api.CodeUnknown) && w.random.drawBool(0.6):
		w.scheduleResend(c)
	case !c.hasSucceeded():
	case request.Kind == api.KindWrite:
		w.acknowledged = append(w.acknowledged, response.Receipt.Position)
		w.reportedPositions = append(w.reportedPositions, response.Receipt.Position)
		for i := range request.Operations {
			if request.Operations[i].Kind != api.OpCheck {
				w.versions[getOperationKey(&request.Operations[i])] = response.Receipt.Position
			}
		}
	case w.indexes != nil && (request.Kind == api.KindQuery || request.Kind == api.KindSnapshot):
		w.indexes.learnFromRead(c)
	case request.Kind == api.KindGet:
		w.versions[tableKey{string(request.Table), string(request.Key)}] = response.Version
	case request.Kind == api.KindOutcome && response.Outcome == api.OutcomePending && response.Version.Index != 0:
		w.reportedPositions = append(w.reportedPositions, response.Version)
	}
}

// drawRecent returns one of the last elements, or seldom any element.
func drawRecent[T any](random randomSource, elements []T) T {
	count := min(drawElement(random, 1, 4, 16, len(elements)), len(elements))
	return drawElement(random, elements[len(elements)-count:]...)
}

func (w *workload) drawRequest() api.Request {
	if w.indexes != nil && w.random.drawBool(0.25) {
		return w.indexes.drawQuery()
	}
	switch choice := w.random.IntN(100); {
	case choice < 20:
		return w.addConsistency(api.Request{Kind: api.KindGet, Table: w.drawTableName(), Key: w.drawKey()})
	case choice < 32:
		return w.addConsistency(api.Request{
			Kind: api.KindRange, Table: w.drawTableName(), Reverse: w.random.drawBool(0.3),
			Limit: drawElement(w.random, 2, 100, 100),
			Key:   drawElement(w.random, nil, nil, w.drawKey()), End: drawElement(w.random, nil, nil, nil, w.drawKey()),
		})
	case choice < 37 && len(w.reportedPositions) > 0:
		return api.Request{Kind: api.KindAwait, Position: drawRecent(w.random, w.reportedPositions), Scope: w.drawScope()}
	case choice < 42 && len(w.ids.used) > 0:
		return w.drawIDRequest(drawElement(w.random, api.KindOutcome, api.KindOutcome, api.KindOutcome, api.KindCancel))
	case choice == 43 || choice == 44:
		return api.Request{Kind: api.KindPosition}
	case choice == 42:
		return api.Request{Kind: drawElement(w.random, api.KindStatus, api.KindVerify)}
	default:
		return w.drawWrite()
	}
}

func (w *workload) drawScope() []byte { return []byte(drawElement(w.random, w.scopes...)) }
func (w *workload) drawTableName() []byte {
	return []byte(drawElement(w.random, w.state.ListClientTables()...).Name)
}

// drawKey prefers the first keys.
func (w *workload) drawKey() []byte {
	return fmt.Append(nil, "k", w.keyOffset+w.random.IntN(1+w.random.IntN(w.keyCount)))
}

func (w *workload) addConsistency(request api.Request) api.Request {
	switch choice := w.random.IntN(4); {
	case choice == 0:
		request.Consistency = api.Stale
		request.MaxStaleness = w.random.drawLogDuration(10*time.Millisecond, 2*time.Second).Round(time.Millisecond)
	case choice == 1 && len(w.acknowledged) > 0:
		request.Consistency = api.After
		request.Position = drawRecent(w.random, w.acknowledged)
	}
	return request
}

// takeUniqueValue returns a decimal integer, so that ADD can follow any PUT.
func (w *workload) takeUniqueValue() []byte {
	w.serial++
	return strconv.AppendInt(nil, 100*w.serial, 10)
}

func (w *workload) drawWrite() api.Request {
	request := api.Request{Kind: api.KindWrite, Scope: w.drawScope()}
	isBlind := w.random.drawBool(w.blindProbability)
	// Only a blind write without an ID, or with SINCE, can enter a fenced table.
	w.addIdentity(&request, w.random.drawBool(0.8) && (!isBlind || w.random.drawBool(0.5)))
	for range drawElement(w.random, 1, 1, 1, 2, 3) {
		operation := w.drawOperation(isBlind)
		if w.documentProbability > 0 && w.random.drawBool(w.documentProbability) {
			w.drawDocumentOperation(&operation, isBlind)
		}
		request.Operations = append(request.Operations, operation)
	}
	return request
}

func (w *workload) drawOperation(isBlind bool) api.Operation {
	operation := api.Operation{
		Table: w.drawTableName(), Key: w.drawKey(), Kind: drawElement(w.random, api.OpPut, api.OpPut, api.OpDelete),
	}
	if !isBlind {
		operation.Kind = drawElement(w.random, operation.Kind, operation.Kind, api.OpAdd, api.OpAdd, api.OpAdd, api.OpCheck)
	}
	switch operation.Kind {
	case api.OpAdd:
		operation.Delta = drawElement[int64](w.random, 1, 1, 2, -1)
		operation.Min = math.MinInt64
		operation.Max = math.MaxInt64
		if w.random.drawBool(0.15) {
			operation.Min = 0
			operation.Max = 100 * (w.serial - 3)
		}
		if w.random.drawBool(0.1) {
			operation.Condition = api.IfExists
		}
		return operation
	case api.OpPut:
		padding := bytes.Repeat([]byte("0"), drawElement(w.random, 0, 0, w.paddingBytes))
		operation.Value = slices.Concat(padding, w.takeUniqueValue())
		if w.indexes != nil {
			operation.Value = w.indexes.drawValue()
		}
		if w.random.drawBool(w.ttlProbability) {
			operation.TTLSeconds = 1
		}
	default:
	}
	if !isBlind {
		operation.Condition = drawElement(w.random, api.IfAbsent, api.IfAbsent, api.IfExists)
		if version := w.versions[getOperationKey(&operation)]; version.Index != 0 && w.random.drawBool(0.8) {
			operation.Condition = api.IfVersion
			operation.Version = version
		}
	}
	return operation
}
