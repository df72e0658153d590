package txn

import (
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
)

// evaluateWrite is evaluate.Transaction.Evaluate, in which a panic is a conflict of r (evaluate/panics.go).
func (s *Sequencer) evaluateWrite(r *prefetchedRequest) (ttlCount int, conflict *logentry.Conflict) {
	err := s.catchPanic(func() { ttlCount, conflict = r.transaction.Evaluate(s.getEnvironment()) })
	if err != nil {
		conflict = evaluate.NewPanicConflict(err)
		conflict.Operation = 1
	} else if conflict != nil {
		err = r.transaction.FindPanic()
	}
	s.logPanic("write", err)
	return ttlCount, conflict
}

// catchPanic lets a panic of the overlay end the node. No request has caused that, and a successor has another overlay.
func (s *Sequencer) catchPanic(evaluation func()) (err *evaluate.PanicError) {
	defer func() {
		if s.isRefreshing {
			return
		}
		if cause := recover(); cause != nil {
			err = evaluate.NewPanicError(cause)
		}
	}()
	evaluation()
	return nil
}

// logPanic takes the result of an evaluation that has failed alone, or nil.
func (s *Sequencer) logPanic(action string, err *evaluate.PanicError) {
	if err != nil {
		s.host.CountEvent("evaluation_panicked")
		s.host.Logger().Error("an evaluation has panicked; please report this bug", "action", action, "panic", err.Report)
	}
}
