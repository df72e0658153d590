package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// This file scripts the executions in which an older attempt or record could contradict the reply to a newer one.

func TestAnsweredAttemptHasNoEffectAfterItsResendFailed(t *testing.T) {
	// An outage that the monitor knows of refuses the resend. A new one lets it be logged, and aborts it.
	for expected, isOutageKnown := range map[api.Code]bool{api.CodeRefused: true, api.CodeAborted: false} {
		t.Run(expected.String(), func(t *testing.T) {
			s := newScenario(t, threeNodes)
			booking := newIDWrite("", "x", "all", newPut("bookings", "b", "confirmed"))
			release := attemptDelays["link to the leader"](s, s.findNode("a2"))
			s.requireError(api.CodeUnknown, s.startCall("a2", booking))
			heal := s.isolateNodes("a3")
			if isOutageKnown {
				s.runFor(3 * time.Second)
				s.getClientCode(s.startCall("a1", newWrite("all", newPut("bookings", "other", "1"))))
			}
			require.Equal(t, expected, s.getClientCode(s.startCall("a1", booking)))
			heal()
			s.runFor(3 * time.Second)
			release()
			s.runFor(2 * time.Second)
			s.requireValue("bookings", "b", "")
			s.requireErrorReason(api.CodeAborted, api.ErrorCancelled, s.startCall("a2", booking))
		})
	}
}
