package txn

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/storeread"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
)

// This file divides reads into jobs, prefetcher.go runs a job, and shared_jobs.go splits a slow one.
//
// Most of the CPU time of a disk read goes to putting a thread to sleep and waking it, and the rows of one job share that
// cost. A request batch has only a few cold rows, so the rows of all streams are collected, as a group commit collects
// writes: the next row job starts when the previous one has ended. An idle leader therefore delays no read, and the jobs
// grow with the load. A request with a query is not collected, because it may need no disk, or may read for a long time.
// See journal/batched-reads.md.

const (
	// rowsPerJob is about how many rows a worker reads with one Store.GetRows. A larger batch saves no more CPU time,
	// and makes each row wait for more others.
	rowsPerJob = 16
	// readsPerJob is how many reads a worker makes in series. A request with that many has a job of its own.
	readsPerJob = 8
	// maxCollectionDelay is how long a row job delays the next one, however long it runs.
	maxCollectionDelay = 500 * time.Microsecond
)

// readJob lists the requests that one worker reads for.
type readJob struct {
	requests  []*prefetchedRequest
	readCount int
}

func (j *readJob) addRequest(r *prefetchedRequest, readCount int) {
	j.requests = append(j.requests, r)
	j.readCount += readCount
	r.enterJob()
}

// rowCollector holds the requests that need only rows and records.
type rowCollector struct {
	next readJob
	// startedCount numbers the row jobs. Unless it is full, next starts at dueAt, or when the last of them ends.
	startedCount uint64
	dueAt        host.Time
}

// Prefetch assigns the reads that an open batch still needs to jobs. Call AdvanceReads after it.
func (s *Sequencer) Prefetch(batch *Batch) {
	if batch.readyCount == len(batch.requests) {
		return
	}
	var queries readJob
	for i := range batch.requests {
		if r := &batch.requests[i]; r.state == stateReading {
			s.assignJob(r, &queries)
		}
	}
	s.startJob(&queries, func() {})
}

// AdvanceReads starts the job of the collected rows if it is due, and splits the overdue jobs.
func (s *Sequencer) AdvanceReads(now host.Time) (deadline host.Time) {
	deadline = s.splitOverdueJobs(now)
	if s.reservations.hasWoken {
		s.reservations.hasWoken, deadline = false, now
	}
	switch {
	case len(s.rows.next.requests) == 0:
	case now < s.rows.dueAt:
		return min(deadline, s.rows.dueAt)
	default:
		s.startRowJob()
	}
	return deadline
}

// IsReading reports whether a worker has unfinished reads of the batch.
func (b *Batch) IsReading() bool { return b.workerWaitCount > 0 }

// assignJob adds r to queries, to the collected rows, or to a job of its own. It starts a job that is full.
func (s *Sequencer) assignJob(r *prefetchedRequest, queries *readJob) {
	switch readCount := s.planQuery(r) + r.countUnreadKeys(); {
	case readCount == 0 && !r.needsRecord && !r.needsOwners:
		r.finishReading()
	case storeread.EstimateReadBytes(r.Request) > 0:
		s.startLargeRead(r)
	case readCount >= readsPerJob:
		var job readJob
		job.addRequest(r, readCount)
		s.startJob(&job, func() {})
	case r.query != nil:
		queries.addRequest(r, readCount)
		if queries.readCount >= readsPerJob {
			s.startJob(queries, func() {})
		}
	default:
		s.rows.next.addRequest(r, max(readCount, 1))
		if s.rows.next.readCount >= rowsPerJob {
			s.startRowJob()
		}
	}
}

// startLargeRead gives r a job of its own, once it has the memory for it. Its gateway has counted the result.
func (s *Sequencer) startLargeRead(r *prefetchedRequest) {
	start := func() {
		memory, job := r.memory, readJob{}
		r.memory = nil
		job.addRequest(r, readsPerJob)
		s.startJob(&job, memory.Release)
	}
	// The later requests of its session may hold all small reservations.
	byteCount := max(storeread.EstimateReadBytes(r.Request), fairshare.MaxSmallReservationBytes+1)
	if r.memory = s.Reserver.Reserve(r.User, byteCount, start); r.memory.IsGranted() {
		start()
	}
}

func (s *Sequencer) startRowJob() {
	c := &s.rows
	c.startedCount++
	c.dueAt = s.host.Now() + maxCollectionDelay
	number := c.startedCount
	s.startJob(&c.next, func() {
		if number == c.startedCount {
			c.dueAt = 0
		}
	})
}

// startJob gives the requests of job to a worker, and empties job.
func (s *Sequencer) startJob(job *readJob, onEnd func()) {
	requests := job.requests
	*job = readJob{}
	switch {
	case len(requests) > 1:
		s.startSharedJob(requests, onEnd)
	case len(requests) == 1:
		s.runReads(requests, func() {
			requests[0].leaveJob()
			onEnd()
		})
	}
}

// runReads has a worker read into requests, and then calls done.
func (s *Sequencer) runReads(requests []*prefetchedRequest, done func()) {
	reader := &prefetcher{
		host: s.host, store: s.store, awaitedTables: s.awaitedTables, isSpilled: s.getStoredIndex() > s.appliedIndex,
		unixMillis: s.PassedMillis, speculator: s.getSpeculator(), seed: s.seed,
	}
	host.RunChecked(s.host, host.QueueRead, "prefetch", func() error { return reader.readAll(requests) }, func() {
		for i, memory := range reader.memory {
			requests[i].setMemory(memory)
		}
		done()
	})
}

func (r *prefetchedRequest) enterJob() {
	r.batch.workerWaitCount++
	r.isInJob = true
}

// leaveJob undoes enterJob, once the request's reads are complete.
func (r *prefetchedRequest) leaveJob() {
	r.batch.workerWaitCount--
	if r.isInJob = false; r.state.isFinal() {
		r.releaseMemory()
	}
	r.finishReading()
}

// planQuery returns the cost of r.query, in point reads.
func (s *Sequencer) planQuery(r *prefetchedRequest) (readCount int) {
	switch {
	case r.query == nil:
		return 0
	case r.Kind.IsPage():
		r.spareCount = s.countSpareRows(r)
		return readsPerJob
	case r.Kind == api.KindAwait:
		r.needsAwaitedTables = s.mayBeBelowMinimum(r) && !s.staysInOverlay(r.Position)
	}
	return 1
}
