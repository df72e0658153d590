package client

import (
	"sync"

	"github.com/tervola/quorate/internal/api"
)

// maxUnansweredIDCount bounds each generation of unansweredIDs.
const maxUnansweredIDCount = 1 << 16

// unansweredIDs holds the request IDs of the calls that ended while an attempt had no reply. A paused node or proxy can
// still deliver that attempt, so the refusal of a later call under the ID is not final. The zero value is ready.
type unansweredIDs struct {
	mutex             sync.Mutex
	current, previous map[string]bool
}

func (u *unansweredIDs) addID(requestID string) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.current == nil || len(u.current) == maxUnansweredIDCount {
		u.previous = u.current
		u.current = map[string]bool{}
	}
	u.current[requestID] = true
}

// mayContradict reports whether an unanswered attempt under requestID can take effect although a later one got err.
func (u *unansweredIDs) mayContradict(requestID string, err error) bool {
	reply := convertError(err)
	allowsRetry := reply.Code == ErrRefused || (reply.Code == ErrAborted && reply.Message != api.CancelledMessage)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return allowsRetry && (u.current[requestID] || u.previous[requestID])
}
