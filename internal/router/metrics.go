package router

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tervola/quorate/internal/api"
)

const metricPrefix = "quorate_router_"

type metrics struct {
	registry                        *prometheus.Registry
	moves                           *prometheus.CounterVec
	resends, overtaken, contactGaps prometheus.Counter
}

func newMetrics(r *Router) *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector())
	m.registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.registry.MustRegister(stateCollector{r})
	m.registry.MustRegister(r.options.Audit.ListCollectors()...)
	factory := promauto.With(m.registry)
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: metricPrefix + name, Help: help}
	}
	m.moves = factory.NewCounterVec(describe("moves_total", "Moves to another node."), []string{"reason"})
	for _, reason := range []string{reasonFailed, reasonLagging, reasonReview} {
		m.moves.WithLabelValues(reason)
	}
	m.resends = factory.NewCounter(describe("resends_total", "Commands that were sent again."))
	m.overtaken = factory.NewCounter(describe("overtaken_total", "Commands that could not be resent in order."))
	m.contactGaps = factory.NewCounter(describe("contact_gaps_total", "Closings of all connections after a pause."))
	return m
}

// stateCollector reads the router's state at each scrape.
type stateCollector struct{ router *Router }

// Describe implements prometheus.Collector.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c stateCollector) Collect(output chan<- prometheus.Metric) {
	emit := func(valueType prometheus.ValueType, name, help string, value int, labels prometheus.Labels) {
		description := prometheus.NewDesc(metricPrefix+name, help, nil, labels)
		output <- prometheus.MustNewConstMetric(description, valueType, float64(value))
	}
	r, gauge, counter := c.router, prometheus.GaugeValue, prometheus.CounterValue
	emitFlag := func(name, help string, isSet bool) {
		value := 0
		if isSet {
			value = 1
		}
		emit(gauge, name, help, value, nil)
	}
	stats, source := r.service.GetStats(), r.options.TLSSource
	emitFlag("ready", "1 if /readyz succeeds.", r.checkReadiness() == nil)
	emitFlag("tls_reload_failed", "1 if the last SIGHUP found invalid TLS files.", source.HasFailed())
	expirySeconds := math.MaxInt
	if expiresAt := source.GetCredentials().ExpiresAt; !expiresAt.IsZero() {
		expirySeconds = int(expiresAt.Unix())
	}
	emit(gauge, "certificate_expiry_timestamp_seconds", "When the certificate or its authority expires.", expirySeconds,
		nil)
	emit(counter, "failed_logins_total", "Logins with invalid credentials.", int(stats.FailedLoginCount), nil)
	emit(gauge, "client_connections", "Open connections of clients.", r.server.CountConnections(), nil)
	emit(gauge, "node_connections", "Open connections to nodes.", r.dialer.descriptors.GetTotal(), nil)
	emit(gauge, "unanswered_bytes", "Memory of the unanswered commands.", stats.UsedBytes, nil)
	emit(gauge, "retained_bytes", "Memory of the acknowledged writes that no majority holds yet.", stats.RetainedBytes,
		nil)
	emit(gauge, "unread_reply_bytes", "Replies that wait for slow clients.", int(stats.OutputBytes), nil)
	emit(counter, "rejected_connections_total", "Connections beyond a share.", int(stats.RejectedConnectionCount), nil)
	emitFlag("shedding", "1 while requests are refused for overload.", stats.IsShedding)
	emit(gauge, "backlog", "Requests that wait for their turn, weighted by size.", int(stats.Backlog), nil)
	emit(gauge, "paused_connections", "Connections that wait for the backlog.",
		int(r.server.CountPausedConnections()), nil)
	const requestsHelp = "Forwarded commands, by result."
	emit(counter, "requests_total", requestsHelp, int(stats.SuccessCount), prometheus.Labels{"result": "OK"})
	for code, count := range stats.ErrorCounts {
		emit(counter, "requests_total", requestsHelp, int(count), prometheus.Labels{"result": api.Code(code).String()})
	}
	emit(gauge, "users", "Logins, including the anonymous one, by the node that serves them.",
		len(r.logins.Load().listLogins()), prometheus.Labels{"node": getNodeName(r.pool.getActiveNode())})
}
