package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/base/textfile"
)

const resultFormatVersion = 1

// Result is the outcome of a run, or of some of its shards.
type Result struct {
	FormatVersion int       `json:"format_version"`
	Settings      Settings  `json:"settings"`
	StartTime     time.Time `json:"start_time"`
	TLS           bool      `json:"tls"`
	// CompressionRatio is what s2 reaches on batches of 16 values.
	CompressionRatio float64         `json:"value_compression_ratio"`
	ShardCount       int             `json:"shard_count"`
	Shards           []Shard         `json:"shards"`
	Summary          Summary         `json:"summary"`
	Timeline         []TimelinePoint `json:"timeline"`
	// Measurements is the source of Summary and Timeline. Only MergeResults needs it.
	Measurements *Measurements `json:"measurements,omitempty"`
}

// HasPassed reports whether every answer check has passed.
func (r *Result) HasPassed() bool { return r.GetCheckError() == nil }

// GetCheckError names each check that has found a wrong answer, and each that could not finish.
func (r *Result) GetCheckError() (err error) {
	for _, check := range r.Summary.Checks {
		switch {
		case check.ViolationCount > 0:
			err = errors.Join(err, fmt.Errorf("check %s found %d violations", check.Name, check.ViolationCount))
		case check.Error != "":
			err = errors.Join(err, fmt.Errorf("check %s found no violation, but could not finish: %s", check.Name, check.Error))
		}
	}
	return err
}

// WriteFile saves the result in the form that ReadResult reads.
func (r *Result) WriteFile(path string) error {
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// ReadResult reads a file that WriteFile wrote.
func ReadResult(path string) (*Result, error) {
	data, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	result, err := decodeResult(data)
	if err != nil {
		return nil, fmt.Errorf("result file %s: %w", path, err)
	}
	return result, nil
}

func decodeResult(data []byte) (*Result, error) {
	var result Result
	switch err := json.Unmarshal(data, &result); {
	case err != nil:
		return nil, err
	case result.FormatVersion != resultFormatVersion:
		return nil, fmt.Errorf("format_version is %d; expected %d", result.FormatVersion, resultFormatVersion)
	case result.Measurements == nil:
		return nil, errors.New("measurements are missing; expected a file written by --output")
	case len(result.Measurements.Intervals) != int(result.Settings.Duration/IntervalLength):
		return nil, fmt.Errorf("%d intervals do not match the duration %v", len(result.Measurements.Intervals),
			result.Settings.Duration)
	}
	return &result, result.Settings.Validate()
}

// MergeResults combines the results of all shards of one run.
func MergeResults(results []*Result) (*Result, error) {
	if len(results) == 0 {
		return nil, errors.New("no result to merge")
	}
	merged := *results[0]
	merged.Shards = nil
	merged.Measurements = new(newMeasurements(merged.Settings.Duration))
	for i, result := range results {
		if !result.StartTime.Equal(merged.StartTime) || result.ShardCount != merged.ShardCount ||
			!reflect.DeepEqual(result.Settings, merged.Settings) {
			return nil, fmt.Errorf("results 1 and %d are from different runs: their start_time, shard_count or settings differ",
				i+1)
		}
		merged.Shards = append(merged.Shards, result.Shards...)
		merged.Measurements.addMeasurements(result.Measurements)
	}
	slices.SortFunc(merged.Shards, func(a, b Shard) int { return cmp.Compare(a.Index, b.Index) })
	indexes, complete := make([]int, len(merged.Shards)), len(merged.Shards) == merged.ShardCount
	for i, shard := range merged.Shards {
		indexes[i] = shard.Index
		complete = complete && shard.Index == i
	}
	if !complete {
		return nil, fmt.Errorf("the results hold the shards %v; expected each of 0 to %d once", indexes, merged.ShardCount-1)
	}
	merged.computeSummary()
	// An offset between the machines' clocks shortens a gap in the merged receipts. Each shard has seen all of it.
	compareGaps := func(a, b *Result) int { return cmp.Compare(a.Summary.LongestWriteGap, b.Summary.LongestWriteGap) }
	merged.Summary.LongestWriteGap = slices.MinFunc(results, compareGaps).Summary.LongestWriteGap
	return &merged, nil
}
