package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	slowReaderCount = 100
	// Each slow reader accepts slowReadBytes per slowReadInterval.
	slowReadBytes, slowReadInterval = 4 << 10, 100 * time.Millisecond
	writeInterval                   = 2 * time.Millisecond
)

// runSlowReaders compares one user's PUTs before and while another pipelines GETs and reads the replies slowly.
func runSlowReaders(ctx context.Context) error {
	c, err := startCluster(ctx, false)
	if err != nil {
		return err
	}
	defer c.stop()
	row := make([]byte, *slowRowBytes)
	_, _ = rand.Read(row) // It never fails.
	options := c.getOptions(writerName)
	if _, err = runCommand(ctx, options, "PUT", "bookings", "row", row); err != nil {
		return err
	}
	options.ReadTimeout, options.MaxRetries = time.Minute, -1
	writer := redis.NewClient(&options)
	defer writer.Close()
	fmt.Println("Alone:", measureWrites(ctx, writer))
	for range slowReaderCount {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", c.address)
		if err != nil {
			return err
		}
		defer connection.Close()
		go pipelineReads(connection)
		go readSlowly(connection)
	}
	fmt.Println("As the readers start:", measureWrites(ctx, writer))
	fmt.Println("Afterwards:", measureWrites(ctx, writer))
	peakBytes, err := c.readRouterPeakBytes()
	fmt.Printf("Router: %d MiB\n", peakBytes>>20)
	return err
}

func pipelineReads(connection net.Conn) {
	commands := strings.Repeat("GET bookings row\r\n", 1000)
	_, err := fmt.Fprintf(connection, "AUTH %s %s\r\n", readerName, password)
	for err == nil {
		_, err = io.WriteString(connection, commands)
	}
}

func readSlowly(connection net.Conn) {
	for err := error(nil); err == nil; time.Sleep(slowReadInterval) {
		_, err = io.CopyN(io.Discard, connection, slowReadBytes)
	}
}

func measureWrites(ctx context.Context, writer *redis.Client) string {
	var latencies []time.Duration
	errorCount := 0
	for startTime := time.Now(); time.Since(startTime) < observationTime; time.Sleep(writeInterval) {
		sendTime := time.Now()
		if writer.Do(ctx, "PUT", "bookings", "key", "confirmed", "SCOPE", "majority").Err() != nil {
			errorCount++
		}
		latencies = append(latencies, time.Since(sendTime).Round(10*time.Microsecond))
	}
	slices.Sort(latencies)
	count := len(latencies)
	return fmt.Sprintf("%d PUTs, %d errors, p50 %v, p99 %v, maximum %v",
		count, errorCount, latencies[count/2], latencies[count*99/100], latencies[count-1])
}
