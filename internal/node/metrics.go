package node

import (
	"context"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/stages"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/host/eventloop"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/transport"
)

const scrapeTimeout = 2 * time.Second

type metrics struct {
	registry    *prometheus.Registry
	stages      *stages.Recorder
	commits     commitMetrics
	events      *prometheus.CounterVec
	workSeconds [host.QueueCount]prometheus.Observer
}

func newMetrics(n *node) *metrics {
	m := &metrics{
		registry: prometheus.NewRegistry(),
		stages:   stages.NewRecorder(),
		events: prometheus.NewCounterVec(
			prometheus.CounterOpts{Name: "quorate_events_total", Help: "Rare protocol events."}, []string{"event"}),
	}
	work := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "quorate_work_seconds", Help: "Duration of blocking work. The log queue measures appends with their sync.",
		Buckets: prometheus.ExponentialBuckets(125e-6, 2, 16),
	}, []string{"queue"})
	for queue, name := range [host.QueueCount]string{"control", "log", "apply", "read", "bulk", "frame"} {
		m.workSeconds[queue] = work.WithLabelValues(name)
	}
	m.registry.MustRegister(m.events, work, stateCollector{n}, collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.registry.MustRegister(m.stages.ListCollectors()...)
	m.registry.MustRegister(n.options.Audit.ListCollectors()...)
	return m
}

func (m *metrics) countEvent(name string) { m.events.WithLabelValues(name).Inc() }

// sampleWriter emits samples. Labels are alternating names and values.
type sampleWriter chan<- prometheus.Metric

func (w sampleWriter) writeGauge(name, help string, value float64, labels ...string) {
	w.writeSample(prometheus.GaugeValue, name, help, value, labels)
}

func (w sampleWriter) writeCounter(name, help string, value float64, labels ...string) {
	w.writeSample(prometheus.CounterValue, name, help, value, labels)
}

func (w sampleWriter) writeFlag(name, help string, isSet bool, labels ...string) {
	value := 0.0
	if isSet {
		value = 1
	}
	w.writeGauge(name, help, value, labels...)
}

func (w sampleWriter) writeSample(kind prometheus.ValueType, name, help string, value float64, labels []string) {
	var labelNames, labelValues []string
	for i := 0; i < len(labels); i += 2 {
		labelNames = append(labelNames, labels[i])
		labelValues = append(labelValues, labels[i+1])
	}
	description := prometheus.NewDesc(name, help, labelNames, nil)
	sample, err := prometheus.NewConstMetric(description, kind, value, labelValues...)
	if err != nil {
		sample = prometheus.NewInvalidMetric(description, err)
	}
	w <- sample
}

// stateCollector reads the node's state at each scrape, so the commit path updates no metric.
type stateCollector struct{ node *node }

// Describe implements prometheus.Collector. The samples depend on the node's role, so it declares none.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c stateCollector) Collect(samples chan<- prometheus.Metric) {
	n, w := c.node, sampleWriter(samples)
	w.writeGauge("quorate_node_info", "The node's identity.", 1, "node", n.self.Name, "group", n.self.Group, "version",
		n.options.Version)
	w.writeFlag("quorate_ready", "1 if /readyz succeeds.", n.checkReadiness() == nil)
	w.writeFreeSpace(n)
	w.writeFileHealth(n)
	busyTime, pausedTime := n.ioBudget.GetTotals()
	const backgroundHelp = "Time that background tasks have spent in disk I/O, or paused so that the log can sync."
	w.writeCounter("quorate_background_io_seconds_total", backgroundHelp, busyTime.Seconds(), "state", "busy")
	w.writeCounter("quorate_background_io_seconds_total", backgroundHelp, pausedTime.Seconds(), "state", "paused")
	certificateExpiry := math.Inf(1)
	if n.options.TLS != nil {
		certificateExpiry = float64(n.options.TLS.GetCredentials().ExpiresAt.Unix())
	}
	w.writeGauge("quorate_certificate_expiry_timestamp_seconds",
		"When the node's certificate or its authority expires; infinite without TLS.", certificateExpiry)
	w.writeFlag("quorate_tls_reload_failed", "1 if the last SIGHUP found invalid TLS files.", n.options.TLS.HasFailed())
	for channel := range host.ChannelCount {
		counters, name := n.transport.GetCounters(channel), transport.GetChannelName(channel)
		w.writeCounter("quorate_peer_sent_bytes_total", "Bytes sent to other nodes.", float64(counters.SentBytes.Load()),
			"channel", name)
		w.writeCounter("quorate_peer_received_bytes_total", "Bytes received from other nodes.",
			float64(counters.ReceivedBytes.Load()), "channel", name)
		w.writeCounter("quorate_peer_dropped_messages_total", "Messages dropped for an unreachable peer or a full queue.",
			float64(counters.DroppedMessages.Load()), "channel", name)
		w.writeCounter("quorate_peer_connections_total", "Connections established to other nodes.",
			float64(counters.Connections.Load()), "channel", name)
	}
	current := n.instance.Load()
	if current == nil {
		return
	}
	for name, loop := range current.loops {
		w.writeCounter("quorate_loop_busy_seconds_total", "Time inside a state machine. A rate near 1 means saturation.",
			loop.GetBusyTime().Seconds(), "loop", name)
	}
	if view := current.view.Load(); view != nil {
		w.writeView(view, current.machines.Control.HasController())
		w.writeCommits(&n.metrics.commits, view.LatestState)
		w.writeClusterTime(&n.clock, &view.Time)
	}
	if current.data != nil {
		w.writeDataPlane(current.data)
	}
}

