package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"time"
)

const (
	probeInterval  = 2 * time.Millisecond
	memoryInterval = 20 * time.Millisecond
	// recoveryTime separates two floods.
	recoveryTime = 2 * time.Second
	// unreadCount is the number of requests that a client sends if it never reads.
	unreadCount = 256
)

// floodRun is one execution of a flood.
type floodRun struct {
	flood
	target                           *target
	serial, successCount, errorCount atomic.Int64
}

func (t *target) runFloods(ctx context.Context, selector *regexp.Regexp, duration time.Duration) error {
	fmt.Println("| Flood | Served/s | Errors/s | PUT | GET | RANGE | PUT, other node | Leader MiB | Gateway MiB | Elections |")
	fmt.Println("|---|---|---|---|---|---|---|---|---|---|")
	for _, selected := range floods {
		if !selector.MatchString(selected.name) {
			continue
		}
		before, err := t.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		row := (&floodRun{flood: selected, target: t}).measureRow(ctx, duration)
		time.Sleep(recoveryTime)
		after, err := t.client.GetStatus(ctx)
		if err != nil {
			return fmt.Errorf("status after %s: %w", row, err)
		}
		fmt.Printf("%s %d |\n", row, after.Epoch-before.Epoch)
	}
	return nil
}

func (r *floodRun) measureRow(ctx context.Context, duration time.Duration) string {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var group sync.WaitGroup
	for range r.connectionCount {
		group.Go(func() {
			if err := r.runConnection(ctx); err != nil && ctx.Err() == nil {
				r.errorCount.Add(1)
			}
		})
	}
	t := r.target
	columns := []func() string{
		func() string { return runProbe(ctx, t.gateway.ClientAddress, "PUT", table, "probe", smallValue) },
		func() string { return runProbe(ctx, t.gateway.ClientAddress, "GET", table, getSmallKey(1)) },
		func() string {
			return runProbe(ctx, t.gateway.ClientAddress, "RANGE", table, getSmallKey(1), "", "LIMIT", "10")
		},
		func() string { return runProbe(ctx, t.otherGateway.ClientAddress, "PUT", table, "probe", smallValue) },
		func() string { return measurePeakMemory(ctx, t.leader.PID) },
		func() string { return measurePeakMemory(ctx, t.gateway.PID) },
	}
	cells := make([]string, len(columns))
	for i, measure := range columns {
		group.Go(func() { cells[i] = measure() })
	}
	group.Wait()
	row := fmt.Sprintf("| %s | %.0f | %.0f |", r.name, float64(r.successCount.Load())/duration.Seconds(),
		float64(r.errorCount.Load())/duration.Seconds())
	for _, cell := range cells {
		row += " " + cell + " |"
	}
	return row
}

func (r *floodRun) countReply(isSuccess bool) {
	if isSuccess {
		r.successCount.Add(1)
	} else {
		r.errorCount.Add(1)
	}
}

func (r *floodRun) runConnection(ctx context.Context) error {
	if r.buildCommand == nil {
		return r.runHTTPConnection(ctx)
	}
	socket, err := dialNode(ctx, r.target.gateway.ClientAddress)
	if err != nil {
		return err
	}
	replies := make(chan struct{}, r.pipelineDepth)
	defer close(replies)
	go func() {
		for sentCount, isOpen := 1, true; isOpen &&
			socket.sendCommand(r.buildCommand(int(r.serial.Add(1)))) == nil; sentCount++ {
			if sentCount >= cmp.Or(r.pipelineDepth, unreadCount) {
				_, isOpen = <-replies
			}
		}
	}()
	for source := bufio.NewReaderSize(socket, 64<<10); r.pipelineDepth > 0; {
		isError, err := discardReply(source)
		if err != nil {
			return err
		}
		r.countReply(!isError)
		replies <- struct{}{}
	}
	<-ctx.Done()
	return nil
}

func (r *floodRun) runHTTPConnection(ctx context.Context) error {
	if r.pipelineDepth > 0 {
		httpClient := &http.Client{Transport: &http.Transport{}}
		defer httpClient.CloseIdleConnections()
		for {
			err := r.target.postRequest(ctx, httpClient, "range", []byte(r.httpRange))
			if ctx.Err() != nil {
				return ctx.Err()
			}
			r.countReply(err == nil)
		}
	}
	socket, err := dialNode(ctx, r.target.gateway.HTTPAddress)
	for sentCount := 0; err == nil && sentCount < unreadCount; sentCount++ {
		_, err = fmt.Fprintf(socket, "POST /v1/range HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s",
			len(r.httpRange), r.httpRange)
	}
	return err
}

// runProbe repeats one command, and returns its median and maximum latency. A command that is still
// unanswered when ctx ends counts with the time that it has waited.
func runProbe(ctx context.Context, address string, command ...string) string {
	socket, err := dialNode(ctx, address)
	if err != nil {
		return err.Error()
	}
	var latencies []time.Duration
	errorCount := 0
	for ; ctx.Err() == nil; time.Sleep(probeInterval) {
		start := time.Now()
		if err := socket.runCommand(command...); err != nil && ctx.Err() == nil {
			errorCount++
		}
		latencies = append(latencies, time.Since(start))
	}
	result := formatQuantile(latencies, 0.5) + " / " + formatQuantile(latencies, 1)
	if errorCount > 0 {
		result += fmt.Sprintf(", %d errors", errorCount)
	}
	return result
}

// measurePeakMemory returns the highest resident set size of a process in MiB, or 0 on a system without /proc.
func measurePeakMemory(ctx context.Context, pid int) string {
	peakPages := 0
	for ; ctx.Err() == nil; time.Sleep(memoryInterval) {
		var virtualPages, residentPages int
		if text, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid)); err == nil {
			_, _ = fmt.Sscan(string(text), &virtualPages, &residentPages)
		}
		peakPages = max(peakPages, residentPages)
	}
	return fmt.Sprint(peakPages * os.Getpagesize() >> 20)
}
