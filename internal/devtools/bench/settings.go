// Package bench generates load against a cluster, measures it and checks the answers.
//
// Run is the coordinator of one machine. It starts generator processes (ServeGenerator), because one
// process cannot hold enough sockets, and merges their Measurements into a Result. The Results of
// several machines merge in the same way (MergeResults).
package bench

import (
	"errors"
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// Workload names.
const (
	WorkloadBooking   = "booking"
	WorkloadDocuments = "documents"
	WorkloadPut       = "put"
)

const (
	// maxProcessConnections leaves room for reconnections under a limit of 20,000 open files.
	maxProcessConnections = 15000
	// maxProcessRate, in writes per second, keeps a generator's loop under half of a core.
	maxProcessRate = 12000
	// closedLoopProcessCount is the minimum default number of generators in a closed loop. Without pipelines, each sends
	// about 45,000 requests per second.
	closedLoopProcessCount = 8
	maxProcessCount        = 256
	maxPipelineDepth       = 1024
	maxSailingCount        = 1_000_000
	maxDuration            = 24 * time.Hour
)

// Gateway is the client endpoint of a data node or a router.
type Gateway struct {
	Name     string `json:"name"`
	Address  string `json:"address"`
	IsRouter bool   `json:"is_router,omitempty"`
}

// Settings describes a run. Counts and rates are totals over all shards, so the shards of one run
// have equal Settings.
type Settings struct {
	Gateways []Gateway `json:"gateways"`
	// ExcludedGateways names the nodes that get no load connections.
	ExcludedGateways []string `json:"excluded_gateways,omitempty"`

	Workload    string `json:"workload"`
	Scope       string `json:"scope"`
	TablePrefix string `json:"table_prefix,omitempty"`
	// KeyCount is the number of preloaded bookings, or the number of keys of the put workload.
	KeyCount     int `json:"key_count"`
	SailingCount int `json:"sailing_count"`
	// Incompressible replaces the JSON of each value, after its first two fields, with random bytes.
	Incompressible bool `json:"incompressible,omitempty"`
	// UUIDKeys gives keys the 128 bits and the text of a random UUID, instead of 16 hexadecimal digits.
	UUIDKeys bool `json:"uuid_keys,omitempty"`
	// SteadyRows bounds the row count of the booking workload. The data set has a shipment for each booking, and only
	// those are tracked. A generator cancels each of its bookings before it leaves its history.
	SteadyRows bool `json:"steady_rows,omitempty"`
	// ColdKeyShare is the fraction of reads, amendments and unconditional writes that draw their key uniformly from
	// the data set.
	ColdKeyShare float64 `json:"cold_key_share,omitempty"`
	// TTL, if positive, is sent with every unconditional write.
	TTL time.Duration `json:"ttl_ns,omitempty"`
	// ExtraPutCount makes each write of the put workload a transaction with that many more puts of small values.
	ExtraPutCount int `json:"extra_put_count,omitempty"`
	// HotKeyShare is the fraction of writes that is redirected to one key: a PUT of one key, a
	// booking on one sailing, or in the documents workload a patch of one booking.
	HotKeyShare float64 `json:"hot_key_share"`

	ConnectionCount int `json:"connection_count"`
	// Rate is the number of writes per second outside Bursts.
	Rate   float64 `json:"rate"`
	Bursts []Burst `json:"bursts,omitempty"`
	// PipelineDepth, if positive, selects a closed loop with this many operations outstanding on each
	// connection. Rate is then ignored.
	PipelineDepth int `json:"pipeline_depth"`
	// PoolSize, if positive, divides an open loop's connections into pools of this size. A pooled connection has one
	// operation outstanding, and the pool's other operations wait for it.
	PoolSize int `json:"pool_size,omitempty"`
	// Warmup is unmeasured load that precedes time zero.
	Warmup   time.Duration `json:"warmup_ns"`
	Duration time.Duration `json:"duration_ns"`
	Faults   []Fault       `json:"faults,omitempty"`
	// RecoveryTime is how long after its end a fault is still considered to affect the cluster.
	RecoveryTime time.Duration `json:"recovery_time_ns"`
	// FailoverTimeout is how long a connection waits for a reply before it moves to another gateway.
	FailoverTimeout time.Duration `json:"failover_timeout_ns"`
	// ProbeGateways makes connections leave a gateway that lags behind another, before FailoverTimeout.
	ProbeGateways bool `json:"probe_gateways"`
	// RequestTimeout is the age at which a request counts as unanswered.
	RequestTimeout time.Duration `json:"request_timeout_ns"`
}

// Validate returns an error that names each invalid setting.
func (s *Settings) Validate() error {
	problems := s.listDataSetProblems()
	requireValid := problems.requireValid
	requireValid(s.Scope != "", "scope is empty; expected a scope name or scope text")
	requireValid(s.HotKeyShare >= 0 && s.HotKeyShare <= 1, "hot key share is %v; expected 0 to 1", s.HotKeyShare)
	requireValid(s.ColdKeyShare >= 0 && s.ColdKeyShare <= 1, "cold key share is %v; expected 0 to 1", s.ColdKeyShare)
	requireValid(s.TTL >= 0 && s.TTL%time.Second == 0, "TTL is %v; expected 0 or more whole seconds", s.TTL)
	requireValid(s.ExtraPutCount >= 0 && s.ExtraPutCount < api.MaxOperations, "extra put count is %d; expected 0 to %d",
		s.ExtraPutCount, api.MaxOperations-1)
	requireValid(s.ExtraPutCount == 0 || (s.Workload == WorkloadPut && s.TTL == 0),
		"extra puts need the put workload without a TTL, but workload is %q and TTL is %v", s.Workload, s.TTL)
	requireValid(s.ConnectionCount > 0, "connection count is %d; expected at least 1", s.ConnectionCount)
	requireValid(s.PipelineDepth >= 0 && s.PipelineDepth <= maxPipelineDepth, "pipeline depth is %d; expected 0 to %d",
		s.PipelineDepth, maxPipelineDepth)
	requireValid(s.PipelineDepth > 0 || isValidRate(s.Rate), "rate is %v; expected 1 to %d writes per second", s.Rate,
		maxRate)
	requireValid(s.PipelineDepth == 0 || len(s.Bursts) == 0, "a burst needs an open loop, but pipeline depth is %d",
		s.PipelineDepth)
	requireValid(s.PoolSize >= 0, "pool size is %d; expected at least 0", s.PoolSize)
	requireValid(s.PipelineDepth == 0 || s.PoolSize == 0,
		"a pool needs an open loop, but pipeline depth is %d", s.PipelineDepth)
	requireValid(s.Duration >= windowLength && s.Duration <= maxDuration && s.Duration%IntervalLength == 0,
		"duration is %v; expected a multiple of %v from %v to %v", s.Duration, IntervalLength, windowLength, maxDuration)
	requireValid(s.Warmup >= 0 && s.RecoveryTime >= 0, "warmup is %v and recovery time is %v; neither may be negative",
		s.Warmup, s.RecoveryTime)
	requireValid(s.FailoverTimeout >= 10*time.Millisecond, "failover timeout is %v; expected at least 10ms",
		s.FailoverTimeout)
	requireValid(s.RequestTimeout > 0 && s.RequestTimeout <= time.Hour,
		"request timeout is %v; expected above 0s and at most 1h", s.RequestTimeout)
	for _, burst := range s.Bursts {
		requireValid(burst.Start < s.Duration, "a burst starts at %v, but duration is %v", burst.Start, s.Duration)
	}
	for _, fault := range s.Faults {
		requireValid(fault.Start < s.Duration, "fault %q starts at %v, but duration is %v", fault, fault.Start, s.Duration)
	}
	return errors.Join(problems...)
}

// listDataSetProblems validates the settings that Preload uses.
func (s *Settings) listDataSetProblems() (problems problemList) {
	problems.requireValid(len(s.Gateways) > 0, "no gateway address is given")
	problems.requireValid(s.hasBookings() || s.Workload == WorkloadPut,
		"workload is %q; expected booking, documents or put", s.Workload)
	problems.requireValid(s.Workload != WorkloadDocuments || !s.Incompressible,
		"the documents workload needs JSON, so its values cannot be incompressible")
	problems.requireValid(s.KeyCount > 0, "key count is %d; expected at least 1", s.KeyCount)
	problems.requireValid(s.SailingCount > 0 && s.SailingCount <= maxSailingCount, "sailing count is %d; expected 1 to %d",
		s.SailingCount, maxSailingCount)
	return problems
}

// hasBookings reports whether the workload books, amends, tracks and cancels.
func (s *Settings) hasBookings() bool {
	return s.Workload == WorkloadBooking || s.Workload == WorkloadDocuments
}

type problemList []error

func (p *problemList) requireValid(valid bool, format string, arguments ...any) {
	if !valid {
		*p = append(*p, fmt.Errorf(format, arguments...))
	}
}

// getRate returns the offered writes per second at a time since time zero.
func (s *Settings) getRate(elapsed time.Duration) float64 {
	for _, burst := range s.Bursts {
		if burst.overlaps(elapsed, elapsed) {
			return burst.Rate
		}
	}
	return s.Rate
}

func (s *Settings) getPeakRate() float64 {
	peak := s.Rate
	for _, burst := range s.Bursts {
		peak = max(peak, burst.Rate)
	}
	return peak
}

// chooseProcessCount returns the default number of generators on each of shardCount machines.
func (s *Settings) chooseProcessCount(shardCount int) int {
	connectionCount := max(s.ConnectionCount/shardCount, 1)
	countForLoad := closedLoopProcessCount
	if s.PipelineDepth == 0 {
		countForLoad = (int(s.getPeakRate())/shardCount-1)/maxProcessRate + 1
	}
	return min(max(countForLoad, (connectionCount-1)/maxProcessConnections+1), connectionCount)
}
