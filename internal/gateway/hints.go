package gateway

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/host"
)

// When the leader asks for hints, a gateway reads the keys of each batch in its own store, which spreads the cold reads
// over all nodes. The batch does not wait: the hints follow it, and only a request whose key the leader lacks in memory
// waits for them there. See journal/gateway-reads.md.

const (
	// readsPerHintJob reads are made in series, and sent together.
	readsPerHintJob = 8
	// A batch gets no hints while maxHintJobs are unfinished, as they are on a stalled disk.
	maxHintJobs  = 64
	maxHintCount = 2048
	// The leader reads one batch in unhintedBatchPeriod itself, which shows it whether it still needs hints.
	unhintedBatchPeriod = 16
	// A GET's longer values are omitted. A write's weight in the send window allows only for the digits of a counter.
	maxHintValueBytes = 2 << 10
)

// Store is the part of the node's storage.Store that hints are read from.
type Store interface {
	GetApplied() api.Position
	Get(table api.TableID, key []byte, options storedvalue.ReadOptions) (storedvalue.Value, error)
}

// hintJob owns copies of its keys, because a call's buffers may be reused while the job runs.
type hintJob struct {
	forward.Hints
	keys      []hintKey
	keyBuffer []byte
}

type hintKey struct {
	name    []byte
	options storedvalue.ReadOptions
}

// planHints returns jobs that together cover the batch under construction, or none.
func (g *Gateway) planHints() (jobs []*hintJob) {
	s := &g.stream
	isUseful := s.needsHints && g.store != nil && g.view.State.Leader != g.view.Self
	if !isUseful || g.hintJobCount >= maxHintJobs || s.sentSequence%unhintedBatchPeriod == 0 {
		return nil
	}
	job, readCount := new(hintJob), 0
	for i := range g.batch {
		if readCount+len(job.Reads) < maxHintCount {
			g.addHintReads(job, i)
		}
		if len(job.Reads) >= readsPerHintJob {
			job.EndRequest = i + 1
			jobs, readCount = append(jobs, job), readCount+len(job.Reads)
			job = &hintJob{Hints: forward.Hints{FirstRequest: i + 1}}
		}
	}
	if len(job.Reads) > 0 {
		jobs = append(jobs, job)
	}
	if len(jobs) > 0 {
		jobs[len(jobs)-1].EndRequest = len(g.batch)
	}
	return jobs
}

// addHintReads adds the reads of the request at offset in the batch.
func (g *Gateway) addHintReads(job *hintJob, offset int) {
	addRead := func(operation int, tableName, key []byte, options storedvalue.ReadOptions) {
		if table := g.view.State.FindTable(string(tableName)); table != nil {
			job.keyBuffer = append(job.keyBuffer, key...)
			job.Reads = append(job.Reads, forward.Hint{Request: offset, Operation: operation, Table: table.ID})
			job.keys = append(job.keys, hintKey{job.keyBuffer[len(job.keyBuffer)-len(key):], options})
		}
	}
	request := &g.batch[offset]
	if request.Kind == api.KindGet && request.Consistency != api.AtSnapshot {
		addRead(0, request.Table, request.Key, storedvalue.ReadOptions{MaxValueBytes: maxHintValueBytes})
	}
	if request.Kind != api.KindWrite || len(request.Operations) > forward.MaxHintedOperations {
		return
	}
	for i := range request.Operations {
		if operation := &request.Operations[i]; operation.ReadsKey() {
			options := storedvalue.ReadOptions{VersionOnly: operation.Kind != api.OpAdd, CounterOnly: true}
			addRead(i, operation.Table, operation.Key, options)
		}
	}
}

// startHintJob reads and sends hints for the batch that was sent last.
func (g *Gateway) startHintJob(job *hintJob) {
	job.Stream, job.Sequence = g.stream.id, g.stream.sentSequence
	g.hintJobCount++
	leader := g.view.State.Leader
	host.RunChecked(g.host, host.QueueRead, "read hints", func() error { return job.readAll(g.store) }, func() {
		g.hintJobCount--
		g.host.Send(leader, host.ChannelRequest, forward.EncodeHints(&job.Hints))
	})
}

func (j *hintJob) readAll(store Store) (err error) {
	j.Applied = store.GetApplied()
	for i := range j.Reads {
		hint := &j.Reads[i]
		options := j.keys[i].options
		hint.Value, err = store.Get(hint.Table, j.keys[i].name, options)
		if err != nil {
			return err
		}
		hint.VersionOnly = options.VersionOnly || hint.Value.OmittedBytes > 0
	}
	return nil
}
