package linkserver

import (
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// A router of release 0.4.0 opens links for each user, and expects that user's whole catalog in each
// routerlink.KindState. Delete this file and link.isShared when cluster version 4 is no longer supported.

// sendWholeState runs on the loop.
func (l *link) sendWholeState(state *metadata.State) {
	user := l.identity.Name
	l.isAuthorized.Store(l.server.service.GetAuthenticator().CheckIdentity(state, l.identity) == nil)
	if !l.isAuthorized.Load() {
		return
	}
	selected := l.selectClusterState(state)
	if own := state.FindUser(user); own != nil {
		selected.Users = []metadata.User{{Name: own.Name, Rights: own.Rights}}
	}
	for i := range state.Tables {
		if auth.Authorize(state, user, auth.Read, state.Tables[i].Name) == nil {
			selected.Tables = append(selected.Tables, routerlink.SelectTable(&state.Tables[i]))
		}
	}
	l.enqueue(routerlink.KindState, 0, metadata.EncodeJSON(selected))
}
