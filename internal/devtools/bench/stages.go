package bench

import (
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/codec/resp"
)

// A sample of the writes asks for WITHSTAGES. The generator adds three stages of its own to those of the receipt, so
// that each sample's stages add up to its latency.
const (
	// stageScheduling ends at the first send of the operation.
	stageScheduling = "scheduling"
	// stageEarlierRequests ends at the last send. It holds an amendment's read, and attempts that were resent.
	stageEarlierRequests = "earlier_requests"
	// stageRemainder is what no server has timed: the client's network, the sockets' queues and the reply's write.
	stageRemainder = "remainder"

	// maxStageSampleRate is the number of samples per second of an open loop, above which only some writes are sampled.
	maxStageSampleRate          = 4000
	closedLoopStageSamplePeriod = 32
)

// getStageSamplePeriod returns the mean number of writes per sample.
func (s *Settings) getStageSamplePeriod() uint64 {
	if s.PipelineDepth > 0 {
		return closedLoopStageSamplePeriod
	}
	return uint64(s.getPeakRate()-1)/maxStageSampleRate + 1
}

// StageSamples is the raw record of the sampled writes. The zero value is empty.
type StageSamples struct {
	Totals Histogram     `json:"totals,omitempty"`
	Stages []StageRecord `json:"stages,omitempty"`
}

// StageRecord holds the samples of one stage.
type StageRecord struct {
	Name      string    `json:"name"`
	Durations Histogram `json:"durations"`
	// MicrosByTotal sums the stage's durations by the bin of their writes' latency.
	MicrosByTotal map[uint32]int64 `json:"micros_by_total"`
}

func (s *StageSamples) findStage(name []byte) *StageRecord {
	for i := range s.Stages {
		if s.Stages[i].Name == string(name) {
			return &s.Stages[i]
		}
	}
	s.Stages = append(s.Stages, StageRecord{Name: string(name), MicrosByTotal: map[uint32]int64{}})
	return &s.Stages[len(s.Stages)-1]
}

// addSample records a write that was answered at now. serverStages maps names to microseconds.
func (s *StageSamples) addSample(finished *request, now time.Duration, serverStages resp.Value) {
	remainder := now - finished.intendedTime
	totalBin := findBin(remainder)
	s.Totals.addCount(totalBin, 1)
	addStage := func(name []byte, duration time.Duration) {
		record := s.findStage(name)
		record.Durations.addCount(findBin(duration), 1)
		record.MicrosByTotal[totalBin] += duration.Microseconds()
		remainder -= duration
	}
	addStage([]byte(stageScheduling), finished.firstSendTime-finished.intendedTime)
	addStage([]byte(stageEarlierRequests), finished.lastSendTime-finished.firstSendTime)
	for field := serverStages.Elements; len(field) >= 2; field = field[2:] {
		addStage(field[0].Bytes, time.Duration(field[1].Integer)*time.Microsecond)
	}
	addStage([]byte(stageRemainder), remainder)
}

func (s *StageSamples) addSamples(other *StageSamples) {
	s.Totals.addHistogram(other.Totals)
	for _, source := range other.Stages {
		record := s.findStage([]byte(source.Name))
		record.Durations.addHistogram(source.Durations)
		for bin, micros := range source.MicrosByTotal {
			record.MicrosByTotal[bin] += micros
		}
	}
}

// StageSummary describes one stage, or the total, of the sampled writes that got a receipt.
type StageSummary struct {
	Name string `json:"name"`
	Mean Millis `json:"mean_ms"`
	P50  Millis `json:"p50_ms"`
	P99  Millis `json:"p99_ms"`
	// SlowestMean is the mean over the 1% of the samples with the highest total.
	SlowestMean Millis `json:"slowest_mean_ms"`
}

// StageReport divides the latency of writes. The means of Stages add up to those of Total.
type StageReport struct {
	SampleCount int64          `json:"sample_count"`
	Stages      []StageSummary `json:"stages"`
	Total       StageSummary   `json:"total"`
}

// computeReport returns nil without samples.
func (s *StageSamples) computeReport() *StageReport {
	totals := s.Totals.computePercentiles()
	if totals.Count == 0 {
		return nil
	}
	var slowestCount int64
	var slowestBin uint32
	for _, bin := range slices.Backward(slices.Sorted(maps.Keys(s.Totals))) {
		if slowestCount*100 < totals.Count {
			slowestCount += int64(s.Totals[bin])
			slowestBin = bin
		}
	}
	report := &StageReport{SampleCount: totals.Count, Total: StageSummary{Name: "total", P50: totals.P50, P99: totals.P99}}
	for _, record := range s.Stages {
		durations := record.Durations.computePercentiles()
		stage := StageSummary{Name: record.Name, P50: durations.P50, P99: durations.P99}
		var sum, slowestSum int64
		for bin, micros := range record.MicrosByTotal {
			sum += micros
			if bin >= slowestBin {
				slowestSum += micros
			}
		}
		stage.Mean = Millis(computeRatio(sum, 1000*totals.Count))
		stage.SlowestMean = Millis(computeRatio(slowestSum, 1000*slowestCount))
		report.Total.Mean += stage.Mean
		report.Total.SlowestMean += stage.SlowestMean
		report.Stages = append(report.Stages, stage)
	}
	return report
}

func (r *Report) addStages(report *StageReport) {
	if report == nil {
		return
	}
	r.AddRow("stages, ms", "%8s %8s %8s %11s   (%d samples)", "mean", "p50", "p99", "slowest 1%", report.SampleCount)
	for _, stage := range append(slices.Clip(report.Stages), report.Total) {
		r.AddRow("  "+stage.Name, "%8.2f %8.2f %8.2f %11.2f", stage.Mean, stage.P50, stage.P99, stage.SlowestMean)
	}
}
