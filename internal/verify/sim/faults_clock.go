package sim

import (
	"cmp"
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// From firstTrustedClockSeed on, trustedClockSeedCount seeds in trustedClockSeedInterval have trust_clocks.
const firstTrustedClockSeed, trustedClockSeedCount, trustedClockSeedInterval = 700_000_000, 4, 11

// leaseFaultKinds are added to the faults of a run with trust_clocks.
var leaseFaultKinds = []faultKind{
	{"hidden_pause", (*faultInjector).hidePause},
	{"slow_clock", (*faultInjector).slowClock},
	{"fast_clock", (*faultInjector).speedUpClock},
}

// chooseClockTarget keeps all clock faults of a run on one node.
func (f *faultInjector) chooseClockTarget(target *node) *node {
	target = cmp.Or(f.oracle.clockFaults.node, target)
	f.tracef("fault: the clocks of %s", target)
	return target
}

// hidePause stops a process and its clocks, as a hypervisor can. The node may wake up cut off from the others.
func (f *faultInjector) hidePause(target *node) {
	target = f.chooseClockTarget(target)
	p := target.process
	if p == nil {
		return
	}
	target.stopClocks()
	p.setAllPaused(true)
	heal := func() {}
	if f.random.drawBool(0.6) {
		side := f.drawSide(target)
		heal = f.network.addFault(&linkFault{matches: matchBothWays(side, ^side), lossProbability: 1})
	}
	f.scheduleRepair(func() {
		target.clock.resume(f.now)
		p.setAllPaused(false)
		f.sendRequestsTo(target)
		f.scheduleRepair(heal)
	})
}

// stopClocks stops the clocks of a node that keeps running.
func (f *faultInjector) stopClocks(target *node) {
	target = f.chooseClockTarget(target)
	target.stopClocks()
	f.scheduleRepair(func() {
		f.sendRequestsTo(target)
		f.schedule(f.random.drawDuration(0, 50*time.Millisecond), func() { target.clock.resume(f.now) })
	})
}

// stepWallClock moves a wall clock by up to a year, and often makes its node the leader.
func (f *faultInjector) stepWallClock(target *node) {
	target = f.chooseClockTarget(target)
	sign := drawElement[time.Duration](f.random, -1, 1)
	wallError := sign * f.random.drawLogDuration(100*time.Millisecond, 365*24*time.Hour)
	f.tracef("fault: wall clock error %v", wallError)
	target.setWallError(wallError)
	if f.random.drawBool(0.5) {
		f.sendRequest(f.drawGateway(), nil, api.Request{Kind: api.KindSwitchover, Key: []byte(target.name)})
	}
	if f.random.drawBool(0.5) {
		f.scheduleRepair(func() { target.setWallError(0) })
	}
}

// jumpClocks moves both clocks forward, as if the node had been suspended although it was not.
func (f *faultInjector) jumpClocks(target *node) {
	target = f.chooseClockTarget(target)
	jump := f.random.drawLogDuration(50*time.Millisecond, time.Hour)
	f.tracef("fault: jump %v", jump)
	f.oracle.clockFaults.jumpEpoch = max(f.oracle.clockFaults.jumpEpoch, f.state.Epoch)
	target.clock.offset += jump
	target.setWallError(target.clock.wallError + jump)
}

// slowClock lets a monotonic clock run at a fraction of its rate, and cuts its node off together with some others.
func (f *faultInjector) slowClock(target *node) {
	target = f.chooseClockTarget(target)
	f.oracle.clockFaults.hasLagged = true
	f.changeClockRate(target, drawElement(f.random, 0.02, 0.2, 0.6))
	side := f.drawSide(target)
	f.scheduleRepair(f.network.addFault(&linkFault{matches: matchBothWays(side, ^side), lossProbability: 1}))
	for range 4 {
		f.schedule(f.random.drawDuration(200*time.Millisecond, time.Second), func() { f.sendRequestsTo(target) })
	}
}

// speedUpClock lets a monotonic clock run at a multiple of its rate, so that its node's promises end early. The leader
// loses some members, and then that node, which can complete their majority.
func (f *faultInjector) speedUpClock(target *node) {
	target = f.chooseClockTarget(target)
	f.oracle.clockFaults.jumpEpoch = math.MaxUint64
	f.changeClockRate(target, drawElement(f.random, 1.5, 4, 20))
	leader := f.findLeader()
	if leader == nil || leader == target {
		return
	}
	side := f.drawSide(leader).Without(target.index)
	f.scheduleRepair(f.network.addFault(&linkFault{matches: matchBothWays(side, ^side.With(target.index)), lossProbability: 1}))
	f.schedule(f.random.drawDuration(0, 600*time.Millisecond), func() {
		if !f.isStopped {
			f.scheduleRepair(f.network.addFault(&linkFault{matches: matchBothWays(side, ^side), lossProbability: 1}))
			f.sendRequestsTo(leader)
		}
	})
}

// changeClockRate lasts until its repair or a reboot.
func (f *faultInjector) changeClockRate(target *node, rate float64) {
	f.tracef("fault: clock rate %v", rate)
	f.oracle.clockFaults.node = target
	target.clock.setRate(f.now, rate)
	f.scheduleRepair(func() { target.clock.setRate(f.now, 1) })
}

func (f *faultInjector) sendRequestsTo(target *node) {
	for range 8 {
		f.schedule(f.random.drawLogDuration(time.Microsecond, 200*time.Millisecond), func() {
			if target.hasGateway() {
				f.sendRequest(target, nil, f.drawRequest())
			}
		})
	}
}
