package forward

import "github.com/tervola/quorate/internal/base/wire"

// Waiting lists the exceptions to ReplyBatch.Sequenced, as a selective acknowledgement does. The leader sends it only if
// the stream's batches have RequestBatch.AcceptsWaiting. Each batch is in Started at most once, and later in Ended.
//
//	waiting = started_count ( sequence tag_count tag_difference... )... ended_count sequence...
type Waiting struct {
	// Started holds the batches that Sequenced has passed since the last reply, although they have unsequenced requests.
	// They are in ascending order.
	Started []WaitingBatch
	// Ended holds the Sequence of each such batch whose requests have since all been sequenced, refused or discarded.
	Ended []uint64
}

// WaitingBatch names the requests of one batch that wait for their reads, or for earlier requests of their sessions.
type WaitingBatch struct {
	Sequence uint64
	// Tags ascend.
	Tags []uint64
}

const minWaitingBatchBytes = 2

func (w *Waiting) isEmpty() bool { return len(w.Started) == 0 && len(w.Ended) == 0 }

func appendWaiting(buffer []byte, waiting *Waiting) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(waiting.Started)))
	for _, batch := range waiting.Started {
		buffer = wire.AppendUint(wire.AppendUint(buffer, batch.Sequence), uint64(len(batch.Tags)))
		var previousTag uint64
		for _, tag := range batch.Tags {
			buffer = wire.AppendUint(buffer, tag-previousTag)
			previousTag = tag
		}
	}
	buffer = wire.AppendUint(buffer, uint64(len(waiting.Ended)))
	for _, sequence := range waiting.Ended {
		buffer = wire.AppendUint(buffer, sequence)
	}
	return buffer
}

func readWaiting(reader *wire.Reader) (waiting Waiting) {
	for range reader.Count(minWaitingBatchBytes) {
		batch := WaitingBatch{Sequence: reader.Uint()}
		batch.Tags = make([]uint64, reader.Count(1))
		var tag uint64
		for i := range batch.Tags {
			tag += reader.Uint()
			batch.Tags[i] = tag
		}
		waiting.Started = append(waiting.Started, batch)
	}
	for range reader.Count(1) {
		waiting.Ended = append(waiting.Ended, reader.Uint())
	}
	return waiting
}
