package faultsuite

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/tervola/quorate/internal/verify/historycheck"
)

// One in routedInterval connections goes to a router, if the cluster has any.
const routedInterval = 3

// listGateways returns the data nodes, followed by the routers. history.Record.Gateway indexes it.
func (r *Run) listGateways() []historycheck.Node {
	gateways := slices.Clone(r.environment.Nodes)
	if r.options.Cluster == nil {
		return gateways
	}
	// Like a router, a read replica serves clients and counts in nothing. So it takes a router's faults too.
	for _, node := range r.options.Cluster.GetManifest().Nodes {
		if node.Role == "read_replica" {
			gateways = append(gateways, historycheck.Node{Name: node.Name, Address: node.ClientAddress})
		}
	}
	for _, router := range r.options.Cluster.GetManifest().Routers {
		gateways = append(gateways, historycheck.Node{Name: router.Name, Address: router.ClientAddress})
	}
	return gateways
}

func (r *Run) drawGateway(random *rand.Rand) int {
	nodeCount := len(r.environment.Nodes)
	if len(r.gateways) > nodeCount && (r.options.UsesOnlyRouters || random.IntN(routedInterval) == 0) {
		return nodeCount + random.IntN(len(r.gateways)-nodeCount)
	}
	return random.IntN(nodeCount)
}

func requireRouters(r *Run) error {
	if len(r.gateways) == len(r.environment.Nodes) {
		return errors.New("the cluster has no router; expected at least --routers 1")
	}
	return nil
}

func requireRoutersAndShortRetention(r *Run) error {
	return errors.Join(requireRouters(r), requireShortRetention(r))
}

func (s *script) drawRouter() string {
	return drawElement(s.random, s.run.gateways[len(s.run.environment.Nodes):]...).Name
}

// injectRouterFault affects no member, so it excuses no write gap and no election.
func (s *script) injectRouterFault(action, name string) {
	s.runStep(func() error { return s.run.options.Cluster.InjectFault(action, name) })
}

// failRouter ends or pauses a router.
func failRouter(s *script) {
	router, action := s.drawRouter(), drawElement(s.random, "kill", "stop", "pause")
	s.injectRouterFault(action, router)
	s.holdFault()
	s.injectRouterFault("resume", router)
	s.injectRouterFault("start", router)
}

// pauseRouterPastRetention is pausePastRetention for a router.
func pauseRouterPastRetention(s *script) {
	router := s.drawRouter()
	s.injectRouterFault("pause", router)
	s.sleepPastRetention()
	s.injectRouterFault("resume", router)
	s.holdFault()
}

// pauseReplicasInTurn makes the routers leave their nodes, which then forward attempts that have been resent.
func pauseReplicasInTurn(s *script) {
	for _, name := range s.drawReplicas() {
		s.injectFault("pause", []string{name})
		s.sleepBetween(20, 200)
		s.injectFault("resume", []string{name})
		s.sleepBetween(20, 200)
	}
}
