package engine

import (
	"time"

	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// confirmationWindow is the minimum time for which a slow confirmation is remembered. It spans ten heartbeats.
const confirmationWindow = 500 * time.Millisecond

// confirmationMeter measures how long a majority takes to confirm the epoch, which a write under a table grant waits
// for. It keeps the slowest recent sample, because a commit crosses the same links: jitter that delays both must not
// look like the gain of a grant. A confirmation by two clocks does not cross them, so it replaces the earlier samples.
type confirmationMeter struct {
	confirmedAt host.Time
	// slowest holds the longest confirmation since windowAt, and that of the window before.
	slowest  [2]time.Duration
	windowAt host.Time
}

// updateDelay returns the duration of the slowest recent confirmation.
func (m *confirmationMeter) updateDelay(now host.Time, view *metadata.View) time.Duration {
	if view.ConfirmedAt > m.confirmedAt {
		m.confirmedAt = view.ConfirmedAt
		if view.IsConfirmedByTwoClocks {
			m.slowest = [2]time.Duration{}
		} else if now-m.windowAt >= confirmationWindow {
			m.slowest = [2]time.Duration{0, m.slowest[0]}
			m.windowAt = now
		}
		m.slowest[0] = max(m.slowest[0], now-m.confirmedAt)
	}
	return max(m.slowest[0], m.slowest[1])
}

// needsMirrorForClient is commit.Tracker.NeedsMirror.
func needsMirrorForClient(client commit.Client) bool {
	s, isStream := client.(*stream)
	return isStream && s.reply.Retention.NeedsMirror
}