// writeView omits what may have ended since, unless the node reaches a majority.
func (w sampleWriter) writeView(view *metadata.View, isCurrent bool) {
	state := view.LatestState
	w.writeFlag("quorate_state_known", "0 while the node reaches no majority, and so may have an outdated control state.",
		isCurrent)
	w.writeGauge("quorate_epoch", "The latest epoch that has begun.", float64(state.Epoch))
	w.writeGauge("quorate_incarnation", "Grows each time the node returns with an empty, older or damaged disk.",
		float64(view.Incarnation))
	w.writeFlag("quorate_has_leader", "1 if the node knows that the epoch has a write leader.",
		isCurrent && state.Leader != api.NoNode)
	if isCurrent {
		w.writeGauge("quorate_grants", "Open grants.", float64(len(state.Grants)))
		w.writeGauge("quorate_fences", "Standing fences.", float64(len(state.Fences)))
	}
	w.writeGauge("quorate_losses", "Loss records.", float64(len(state.Losses)))
}

func (w sampleWriter) writeClusterTime(clock *eventloop.Clock, clusterTime *metadata.ClusterTime) {
	if clusterTime.MeasuredAt == 0 {
		return
	}
	offset := clock.WallTime().Sub(clusterTime.GetUpperBound(clock.Now()))
	w.writeGauge("quorate_clock_offset_seconds", "This node's wall clock minus the cluster's time.", offset.Seconds())
	w.writeGauge("quorate_clock_uncertainty_seconds", "On the leader, how long disagreeing clocks delay an expiry.",
		float64(clusterTime.UpperMicros-clusterTime.LowerMicros)/1e6)
}

func (w sampleWriter) writeDataPlane(d *dataPlane) {
	w.writeFlag("quorate_disk_full", "1 if free space is below the reserve.", d.isDiskFull.Load())
	w.writeMemory(d)
	w.writeArchive(d.archive)
	w.writeFeed(d.feed.GetStats())
	w.writeGauge("quorate_log_bytes", "Size of the log and the orphan logs.", float64(d.log.GetSize()))
	w.writeGauge("quorate_applied_index", "The last index applied to the store.", float64(d.store.GetApplied().Index))
	w.writeGauge("quorate_oldest_request_id_age_seconds", "Age of the oldest request ID that the store remembers.",
		d.store.GetRequestHorizon().OldestAge.Seconds())
	w.writeGauge("quorate_snapshots", "Snapshots that the store keeps for clients.", float64(d.store.CountSnapshots()))
	w.writeGauge("quorate_store_pressure",
		"The store's backlog from 0 to 1. Above 0.5 on the leader or a majority, admission slows.",
		d.store.GetPressure())
	if store, err := d.store.GetMetrics(); err == nil {
		w.writeGauge("quorate_store_bytes", "Size of the store.", float64(store.DiskBytes))
		w.writeGauge("quorate_store_compaction_debt_bytes", "Estimated outstanding compaction work.",
			float64(store.CompactionDebtBytes))
		w.writeGauge("quorate_store_read_amplification", "Sorted runs that a read may consult.",
			float64(store.ReadAmplification))
		w.writeGauge("quorate_store_request_index_bytes", "Memory of the request ID index.", float64(store.RequestIndexBytes))
		w.writeGauge("quorate_store_row_filter_bytes", "Memory of the filter of row keys; 0 until it is built.",
			float64(store.RowFilterBytes))
		w.writeGauge("quorate_store_row_filter_keys", "Keys in the filter of row keys.", float64(store.RowFilterKeyCount))
		w.writeGauge("quorate_store_record_index_bytes", "Memory of the value log's index.", float64(store.RecordIndexBytes))
		w.writeGauge("quorate_store_indexed_rows", "Rows in the value log's index.", float64(store.IndexedRowCount))
		w.writeGauge("quorate_store_value_log_bytes", "Size of the value log, with its garbage.", float64(store.ValueLogBytes))
		w.writeGauge("quorate_store_live_value_bytes", "The value log without garbage, at the last census.",
			float64(store.LiveValueBytes))
		w.writeCounter("quorate_store_censuses_total", "Searches for the value log's garbage.", float64(store.CensusCount))
		w.writeGauge("quorate_store_unconverted_bytes", "Rows of an earlier release that have yet to move to the value log.",
			float64(store.UnconvertedBytes))
		w.writeGauge("quorate_store_max_indexed_rows", "Rows for which the memory budget has room in that index.",
			float64(store.MaxIndexedRowCount))
		w.writeCounter("quorate_store_unindexed_reads_total", "Reads of a row that is small, absent or beyond that index.",
			float64(store.UnindexedReadCount))
		w.writeGauge("quorate_store_block_index_bytes", "Memory of the indexes of the value log's files.", float64(store.BlockIndexBytes))
		w.writeCounter("quorate_store_written_bytes_total", "Bytes written by flushes and compactions.",
			float64(store.WrittenBytes))
		w.writeCounter("quorate_store_write_stalls_total", "Write stalls of the store.", float64(store.WriteStallCount))
	}

	clients, sockets := d.frontend.Service.GetStats(), d.frontend.RESP
	w.writeGauge("quorate_client_connections", "Open RESP connections.", float64(sockets.CountConnections()))
	w.writeCounter("quorate_failed_logins_total", "Logins with invalid credentials.", float64(clients.FailedLoginCount))
	w.writeCounter("quorate_client_connections_rejected_total", "RESP connections refused at the limit.",
		float64(clients.RejectedConnectionCount))
	w.writeGauge("quorate_client_output_bytes", "Replies that wait for slow readers.", float64(clients.OutputBytes))
	w.writeGauge("quorate_gateway_pending_requests", "Requests that the gateway has not answered.",
		float64(clients.QueuedCount+clients.InFlightCount))
	w.writeGauge("quorate_gateway_pending_bytes", "Size of the requests that the gateway has not answered.",
		float64(clients.UsedBytes))
	w.writeGauge("quorate_gateway_retained_bytes", "Memory of the acknowledged writes that no majority holds yet.",
		float64(clients.RetainedBytes))
	w.writeGauge("quorate_backlog", "Requests that wait for their turn, weighted by size.", float64(clients.Backlog))
	w.writeGauge("quorate_paused_connections", "Connections that wait for the backlog.",
		float64(sockets.CountPausedConnections()))
	w.writeFlag("quorate_shedding", "1 while requests are refused for overload.", clients.IsShedding)
	const requestsHelp = "Requests that this gateway has answered."
	w.writeCounter("quorate_requests_total", requestsHelp, float64(clients.SuccessCount), "result", "OK")
	for code, count := range clients.ErrorCounts {
		w.writeCounter("quorate_requests_total", requestsHelp, float64(count), "result", api.Code(code).String())
	}

	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	if status, err := d.getLeaderStatus(ctx); err == nil {
		w.writeFlag("quorate_is_leader", "1 on the write leader.", status != nil)
		if status != nil {
			w.writeLeaderStatus(status)
			w.writeConsumers(ctx, d.feed)
		}
	}
}

