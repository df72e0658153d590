package replicastate

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/host"
)

const (
	traceMagic = "QTRACE1\n"
	// maxTraceBytes holds about 20 minutes of a busy cluster of nine nodes. Later observations are dropped.
	maxTraceBytes = 64 << 20
)

// Observation is one input of a Tracker.
type Observation struct {
	// Time counts from the start of the trace.
	Time time.Duration
	// Node has confirmed Index. If it is api.NoNode, the leader has appended Bytes that end at Index.
	Node  api.NodeID
	Index uint64
	Bytes int
}

// Recorder encodes a confirmation trace: traceMagic, and for each observation
//
//	node (1 byte) | microseconds since the previous one | index less the last appended index | bytes, if an append
//
// in varints.
type Recorder struct {
	data          []byte
	recordedAt    host.Time
	appendedIndex uint64
}

// NewRecorder starts a trace at now.
func NewRecorder(now host.Time) *Recorder {
	return &Recorder{data: []byte(traceMagic), recordedAt: now}
}

// GetTrace returns the input of DecodeTrace.
func (r *Recorder) GetTrace() []byte { return r.data }

func (r *Recorder) add(now host.Time, node api.NodeID, index uint64, size int) {
	if r == nil || len(r.data) >= maxTraceBytes {
		return
	}
	elapsed := max(now-r.recordedAt, 0).Truncate(time.Microsecond)
	r.recordedAt += elapsed
	r.data = wire.AppendUint(append(r.data, byte(node)), uint64(elapsed/time.Microsecond))
	r.data = wire.AppendInt(r.data, int64(index-r.appendedIndex))
	if node == api.NoNode {
		r.data = wire.AppendUint(r.data, uint64(size))
		r.appendedIndex = index
	}
}

// DecodeTrace returns the observations of a Recorder.
func DecodeTrace(trace []byte) ([]Observation, error) {
	body, hasMagic := bytes.CutPrefix(trace, []byte(traceMagic))
	if !hasMagic {
		return nil, fmt.Errorf("not a confirmation trace: expected the prefix %q", traceMagic)
	}
	var observations []Observation
	var now time.Duration
	var appendedIndex uint64
	for reader := wire.NewReader(body); reader.Len() > 0; {
		node := api.NodeID(reader.Byte())
		now += time.Duration(reader.Uint()) * time.Microsecond
		next := Observation{Time: now, Node: node, Index: appendedIndex + uint64(reader.Int())}
		if node == api.NoNode {
			next.Bytes = int(reader.Uint())
			appendedIndex = next.Index
		} else if node >= api.MaxMembers {
			reader.Fail()
		}
		if reader.Len() == 0 && reader.Err() != nil {
			return nil, fmt.Errorf("observation %d of the trace: %w", len(observations), wire.ErrMalformed)
		}
		observations = append(observations, next)
	}
	return observations, nil
}
