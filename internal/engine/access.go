package engine

import (
	"cmp"

	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// updateAccessVersion keeps a revocation ahead of the data that follows it. The control state and the log reach a node
// separately, and one that had the later data first would serve it to the revoked user. So a source names the version
// of its last revocation, and a replica takes nothing from it before its own control state has that version.
//
// A new process does not know when its users last changed, and names the version with which it starts.
func (e *Engine) updateAccessVersion(previous, state *metadata.State) {
	if previous != state && auth.HasRevocation(cmp.Or(previous, &metadata.State{}), state) {
		e.log.AccessVersion = state.Version
	}
	e.log.StateVersion = state.Version
	e.transfer.SetVersions(e.log.StateVersion, e.log.AccessVersion)
}
