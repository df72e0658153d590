package txn

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/host"
)

// A job with several requests ends with its slowest read, and no worker can be interrupted. So such a job reads into
// copies of its requests. If it takes far longer than the others, it is split: each request gets a job of its own, and the
// copies are ignored. Only the request with the slow read then waits. See journal/slow-requests.md.

const (
	// A job is split after minSplitDelay plus splitDelayFactor times the mean duration. A delay that all jobs have, as on
	// an overloaded disk, must not double their reads.
	minSplitDelay, splitDelayFactor = 2 * time.Millisecond, 4
	// jobDurationWindow is about the number of jobs in that mean.
	jobDurationWindow = 32
)

// sharedJobs tracks the jobs with several requests.
type sharedJobs struct {
	// running is in order of start, and begins with a job that has neither ended nor been split.
	running      deque.Deque[*sharedJob]
	meanDuration time.Duration
}

type sharedJob struct {
	// requests is nil once the job has ended or been split.
	requests  []*prefetchedRequest
	startedAt host.Time
}

func (j *sharedJobs) getSplitDelay() time.Duration {
	return minSplitDelay + splitDelayFactor*j.meanDuration
}

// startSharedJob calls onEnd when the worker returns, even if the job has been split.
func (s *Sequencer) startSharedJob(requests []*prefetchedRequest, onEnd func()) {
	jobs, job, copies := &s.sharedJobs, &sharedJob{requests, s.host.Now()}, copyRequests(requests)
	jobs.running.PushBack(job)
	s.runReads(copies, func() {
		// One slow read must not postpone the splitting of the next jobs.
		duration := min(s.host.Now()-job.startedAt, jobs.getSplitDelay())
		jobs.meanDuration += (duration - jobs.meanDuration) / jobDurationWindow
		for i, r := range job.requests {
			r.takeResults(copies[i])
			r.leaveJob()
		}
		for _, ignored := range copies[len(job.requests):] {
			ignored.setMemory(nil)
		}
		job.requests = nil
		onEnd()
	})
}

// splitOverdueJobs returns when the next job is overdue.
func (s *Sequencer) splitOverdueJobs(now host.Time) (deadline host.Time) {
	for jobs := &s.sharedJobs; jobs.running.Len() > 0; jobs.running.PopFront() {
		job := jobs.running.Front()
		if job.requests == nil {
			continue
		}
		if dueAt := job.startedAt + jobs.getSplitDelay(); now < dueAt {
			return dueAt
		}
		s.host.CountEvent("read_job_split")
		for _, r := range job.requests {
			r.batch.hasSplitJob = true
			if r.state.isFinal() {
				r.leaveJob()
			} else {
				s.runReads([]*prefetchedRequest{r}, r.leaveJob)
			}
		}
		job.requests = nil
	}
	return math.MaxInt64
}

// copyRequests returns requests that share nothing with the originals that a prefetcher writes.
func copyRequests(requests []*prefetchedRequest) []*prefetchedRequest {
	keyCount := 0
	for _, r := range requests {
		keyCount += len(r.keys)
	}
	copies, keys := make([]prefetchedRequest, len(requests)), make([]evaluate.Key, 0, keyCount)
	pointers := make([]*prefetchedRequest, len(requests))
	for i, r := range requests {
		keys = append(keys, r.keys...)
		copies[i] = prefetchedRequest{
			Request: r.Request, keys: keys[len(keys)-len(r.keys):], key: r.key, requiredByteLimit: r.requiredByteLimit,
			needsRecord: r.needsRecord, record: r.record, lostRows: slices.Clone(r.lostRows),
		}
		copies[i].transaction = r.transaction.WithKeys(copies[i].keys)
		if r.query != nil {
			copies[i].query = new(*r.query)
			copies[i].unrecordedIDs = maps.Clone(r.unrecordedIDs)
		}
		pointers[i] = &copies[i]
	}
	return pointers
}

// takeResults completes r from its copy, which a prefetcher has read for.
func (r *prefetchedRequest) takeResults(read *prefetchedRequest) {
	copy(r.keys, read.keys)
	r.setMemory(read.memory)
	r.requiredByteLimit, r.query = read.requiredByteLimit, read.query
	r.needsRecord, r.record, r.lostRows = read.needsRecord, read.record, read.lostRows
}
