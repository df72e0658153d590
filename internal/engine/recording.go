package engine

import "github.com/tervola/quorate/internal/engine/replicastate"

// StartConfirmationTrace records the inputs of the leader's monitor until the epoch ends or stop is called, which must
// happen inside the machine. It returns nil if this node does not lead, or is already recording.
func (e *Engine) StartConfirmationTrace() (stop func() (trace []byte)) {
	if e.leader == nil || e.leader.replicas.Recorder != nil {
		return nil
	}
	recorded, recorder := e.leader.replicas, replicastate.NewRecorder(e.host.Now())
	recorded.Recorder = recorder
	return func() []byte {
		recorded.Recorder = nil
		return recorder.GetTrace()
	}
}
