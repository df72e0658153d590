package sim

import (
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestMovesBetweenWorkingNodesCauseNoError(t *testing.T) { forEachSeed(t, moveBetweenWorkingNodes) }

func moveBetweenWorkingNodes(t *testing.T) {
	const sessionCount, stepCount = 4, 2000
	config := newScenarioConfig(threeNodes)
	config.hasRouters = true
	s := startScenario(t, config)
	router := s.findNode("a2")
	var sessions [sessionCount]gateway.Session
	var writes, reads [sessionCount][]*call
	var isMoving bool
	for step := 0; step < stepCount || isMoving; step++ {
		index := drawElement(s.random, 0, 1, 2, 3)
		key := strconv.Itoa(index)
		isMoving = isMoving || drawElement(s.random, false, false, true)
		if isMoving && router.process.gateway.DrainStream() {
			isMoving = false
			relay := drawElement(s.random, nil, s.findNode("a3"))
			router.process.setRouterPath(routerPath{relay, math.MaxInt64})
		} else if step < stepCount {
			write := s.submit(router, &sessions[index], newWrite("majority", newIncrement("sailings", key)), nil)
			read := s.submit(router, &sessions[index], newGet("sailings", key), nil)
			writes[index], reads[index] = append(writes[index], write), append(reads[index], read)
		}
		s.runFor(s.random.drawDuration(1, time.Millisecond))
	}
	for index := range sessions {
		for number, write := range writes[index] {
			require.Equal(t, []int64{int64(number + 1)}, s.requireSuccess(write).Receipt.Results)
			require.Equal(t, strconv.Itoa(number+1), string(s.requireSuccess(reads[index][number]).Value))
		}
	}
	require.Greater(t, router.process.gateway.GetResendCount(), uint64(stepCount/10))
}
