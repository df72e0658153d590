package gateway

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/flow/overload"
)

// ReportWrites makes the batches carry the reports of meter, which belongs to the admission control before the gateway.
// A gateway that may send no request still probes the leader, so the reports do not wait for a window.
func (g *Gateway) ReportWrites(meter *overload.WriteMeter) {
	transmitBatch := g.transmitBatch
	g.transmitBatch = func(batch *forward.RequestBatch) {
		if report := meter.TakeReport(g.host.Now()); batch.ClusterVersion >= api.ClusterVersion6 {
			batch.WriteReport = report
		}
		transmitBatch(batch)
	}
}
