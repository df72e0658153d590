package bench

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

const generatorArgument = "generator"

func TestMain(m *testing.M) {
	if !slices.Equal(os.Args[1:], []string{generatorArgument}) {
		m.Run()
	} else if err := ServeGenerator(context.Background(), os.Stdin, os.Stdout); err != nil {
		os.Exit(1)
	}
}

// defect is a bug that mockLeader applies to every defectPeriod-th write with an ID.
type defect int

const (
	noDefect defect = iota
	losesWrites
	repeatsAdds
	corruptsValues
	reportsFalseConflicts
	refusesWrites
	// delaysBookings is no bug: the first delayedBookingCount get UNKNOWN, and one commits before each page of sailings.
	delaysBookings

	defectPeriod        = 10
	delayedBookingCount = 10
)

// mockLeader is an in-memory database behind real gateways. The benchmark's keys are unique across
// tables, so it keeps one map.
type mockLeader struct {
	defect defect

	mutex     sync.Mutex
	rows      map[string]api.Row
	responses map[api.RequestID]api.Response
	lastIndex uint64
	// duplicateCount is the number of writes whose ID had already been answered.
	duplicateCount  int
	delayedBookings []api.Request
}

func newMockLeader(defect defect) *mockLeader {
	return &mockLeader{defect: defect, rows: map[string]api.Row{}, responses: map[api.RequestID]api.Response{}}
}

func (l *mockLeader) answerRequest(request *api.Request) api.Response {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch request.Kind {
	case api.KindGet:
		row, found := l.rows[string(request.Key)]
		return api.Response{Found: found, Value: row.Value, Version: row.Version}
	case api.KindRange:
		if len(l.delayedBookings) > 0 && bytes.HasPrefix(request.Key, []byte(sailingKeyPrefix)) {
			l.applyWrite(&l.delayedBookings[0])
			l.delayedBookings = l.delayedBookings[1:]
		}
		return l.readRange(request)
	default:
	}
	if l.delayBooking(request) {
		return api.Response{Error: api.Errorf(api.CodeUnknown, "timeout")}
	}
	if response, found := l.responses[request.ID]; found {
		l.duplicateCount++
		return response
	}
	l.responses[request.ID] = l.applyWrite(request)
	return l.responses[request.ID]
}

func (l *mockLeader) delayBooking(request *api.Request) bool {
	operations := slices.Clone(request.Operations)
	isBooking := len(operations) == 2 && operations[0].Kind == api.OpAdd && operations[1].Condition == api.IfAbsent
	if l.defect != delaysBookings || !isBooking || len(l.delayedBookings) == delayedBookingCount {
		return false
	}
	for i := range operations {
		operations[i].Key = bytes.Clone(operations[i].Key)
		operations[i].Value = bytes.Clone(operations[i].Value)
	}
	l.delayedBookings = append(l.delayedBookings, api.Request{Operations: operations})
	return true
}

func (l *mockLeader) readRange(request *api.Request) (page api.Response) {
	const pageLength = 16
	for _, key := range slices.Sorted(maps.Keys(l.rows)) {
		if key < string(request.Key) || key >= string(request.End) {
			continue
		}
		if len(page.Rows) == pageLength {
			page.Next = []byte(key)
			break
		}
		page.Rows = append(page.Rows, l.rows[key])
	}
	return page
}

func (l *mockLeader) applyWrite(request *api.Request) api.Response {
	l.lastIndex++
	position, active := api.Position{Epoch: 1, Index: l.lastIndex}, noDefect
	if l.lastIndex%defectPeriod == 0 && string(request.Scope) != setupScope {
		active = l.defect
	}
	if active == refusesWrites {
		return api.Response{Error: api.Errorf(api.CodeRefused, "overload")}
	}
	if active == reportsFalseConflicts || slices.ContainsFunc(request.Operations, l.violatesCondition) {
		return api.Response{Error: api.Errorf(api.CodeConflict, "condition failed")}
	}
	for _, operation := range request.Operations {
		if active != losesWrites {
			l.applyOperation(operation, position, active)
		}
	}
	return api.Response{Receipt: api.Receipt{Position: position, Rule: "ALL CLUSTER"}}
}

func (l *mockLeader) violatesCondition(operation api.Operation) bool {
	row, found := l.rows[string(operation.Key)]
	return (operation.Condition == api.IfAbsent && found) ||
		(operation.Condition == api.IfVersion && row.Version != operation.Version)
}

func (l *mockLeader) applyOperation(operation api.Operation, position api.Position, active defect) {
	key, value := string(operation.Key), bytes.Clone(operation.Value)
	switch {
	case operation.Kind == api.OpDelete:
		delete(l.rows, key)
		return
	case operation.Kind == api.OpAdd:
		current, _ := strconv.ParseInt(string(l.rows[key].Value), 10, 64)
		if active == repeatsAdds {
			current += operation.Delta
		}
		value = strconv.AppendInt(nil, current+operation.Delta, 10)
	case active == corruptsValues:
		value[len(value)-1]++
	}
	l.rows[key] = api.Row{Key: []byte(key), Value: value, Version: position}
}

// startGateways returns the options of a short booking run against new gateways.
func startGateways(t *testing.T, configs ...respservertest.Config) (Options, []*respservertest.Node) {
	t.Helper()
	options := Options{
		Settings: newTestSettings(), GeneratorCommand: []string{os.Args[0], generatorArgument}, ProcessCount: 2,
	}
	options.Gateways = nil
	var nodes []*respservertest.Node
	for i, config := range configs {
		nodes = append(nodes, respservertest.Start(t, config))
		options.Gateways = append(options.Gateways, Gateway{Name: fmt.Sprintf("a%d", i+1), Address: nodes[i].Address})
	}
	return options, nodes
}

func newTestSettings() Settings {
	return Settings{
		Gateways: []Gateway{{Name: "a1"}, {Name: "a2"}},
		Workload: WorkloadBooking, Scope: "strict", KeyCount: 250, SailingCount: 40, ConnectionCount: 21, Rate: 400,
		Duration: time.Second, FailoverTimeout: 10 * time.Second, RequestTimeout: 20 * time.Second,
	}
}
