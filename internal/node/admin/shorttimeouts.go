package admin

import (
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// maxTimeoutWarningCount keeps the inline scopes of clients from burying the other warnings.
const maxTimeoutWarningCount = 5

// listTimeoutWarnings explains the first short timeout of each scope that has receipts, is degraded or refuses writes.
func listTimeoutWarnings(scopes []api.ScopeStatus) (warnings []string) {
	convert := func(micros int64) time.Duration {
		return (time.Duration(micros) * time.Microsecond).Round(100 * time.Microsecond)
	}
	for _, status := range scopes {
		isRelevant := len(status.Commits) > 0 || status.Degraded || status.Unreachable
		if len(status.ShortTimeouts) == 0 || !isRelevant || len(warnings) == maxTimeoutWarningCount {
			continue
		}
		short := status.ShortTimeouts[0]
		warnings = append(warnings, fmt.Sprintf("The scope %q waits %v for %s, but the round trip to those nodes takes %v, "+
			"so that step is late even while they are healthy. Use a longer timeout, or a rule that nearer nodes meet.",
			status.Name, convert(short.TimeoutMicros), short.Rule, convert(short.RoundTripMicros)))
	}
	return warnings
}
