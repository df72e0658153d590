package sim

import (
	"math"
	"testing"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
)

func TestRoutersBatchOnAFrozenRelayDoesNotFollowALaterCommand(t *testing.T) {
	config := newScenarioConfig(threeNodes)
	config.hasRouters = true
	s := startScenario(t, config)
	router, relay, session := s.findNode("a2"), s.findNode("a3"), new(gateway.Session)
	router.process.setRouterPath(routerPath{relay, math.MaxInt64})
	s.requireSuccess(s.submit(router, session, newWrite("majority", newPut("bookings", "k", "initial")), nil))

	// A conflict under a generated ID leaves no record, so only the replaced stream excludes the first attempt.
	relay.process.setAllPaused(true)
	insert := newPut("bookings", "k", "earlier")
	insert.Condition = api.IfAbsent
	delayed := s.submit(router, session, newWrite("majority", insert), nil)
	s.runFor(10 * time.Millisecond)
	router.process.setRouterPath(routerPath{nil, math.MaxInt64})
	s.requireError(api.CodeConflict, delayed)
	deletion := api.Operation{Kind: api.OpDelete, Table: insert.Table, Key: insert.Key}
	s.requireSuccess(s.submit(router, session, newWrite("majority", deletion), nil))
	relay.process.setAllPaused(false)
	s.runFor(time.Second)
	s.requireValue("bookings", "k", "")
}