func (w sampleWriter) writeLeaderStatus(status *api.LeaderStatus) {
	w.writeGauge("quorate_last_index", "The last index that the leader has assigned.", float64(status.LastIndex))
	w.writeGauge("quorate_safe_index", "The highest index that meets a log grant.", float64(status.SafeIndex))
	w.writeGauge("quorate_commit_index", "The index up to which replicas may apply.", float64(status.CommitIndex))
	w.writeGauge("quorate_waiting_commits", "Transactions that wait for confirmations.", float64(status.WaitingCount))
	w.writeGauge("quorate_at_risk_writes", "Acknowledged ASYNC writes above the safe index.", float64(status.AtRiskCount))
	w.writeGauge("quorate_overlay_bytes", "The leader's memory for unapplied writes.", float64(status.OverlayBytes))
	w.writeFlag("quorate_write_outage", "1 while the leader cannot commit writes.", status.WriteOutage != "")
	for _, replica := range status.Replicas {
		if !replica.LagUnknown || replica.LagMillis > 0 {
			w.writeGauge("quorate_replica_lag_seconds", "Age of a replica's oldest unconfirmed entry, or a lower bound.",
				replica.LagMillis/1000, "replica", replica.Name)
		}
		w.writeGauge("quorate_replica_durable_index", "The last index that a replica has confirmed.",
			float64(replica.DurableIndex), "replica", replica.Name)
		w.writeGauge("quorate_replica_state", "1 for a replica's current state.", 1, "replica", replica.Name, "state",
			replica.State)
		if replica.ReadReplica {
			w.writeGauge("quorate_read_replica", "1 for each read replica, with the node that feeds it.", 1,
				"replica", replica.Name, "source", replica.Source)
		}
	}
	for _, scope := range status.Scopes {
		w.writeFlag("quorate_scope_degraded", "1 if a later step than the first is in force, or most receipts name one.", scope.Degraded, "scope",
			scope.Name)
		w.writeFlag("quorate_scope_unreachable", "1 while the scope's writes are refused.", scope.Unreachable, "scope",
			scope.Name)
		w.writeFlag("quorate_scope_timeout_below_round_trip", "1 if a step expires before the network can meet its rule.",
			len(scope.ShortTimeouts) > 0, "scope", scope.Name)
		w.writeCounter("quorate_scope_transitions_total", "Degrades and restores in this epoch, without skips of short stalls.",
			float64(scope.TransitionCount), "scope", scope.Name)
		for _, commits := range scope.Commits {
			w.writeCounter("quorate_commits_total", "Receipts in this epoch.", float64(commits.Count), "scope", scope.Name,
				"rule", commits.Rule, "reason", commits.Reason)
		}
	}
}
