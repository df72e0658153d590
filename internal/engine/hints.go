package engine

import (
	"cmp"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/engine/storeread"
	"github.com/tervola/quorate/internal/host"
)

// Queries are ignored while maxHintJobs are unfinished, as they are on a stalled disk.
const maxHintJobs = 256

func (e *Engine) receiveHintMessage(from api.NodeID, payload []byte) error {
	if forward.IsHintQuery(payload) {
		query, err := forward.DecodeHintQuery(payload)
		if err == nil {
			e.answerHintQuery(from, query)
		}
		return err
	}
	hints, err := forward.DecodeHints(payload)
	if err == nil && e.leader != nil {
		e.leader.sequencer.Hints.AddHints(from, &hints)
	}
	return err
}

func (e *Engine) answerHintQuery(leader api.NodeID, query forward.HintQuery) {
	for rest := query.Reads; len(rest) > 0 && e.hintJobCount < maxHintJobs; {
		readCount := min(storeread.RowsPerJob, len(rest))
		for readCount < len(rest) && rest[readCount].Request == rest[readCount-1].Request {
			readCount++
		}
		e.startHintJob(leader, forward.HintQuery{Epoch: query.Epoch, SentAt: query.SentAt, Reads: rest[:readCount]})
		rest = rest[readCount:]
	}
}

func (e *Engine) startHintJob(leader api.NodeID, query forward.HintQuery) {
	e.hintJobCount++
	var hints *forward.Hints
	host.RunChecked(e.host, host.QueueRead, "read hints", func() (err error) {
		hints, err = storeread.ReadHints(e.config.Store, query)
		return err
	}, func() {
		e.hintJobCount--
		e.host.Send(leader, host.ChannelHint, forward.EncodeHints(hints))
	})
}

// updateHintDemand gives the cold reads to the healthy replicas for as long as they would overload the leader.
func (l *leader) updateHintDemand(now host.Time) {
	e := l.engine
	var replicas api.NodeSet
	needsHints := l.sequencer.ReadLoad.NeedsHints(now, e.config.Options.MaxReadLoad)
	if needsHints {
		replicas = l.replicas.GetLive().Without(e.view.Self) &^ l.progress.Applying
		// A copy loads its source's disk, so each would delay the other.
		replicas = cmp.Or(replicas&^l.progress.ListCheckpointSources(now), replicas)
	}
	if needsHints && !l.needsHints {
		e.host.CountEvent("read_hints_requested")
	}
	l.needsHints = needsHints
	l.sequencer.Hints.SetReplicas(replicas)
}
