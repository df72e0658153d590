package sim

import (
	"time"

	"github.com/tervola/quorate/internal/api"
)

var noRequestID api.RequestID

// userIDs is what the clients know about the IDs that they have used.
type userIDs struct {
	// users holds the names that this seed's clients have.
	users                              []string
	sinceProbability, reuseProbability float64
	// used holds the first write with each user and ID, oldest first.
	used []api.Request
	// firstUses holds when each key was first sent.
	firstUses map[api.RequestID]time.Duration
	// positions holds the positions that a client may give as SINCE, oldest first.
	positions []api.Position
}

func drawUserIDs(random randomSource) userIDs {
	return userIDs{
		users:            drawElement(random, []string{""}, []string{"ann", "bob"}),
		sinceProbability: drawElement(random, 0, 0.5, 1), reuseProbability: drawElement(random, 0, 0.1, 0.4),
		firstUses: map[api.RequestID]time.Duration{},
	}
}

// addIdentity gives a write a user, and a new ID or one that this or another user has used for other operations.
func (w *workload) addIdentity(request *api.Request, hasID bool) {
	ids := &w.ids
	request.User = drawElement(w.random, ids.users...)
	if len(ids.positions) > 0 && w.random.drawBool(ids.sinceProbability) {
		request.Since = drawRecent(w.random, ids.positions)
	}
	if !hasID {
		return
	}
	request.ID = api.HashRequestID(w.takeUniqueValue())
	if len(ids.used) > 0 && w.random.drawBool(ids.reuseProbability) {
		request.ID = drawRecent(w.random, ids.used).ID
	}
	for _, earlier := range ids.used {
		if earlier.ID == request.ID && earlier.User == request.User {
			request.Since = earlier.Since
			return
		}
	}
	ids.used = append(ids.used, *request)
}

// drawIDRequest returns an OUTCOME or a CANCEL, mostly from the user who chose the ID.
func (w *workload) drawIDRequest(kind api.RequestKind) api.Request {
	write := drawRecent(w.random, w.ids.used)
	request := api.Request{Kind: kind, ID: write.ID, User: write.User, Since: write.Since}
	if kind == api.KindOutcome && w.random.drawBool(0.2) {
		request.User = drawElement(w.random, w.ids.users...)
	}
	return request
}

// keepsRetention reports whether a client may still send request. Without SINCE, it must not use an ID for longer
// than the retention, unless the budget holds every ID. The time until the attempt arrives is not its concern.
func (w *workload) keepsRetention(request *api.Request) bool {
	if w.config.requestIDMemoryBytes == api.RequestIDMemoryBytes {
		return true
	}
	firstUse, isUsed := w.ids.firstUses[request.DeriveKey()]
	return !isUsed || request.Since != (api.Position{}) || w.now-firstUse <= w.config.getRequestIDRetention()
}

// recordFirstUse is also called when c completes, because only then is a generated ID known.
func (w *workload) recordFirstUse(c *call) {
	key := c.Request.DeriveKey()
	if _, isUsed := w.ids.firstUses[key]; !isUsed && key != noRequestID && c.Request.Kind != api.KindOutcome {
		w.ids.firstUses[key] = c.invokedAt
	}
}

// learnPosition collects the positions of receipts, at risk or not, and of POSITION.
func (w *workload) learnPosition(c *call) {
	switch {
	case !c.hasSucceeded():
	case c.Request.Kind == api.KindWrite:
		w.ids.positions = append(w.ids.positions, c.Response.Receipt.Position)
	case c.Request.Kind == api.KindPosition:
		w.ids.positions = append(w.ids.positions, c.Response.Version)
	}
}
