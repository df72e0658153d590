//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// The disk traffic of nine data nodes at 90,000 booking writes/s, without a database and without bursts.
const (
	nodeCount     = 9
	frameInterval = 2 * time.Millisecond
	frameSize     = 72 << 10
	// Each store writes storeStepSize per storeStepInterval, in files of storeFileSize, of which it needs storeFileCount.
	storeStepSize     = 256 << 10
	storeStepInterval = 8 * time.Millisecond
	storeFileSize     = 64 << 20
	storeFileCount    = 2
)

// storeMode says what the stores write beside the logs.
type storeMode string

const (
	storeNone      storeMode = "none"
	storeOverwrite storeMode = "overwrite"
	storeGrow      storeMode = "grow"
	storeDelete    storeMode = "delete"
)

// measureSteadyState prints the time from when a frame is due until every log has synced it.
func measureSteadyState(directory string, mode storeMode, duration time.Duration, chunk []byte) error {
	if !slices.Contains([]storeMode{storeNone, storeOverwrite, storeGrow, storeDelete}, mode) {
		return fmt.Errorf("unknown -steady mode %q", mode)
	}
	var logs [nodeCount]*os.File
	for index := range logs {
		file, err := prepareFile(filepath.Join(directory, fmt.Sprint(index)), fileMode{prewrite: true, direct: true}, chunk)
		if err != nil {
			return err
		}
		defer file.Close()
		logs[index] = file
	}
	var latencies [nodeCount][]time.Duration
	var writers errgroup.Group
	start := time.Now()
	for index, file := range logs {
		latencies[index] = make([]time.Duration, duration/frameInterval)
		writers.Go(func() error { return writeFrames(file, start, latencies[index], chunk) })
		writers.Go(func() error { return writeStore(file.Name(), mode, start.Add(duration), chunk[:storeStepSize]) })
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	slowest := latencies[0]
	for _, nodeLatencies := range latencies {
		for frameIndex, latency := range nodeLatencies {
			slowest[frameIndex] = max(slowest[frameIndex], latency)
		}
	}
	var windows []int64
	for window := range slices.Chunk(slowest, int(time.Second/frameInterval)) {
		windows = append(windows, computePercentile(window, 99).Milliseconds())
	}
	return json.NewEncoder(os.Stdout).Encode(map[string]any{
		"store":             mode,
		"p50_us":            computePercentile(slowest, 50).Microseconds(),
		"p99_us":            computePercentile(slowest, 99).Microseconds(),
		"p99_ms_per_second": windows,
	})
}

func computePercentile(latencies []time.Duration, percent int) time.Duration {
	return slices.Sorted(slices.Values(latencies))[len(latencies)*percent/100]
}

// writeFrames syncs the frames that are due together, and fills latencies.
func writeFrames(file *os.File, start time.Time, latencies []time.Duration, chunk []byte) error {
	getDueTime := func(frameIndex int) time.Time { return start.Add(time.Duration(frameIndex) * frameInterval) }
	for frameIndex := 0; frameIndex < len(latencies); {
		time.Sleep(time.Until(getDueTime(frameIndex)))
		endIndex := min(int(time.Since(start)/frameInterval)+1, frameIndex+chunkSize/frameSize, len(latencies))
		offset := int64(frameIndex) * frameSize % (latencyFileSize - chunkSize)
		if _, err := file.WriteAt(chunk[:(endIndex-frameIndex)*frameSize], offset); err != nil {
			return err
		}
		for ; frameIndex < endIndex; frameIndex++ {
			latencies[frameIndex] = time.Since(getDueTime(frameIndex))
		}
	}
	return nil
}

func writeStore(pathPrefix string, mode storeMode, deadline time.Time, step []byte) error {
	ticks := time.Tick(storeStepInterval)
	for fileIndex := 0; mode != storeNone && time.Now().Before(deadline); fileIndex++ {
		if mode != storeGrow {
			fileIndex %= storeFileCount
		}
		path := fmt.Sprintf("%s.%d", pathPrefix, fileIndex)
		flags := os.O_CREATE | os.O_WRONLY
		if mode == storeDelete {
			flags |= os.O_TRUNC
		}
		file, err := os.OpenFile(path, flags, 0o600)
		if err != nil {
			return err
		}
		for offset := int64(0); offset < storeFileSize && err == nil && (<-ticks).Before(deadline); offset += storeStepSize {
			_, err = file.WriteAt(step, offset)
			err = errors.Join(err, unix.SyncFileRange(int(file.Fd()), offset, storeStepSize, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT))
		}
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}
