package txn

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

const (
	expiryScanInterval = 200 * time.Millisecond
	// expiryRescanInterval follows a scan that reached its limit, and gives its deletes time to be applied.
	expiryRescanInterval = 10 * time.Millisecond
	expiryScanLimit      = 2000
)

// Expirer deletes expired keys with version-conditional writes, one scan's keys at a time.
type Expirer struct {
	sequencer  *Sequencer
	scanAt     host.Time
	isScanning bool
	batch      *Batch
	// unansweredCount counts the deletes of the last scan that are still in progress.
	unansweredCount int
	interval        time.Duration
	// response is discarded: a key whose delete fails is found again by the next scan.
	response api.Response
}

// NewExpirer returns an Expirer that writes through sequencer.
func NewExpirer(sequencer *Sequencer) *Expirer { return &Expirer{sequencer: sequencer} }

// AddResponse implements commit.Client.
func (e *Expirer) AddResponse() *api.Response {
	e.unansweredCount--
	return &e.response
}

// Advance scans or sequences. The caller holds the lease.
func (e *Expirer) Advance(now host.Time) {
	if e.batch != nil && e.batch.IsReady() {
		e.sequencer.Sequence(now, e.batch, e, nil)
		e.batch = nil
	}
	if e.unansweredCount > 0 {
		e.scanAt = now + e.interval
	} else if !e.isScanning && now >= e.scanAt {
		e.scan()
	}
}

func (e *Expirer) scan() {
	s := e.sequencer
	e.isScanning = true
	tables, definitions, unixMillis := s.catalog, s.state.Tables, s.host.WallTime().UnixMilli()
	var requests []api.Request
	host.RunChecked(s.host, host.QueueBulk, "list expired keys", func() error {
		for i := range definitions {
			t := tables.byName[definitions[i].Name]
			if t.fenceError != nil {
				continue
			}
			keys, err := s.store.ListExpired(t.ID, unixMillis, expiryScanLimit)
			if err != nil {
				return err
			}
			for _, key := range keys {
				operation := api.Operation{Kind: api.OpDelete, Condition: api.IfVersion, Table: []byte(t.Name), Key: key.Key, Version: key.Version}
				requests = append(requests, api.Request{Kind: api.KindWrite, Operations: []api.Operation{operation}})
			}
		}
		return nil
	}, func() {
		e.isScanning, e.unansweredCount, e.interval = false, len(requests), expiryScanInterval
		if len(requests) >= expiryScanLimit {
			e.interval = expiryRescanInterval
		}
		e.scanAt = s.host.Now() + expiryScanInterval
		if len(requests) > 0 {
			s.host.CountEvent("keys_expired")
			e.batch = s.Prefetch(requests)
		}
	})
}
