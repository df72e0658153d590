package bench

import (
	"context"
	"sync/atomic"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/flow/probe"
)

const returnScanCount = 101

// gatewayHealth is what the connections of one process know about a gateway.
type gatewayHealth struct {
	// isUsed is set by each request and cleared by each probe, so an unused gateway is not probed.
	isUsed atomic.Bool
	// isLagging makes a connection move as soon as it has a request.
	isLagging atomic.Bool
	// isAnswering says that the last probe succeeded, and lets connections return.
	isAnswering atomic.Bool
}

// watchGateways probes each gateway as the Go client does, until ctx ends.
func (g *generator) watchGateways(ctx context.Context) {
	probers := make([]*client.Client, len(g.dialer.gateways))
	for i, gateway := range g.dialer.gateways {
		options := g.dialer.clientOptions
		options.Addresses = []string{gateway.Address}
		prober, err := client.New(options)
		if err != nil {
			return // The address has no port, so no connection to it is open.
		}
		defer prober.Close()
		probers[i] = prober
	}
	send := func(ctx context.Context, gatewayIndex int) error {
		_, err := probers[gatewayIndex].GetPosition(ctx)
		g.health[gatewayIndex].isAnswering.Store(err == nil)
		return err
	}
	for i := range probers {
		go g.watchGateway(ctx, i, send)
	}
	// Each scan gives one share of the connections its turn, which spreads the dials.
	for scan := 0; sleep.For(ctx, probe.ReturnInterval/returnScanCount); scan++ {
		for i := scan % returnScanCount; i < len(g.connections); i += returnScanCount {
			if health := &g.health[g.connections[i].firstGatewayIndex]; health.isAnswering.Load() && !health.isLagging.Load() {
				g.connections[i].returnToFirstGateway()
			}
		}
	}
}

func (g *generator) watchGateway(ctx context.Context, gatewayIndex int, send probe.Func) {
	health := &g.health[gatewayIndex]
	detector := probe.Detector{Timing: probe.ClientTiming}
	for sleep.For(ctx, detector.Timing.Interval) {
		if !health.isUsed.Swap(false) && health.isAnswering.Load() && !health.isLagging.Load() {
			continue
		}
		_, isLagging := detector.FindFasterGateway(ctx, gatewayIndex, len(g.health), send)
		if wasLagging := health.isLagging.Swap(isLagging); isLagging && !wasLagging {
			for i := range g.connections {
				g.connections[i].closeIfWaiting(gatewayIndex)
			}
		}
	}
}
