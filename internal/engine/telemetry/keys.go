package telemetry

import (
	"math/rand/v2"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// targetSampleCount is the number of samples that a keySampler aims at between two calls of Recorder.Take. So its cost
// does not depend on the load. See journal/hot-keys.md.
const targetSampleCount = 256

// KeySample stands for Weight events on one row.
type KeySample struct {
	Row    api.RowName
	Weight int
}

// KeySamples has the conflicts in a sample of their own, in which the operations of other rows cannot hide a few.
type KeySamples struct{ Operations, Conflicts []KeySample }

// keySampler selects one in 1+meanSkipCount events. The gaps are random, because transactions have a fixed shape.
type keySampler struct {
	// skipCount events precede the next sample.
	skipCount, meanSkipCount int
	samples                  []KeySample
}

// AddOperations samples the operations of an evaluated transaction. conflict is nil unless that has failed.
func (r *Recorder) AddOperations(operations []api.Operation, conflict *logentry.Conflict) {
	if r == nil {
		return
	}
	r.operationSampler.addEvents(operations)
	if conflict != nil && conflict.Operation > 0 {
		r.conflictSampler.addEvents(operations[conflict.Operation-1 : conflict.Operation])
	}
}

func (s *keySampler) addEvents(operations []api.Operation) {
	for s.skipCount < len(operations) {
		selected := &operations[s.skipCount]
		s.samples = append(s.samples, KeySample{api.NewRowName(selected.Table, selected.Key), 1 + s.meanSkipCount})
		if len(s.samples)%targetSampleCount == 0 {
			s.meanSkipCount = 2*s.meanSkipCount + 1
		}
		s.skipCount += 1 + rand.N(2*s.meanSkipCount+1)
	}
	s.skipCount -= len(operations)
}

// takeSamples also lowers the gaps if the events have become fewer.
func (s *keySampler) takeSamples() []KeySample {
	samples := s.samples
	s.samples = nil
	if len(samples) < targetSampleCount {
		s.meanSkipCount = s.meanSkipCount * len(samples) / targetSampleCount
		s.skipCount = rand.N(s.meanSkipCount + 1)
	}
	return samples
}
