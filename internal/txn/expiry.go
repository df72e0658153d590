package txn

import (
	"maps"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/forward"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

const (
	expiryScanInterval = 200 * time.Millisecond
	// expiryRescanInterval follows a scan that reached its limit, and leaves the sequencer to clients.
	expiryRescanInterval = 2 * time.Millisecond
	expiryScanLimit      = 2000
	// A scan from the start of the index passes every recently deleted key. The next one follows after
	// restartIntervalFactor times its duration, and at most maxRestartInterval.
	restartIntervalFactor = 100
	maxRestartInterval    = time.Minute
)

// Expirer deletes expired keys with version-conditional writes, one scan's keys at a time.
type Expirer struct {
	sequencer *Sequencer
	scanAt    host.Time
	// cursors holds where each table's next scan resumes. It is cleared at restartAt, because a write that
	// is applied late may expire before its table's cursor.
	cursors   map[api.TableID][]byte
	restartAt host.Time
	scanCount int
	// current is the scan whose deletes are not all answered, or nil.
	current *expiryScan
}

type expiryScan struct {
	// The Tag of each request is its table's ID.
	requests  []api.Request
	responses []api.Response
	cursors   map[api.TableID][]byte
	// batch is nil until the store has been read.
	batch *Batch
}

// NewExpirer returns an Expirer that writes through sequencer.
func NewExpirer(sequencer *Sequencer) *Expirer {
	return &Expirer{sequencer: sequencer, cursors: map[api.TableID][]byte{}}
}

// Advance scans or sequences. The caller holds the lease.
func (e *Expirer) Advance(now host.Time) (deadline host.Time) {
	if scan := e.current; scan != nil && scan.batch != nil && scan.batch.IsReady() {
		if !scan.batch.isReleased {
			e.sequencer.Sequence(now, scan.batch, scan, nil)
		}
		if len(scan.responses) < len(scan.requests) {
			return now + expiryRescanInterval
		}
		e.finishScan(now)
	}
	if e.current == nil && now >= e.scanAt {
		e.startScan(now)
	}
	if e.current != nil {
		return now + expiryScanInterval
	}
	return e.scanAt
}

func (e *Expirer) startScan(now host.Time) {
	s, isRestart := e.sequencer, now >= e.restartAt
	if isRestart {
		clear(e.cursors)
	}
	// The first table rotates, so none is starved by the limit.
	e.scanCount++
	var tables []*table
	for i := range s.state.Tables {
		if t := s.catalog.byName[s.state.Tables[(e.scanCount+i)%len(s.state.Tables)].Name]; t.fenceError == nil {
			tables = append(tables, t)
		} else {
			delete(e.cursors, t.ID) // A merged write may expire before it.
		}
	}
	scan, unixMillis := &expiryScan{cursors: maps.Clone(e.cursors)}, s.host.WallTime().UnixMilli()
	e.current = scan
	host.RunChecked(s.host, host.QueueBulk, "list expired keys", func() error { return scan.readTables(s.store, tables, unixMillis) }, func() {
		if isRestart {
			e.restartAt = now + min(restartIntervalFactor*(s.host.Now()-now), maxRestartInterval)
		}
		if len(scan.requests) > 0 {
			s.host.CountEvent("keys_expired")
		}
		scan.batch = s.Prefetch(scan.requests, forward.Hints{})
	})
}

// finishScan advances the cursor of each table whose deletes need no retry.
func (e *Expirer) finishScan(now host.Time) {
	scan := e.current
	e.current, e.scanAt = nil, now+expiryScanInterval
	for i := range scan.responses {
		if err := scan.responses[i].Error; err != nil && err.Code != api.CodeConflict {
			delete(scan.cursors, api.TableID(scan.responses[i].Tag))
		} else if len(scan.requests) == expiryScanLimit {
			e.scanAt = now + expiryRescanInterval
		}
	}
	maps.Copy(e.cursors, scan.cursors)
}

// AddResponse implements commit.Client.
func (s *expiryScan) AddResponse() *api.Response {
	s.responses = append(s.responses, api.Response{})
	return &s.responses[len(s.responses)-1]
}

// readTables runs outside the state machine.
func (s *expiryScan) readTables(store storage.Store, tables []*table, unixMillis int64) error {
	for i := 0; i < len(tables) && len(s.requests) < expiryScanLimit; i++ {
		id, name := tables[i].ID, []byte(tables[i].Name)
		keys, next, err := store.ScanExpired(id, s.cursors[id], unixMillis, expiryScanLimit-len(s.requests))
		if err != nil {
			return err
		}
		s.cursors[id] = next
		for _, key := range keys {
			operation := api.Operation{Kind: api.OpDelete, Condition: api.IfVersion, Table: name, Key: key.Key, Version: key.Version}
			s.requests = append(s.requests, api.Request{Tag: uint64(id), Kind: api.KindWrite, Operations: []api.Operation{operation}})
		}
	}
	s.responses = make([]api.Response, 0, len(s.requests))
	return nil
}
