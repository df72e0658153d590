// Package history keeps the cluster's recent samples, events and advice on every data node.
//
// Each process numbers the records that it creates, and nodes exchange the records that the other lacks. So the history
// needs no leader and no majority, costs the log and the control group nothing, and outlives any one node. It is not
// confirmed data: a crash of the leader loses its last seconds.
package history

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// Kind is the type of a Record's body.
type Kind string

// Kinds, with their bodies.
const (
	KindSample Kind = "sample" // api.Sample
	KindAdvice Kind = "advice" // advice.Period
	KindOutage Kind = "outage" // outageReport
	// The other kinds are of api.ClusterEvent. They are separate so that no flapping scope displaces a rarer event.
	KindEvent            Kind = "event"
	KindTransition       Kind = "transition"
	KindInlineTransition Kind = "inline"
)

var eventKinds = []Kind{KindEvent, KindTransition, KindInlineTransition}

// AdviceRetention is how far back the advice can look.
const AdviceRetention = 6 * time.Hour

// retention bounds the records of one Kind. The oldest go first.
type retention struct {
	maxAge   time.Duration
	maxBytes int
}

var retentions = map[Kind]retention{
	KindSample:           {time.Hour, 12 << 20},
	KindAdvice:           {AdviceRetention, 24 << 20},
	KindOutage:           {7 * 24 * time.Hour, 128 << 10},
	KindEvent:            {7 * 24 * time.Hour, 1 << 20},
	KindTransition:       {24 * time.Hour, 1 << 20},
	KindInlineTransition: {time.Hour, 128 << 10},
}

// Record is immutable.
type Record struct {
	// Origin identifies the process that created the record, and Sequence orders that process's records.
	Origin   string `json:"origin"`
	Sequence uint64 `json:"sequence"`
	Kind     Kind   `json:"kind"`
	// Key, unless it is empty, makes the record replace the earlier one of its Origin with that key. It is an event's ID.
	Key string `json:"key,omitempty"`
	// The record describes the time from StartMillis to UnixMillis.
	StartMillis int64           `json:"start_ms,omitempty"`
	UnixMillis  int64           `json:"unix_ms"`
	Body        json.RawMessage `json:"body"`

	// arrivalNumber orders the records of one Store.
	arrivalNumber uint64
}

// Versions holds the highest Sequence of each Origin that a node has received. It has received the earlier ones too,
// unless they were replaced or had expired.
type Versions map[string]uint64

// Store is one node's copy of the history. It is safe for concurrent use.
type Store struct {
	origin   string
	readTime func() time.Time
	// adviceMutex limits the decoding of hours of records to one core.
	adviceMutex sync.Mutex

	mutex sync.Mutex
	// records is ascending in arrivalNumber, and so in the Sequence of each Origin.
	records      []*Record
	versions     Versions
	arrivalCount uint64
	// silence is the argument of SetSilence.
	silence api.ClusterEvent
}

// NewStore returns the empty Store of the named node. readTime returns the cluster's time.
func NewStore(nodeName string, readTime func() time.Time) *Store {
	return &Store{origin: nodeName + "-" + newToken(), readTime: readTime, versions: Versions{}}
}

func newToken() string { return rand.Text()[:10] }

// Add creates a record with body and the fields of record other than Origin and Sequence.
func (s *Store) Add(record Record, body any) {
	var err error
	if record.Body, err = json.Marshal(body); err != nil {
		return // A number is not finite.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record.Origin = s.origin
	record.Sequence = s.versions[s.origin] + 1
	s.insertRecord(&record)
}

func (s *Store) hasKey(key string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.records, func(record *Record) bool { return record.Key == key })
}

func (s *Store) hasKeyPrefix(prefix string) bool {
	records, _ := s.listAfter(0)
	return slices.ContainsFunc(records, func(record *Record) bool { return strings.HasPrefix(record.Key, prefix) })
}

// Merge adds the records that s has not received. Those of one Origin are ascending, and continue the earlier ones.
func (s *Store) Merge(records []*Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range records {
		if record != nil && record.Sequence > s.versions[record.Origin] {
			s.insertRecord(new(*record))
		}
	}
}

func (s *Store) insertRecord(record *Record) {
	s.versions[record.Origin] = record.Sequence
	if _, isKnown := retentions[record.Kind]; !isKnown {
		return
	}
	for i := len(s.records) - 1; record.Key != "" && i >= 0; i-- {
		if other := s.records[i]; other.Key == record.Key && other.Origin == record.Origin {
			s.records = slices.Delete(s.records, i, i+1)
			break
		}
	}
	s.arrivalCount++
	record.arrivalNumber = s.arrivalCount
	s.records = append(s.records, record)
}

// RemoveExpired enforces the retentions. It also removes records from further in the future than their retention.
func (s *Store) RemoveExpired() {
	now := s.readTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isExpired, totalBytes := map[*Record]bool{}, map[Kind]int{}
	for _, record := range slices.Backward(sortByTime(slices.Clone(s.records))) {
		limits := retentions[record.Kind]
		totalBytes[record.Kind] += len(record.Body)
		if now.Sub(time.UnixMilli(record.UnixMillis)).Abs() > limits.maxAge || totalBytes[record.Kind] > limits.maxBytes {
			isExpired[record] = true
			totalBytes[record.Kind] -= len(record.Body)
		}
	}
	s.records = slices.DeleteFunc(s.records, func(record *Record) bool { return isExpired[record] })
	isUsed := map[string]bool{s.origin: true}
	for _, record := range s.records {
		isUsed[record.Origin] = true
	}
	maps.DeleteFunc(s.versions, func(origin string, _ uint64) bool { return !isUsed[origin] })
}

func sortByTime(records []*Record) []*Record {
	slices.SortStableFunc(records, func(a, b *Record) int { return cmp.Compare(a.UnixMillis, b.UnixMillis) })
	return records
}

// listAfter returns the records above arrivalNumber in order of arrival, and the argument of the next call.
func (s *Store) listAfter(arrivalNumber uint64) ([]*Record, uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	first, _ := slices.BinarySearchFunc(s.records, arrivalNumber+1, func(record *Record, number uint64) int {
		return cmp.Compare(record.arrivalNumber, number)
	})
	return slices.Clone(s.records[first:]), s.arrivalCount
}
