// Command overload measures how a cluster recovers from overload with go-redis pools, and how slow readers affect
// another user. It starts a new cluster for each row of its output, and needs Linux with taskset. See docs/results.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"runtime/debug"
	"strings"
	"time"

	"github.com/redis/go-redis/v9/logging"
)

var (
	binary         = flag.String("quorate", "quorate", "the program under test")
	nodeCores      = flag.String("node-cores", "0-1", "cores of all nodes, as for taskset")
	routerCores    = flag.String("router-cores", "2", "cores of the router")
	isDirect       = flag.Bool("direct", false, "connect to a replica instead of the router; needs -tls=off")
	poolCount      = flag.Int("pools", 200, "number of go-redis clients")
	poolSize       = flag.Int("pool-size", 10, "connections of each client")
	operationCount = flag.Int("operations", 128, "PUTs in each transaction; more lower the capacity")
	fixedCapacity  = flag.Float64("capacity", 0, "transactions per second; 0 measures it with a closed loop")
	timeoutList    = flag.String("timeouts", "250ms,1s,3s", "read and write timeouts")
	dialTimeout    = flag.Duration("dial-timeout", 0, "0 uses the read timeout; go-redis's default is 5s")
	tlsList        = flag.String("tls", "off,on", "TLS between the clients and the router")
	faultList      = flag.String("faults", "stall,failover,burst", "faults to inject; none is a control")
	faultTime      = flag.Duration("fault-time", 2*time.Second, "length of a stall or a burst")
	opensAll       = flag.Bool("preconnect", false, "open every connection before the load starts, and report the rate")
	addressCount   = flag.Int("addresses", 1, "loopback source addresses, up to 254; one lacks ports for many dials")
	slowRowBytes   = flag.Int("slow-readers", 0, "instead of faults, add slow readers of a row with this many bytes")
	isAnonymous    = flag.Bool("anonymous", false, "create no users, so that a new connection needs no leader")
	isVerbose      = flag.Bool("verbose", false, "print the goodput of each interval")
)

const (
	loadFraction, burstFactor = 0.7, 2
	warmupTime                = 3 * time.Second
	observationTime           = 10 * time.Second
	// gcPercent keeps the stacks of the waiting requests from saturating this process, which stands for many.
	gcPercent = 800
)

func main() {
	flag.Parse()
	logging.Disable()
	debug.SetGCPercent(gcPercent)
	run := runRecoveryMatrix
	if *slowRowBytes > 0 {
		run = runSlowReaders
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runRecoveryMatrix(ctx context.Context) error {
	fmt.Println("| TLS | Timeout | Fault | Capacity | Recovery | Counting only timely replies | Errors | Router, MiB |")
	for tlsMode := range strings.SplitSeq(*tlsList, ",") {
		for timeoutText := range strings.SplitSeq(*timeoutList, ",") {
			timeout, err := time.ParseDuration(timeoutText)
			if err != nil {
				return err
			}
			for fault := range strings.SplitSeq(*faultList, ",") {
				result, err := measureRecovery(ctx, tlsMode == "on", timeout, fault)
				if err != nil {
					return err
				}
				fmt.Printf("| %s | %v | %s | %s |\n", tlsMode, timeout, fault, result)
			}
		}
	}
	return nil
}

func findCapacity(ctx context.Context, c *cluster) float64 {
	if *fixedCapacity > 0 {
		return *fixedCapacity
	}
	l := newLoad(ctx, c, time.Minute)
	defer l.stop()
	l.runClosedLoop(time.Second)
	return l.runClosedLoop(warmupTime)
}

// measureRecovery counts from the end of a stall or a burst, and from the kill of the leader.
func measureRecovery(ctx context.Context, usesTLS bool, timeout time.Duration, fault string) (string, error) {
	c, err := startCluster(ctx, usesTLS)
	if err != nil {
		return "", err
	}
	defer c.stop()
	capacity := findCapacity(ctx, c)
	l, rate := newLoad(ctx, c, timeout), loadFraction*capacity
	defer l.stop()
	if *opensAll {
		if err = l.openConnections(); err != nil {
			return "", err
		}
	}
	l.runOpenLoop(rate/4, time.Second)
	l.runOpenLoop(rate, warmupTime)
	switch fault {
	case "none":
	case "stall":
		err = c.stallNodes(func() { l.runOpenLoop(rate, *faultTime) })
	case "failover":
		err = c.killLeader()
	case "burst":
		l.runOpenLoop(burstFactor*capacity, *faultTime)
	default:
		err = fmt.Errorf("unknown fault %q, expected none, stall, failover or burst", fault)
	}
	if err != nil {
		return "", err
	}
	record := l.startRecord()
	l.runOpenLoop(rate, observationTime)
	peakBytes, err := c.readRouterPeakBytes()
	return fmt.Sprintf("%.0f | %s | %d", capacity, record.summarize(rate), peakBytes>>20), err
}
