package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log"
	mathrand "math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	keyCount              = 100_000
	closedLoopWorkerCount = 1000
	connectorCount        = 32
	// Goodput has recovered once every later interval has recoveredFraction of the load.
	interval, recoveredFraction = time.Second, 0.95
)

// load sends transactions through pools with go-redis's default retries.
type load struct {
	ctx     context.Context
	cancel  func()
	pools   []*redis.Client
	timeout time.Duration
	record  atomic.Pointer[record]
}

// record counts the results of observationTime, by the interval in which they arrived.
type record struct {
	startTime time.Time
	// timelyCounts are the successes within one timeout of their request, including the wait for the pool.
	successCounts, timelyCounts [observationTime / interval]atomic.Int64
	errorCount                  atomic.Int64
}

func newLoad(ctx context.Context, c *cluster, timeout time.Duration) *load {
	l := &load{timeout: timeout}
	l.ctx, l.cancel = context.WithCancel(ctx)
	for index := range *poolCount {
		options := c.getOptions(writerName)
		options.PoolSize, options.ReadTimeout, options.DialTimeout = *poolSize, timeout, cmp.Or(*dialTimeout, timeout)
		if *addressCount > 1 {
			options.Dialer = newDialer(net.IPv4(127, 0, 0, byte(1+index%*addressCount)), c.tlsConfig)
		}
		l.pools = append(l.pools, redis.NewClient(&options))
	}
	l.startRecord()
	return l
}

// newDialer needs no timeout, because go-redis puts DialTimeout in the context.
func newDialer(source net.IP, tlsConfig *tls.Config) func(context.Context, string, string) (net.Conn, error) {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: source}}
	if tlsConfig == nil {
		return dialer.DialContext
	}
	return (&tls.Dialer{NetDialer: dialer, Config: tlsConfig}).DialContext
}

func (l *load) stop() {
	l.cancel()
	for _, pool := range l.pools {
		_ = pool.Close() // The measurement has ended.
	}
}

// openConnections fills every pool, connectorCount of them at a time.
func (l *load) openConnections() error {
	var connectors sync.WaitGroup
	results, startTime := make([]error, connectorCount), time.Now()
	for first := range connectorCount {
		connectors.Go(func() {
			for index := first; index < len(l.pools) && results[first] == nil; index += connectorCount {
				results[first] = fillPool(l.ctx, l.pools[index])
			}
		})
	}
	connectors.Wait()
	connectionCount := len(l.pools) * *poolSize
	log.Printf("opened %.0f connections per second", float64(connectionCount)/time.Since(startTime).Seconds())
	return errors.Join(results...)
}

func fillPool(ctx context.Context, pool *redis.Client) error {
	for range *poolSize {
		connection := pool.Conn()
		defer connection.Close() // It returns to the pool once all are open.
		if err := connection.Ping(ctx).Err(); err != nil {
			return err
		}
	}
	return nil
}

func (l *load) startRecord() *record {
	r := &record{startTime: time.Now()}
	l.record.Store(r)
	return r
}

func (l *load) sendTransaction(poolIndex int) error {
	command := []any{"TXN", "SCOPE", "majority", "ID", rand.Text()}
	firstKey := mathrand.N(keyCount)
	for offset := range *operationCount {
		command = append(command, "PUT", "bookings", strconv.Itoa(firstKey+offset), "confirmed")
	}
	return l.pools[poolIndex%len(l.pools)].Do(l.ctx, command...).Err()
}

// runClosedLoop returns the successes per second.
func (l *load) runClosedLoop(duration time.Duration) float64 {
	var workers sync.WaitGroup
	var successCount atomic.Int64
	startTime := time.Now()
	for index := range closedLoopWorkerCount {
		workers.Go(func() {
			for time.Since(startTime) < duration {
				if l.sendTransaction(index) == nil {
					successCount.Add(1)
				}
			}
		})
	}
	workers.Wait()
	return float64(successCount.Load()) / time.Since(startTime).Seconds()
}

// runOpenLoop starts rate transactions per second, whatever their results.
func (l *load) runOpenLoop(rate float64, duration time.Duration) {
	startTime := time.Now()
	for index := range int(rate * duration.Seconds()) {
		dueTime := startTime.Add(time.Duration(float64(index) / rate * float64(time.Second)))
		time.Sleep(time.Until(dueTime))
		go func() {
			err := l.sendTransaction(mathrand.Int())
			l.record.Load().addResult(err, time.Since(dueTime) <= l.timeout)
		}()
	}
}

func (r *record) addResult(err error, isTimely bool) {
	index := int(time.Since(r.startTime) / interval)
	switch {
	case index >= len(r.successCounts):
	case err != nil:
		r.errorCount.Add(1)
	case isTimely:
		r.timelyCounts[index].Add(1)
		fallthrough
	default:
		r.successCounts[index].Add(1)
	}
}

func (r *record) summarize(rate float64) string {
	return fmt.Sprintf("%s | %s | %d",
		formatRecovery(r.successCounts[:], rate), formatRecovery(r.timelyCounts[:], rate), r.errorCount.Load())
}

// formatRecovery returns the start of the first interval from which none falls short.
func formatRecovery(counts []atomic.Int64, rate float64) string {
	var recoveryIndex int
	var percentages []int
	for index := range counts {
		fraction := float64(counts[index].Load()) / (rate * interval.Seconds())
		if fraction < recoveredFraction {
			recoveryIndex = index + 1
		}
		percentages = append(percentages, int(100*fraction))
	}
	text := (time.Duration(recoveryIndex) * interval).String()
	if recoveryIndex == len(counts) {
		text = "none"
	}
	if *isVerbose {
		text += fmt.Sprint(" ", percentages)
	}
	return text
}
