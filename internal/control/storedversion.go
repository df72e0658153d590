package control

import (
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// CheckStoredVersion returns an error with the remedies unless release can run a node whose disk stores state. state
// may be nil.
//
// A release has no code for the rules of a cluster version below its minimum. It would apply the rest of the control
// log by other rules than the peers have used, and the members' states would diverge. A sole member has no peers, so
// it runs from a disk of any version. See journal/cluster-version-5.md.
func CheckStoredVersion(release api.Release, state *metadata.State) error {
	if state == nil || state.GetClusterVersion() >= release.GetMinClusterVersion() || len(state.Members) == 1 {
		return nil
	}
	return fmt.Errorf("%w, or form a new cluster from the directories of the stopped nodes with `quorate recover`; "+
		"if the other members already have a later cluster version, start this node with an empty directory",
		release.CheckClusterVersion(state.GetClusterVersion()))
}

// raiseStoredVersion gives the state of a sole member the lowest cluster version of release, if its own is lower. It
// returns the error of CheckStoredVersion.
func (c *diskContents) raiseStoredVersion(release api.Release) error {
	state := c.replicated.State
	if err := CheckStoredVersion(release, state); err != nil || state == nil {
		return err
	}
	if minimum := release.GetMinClusterVersion(); state.GetClusterVersion() < minimum {
		state.RaiseClusterVersion(minimum)
		c.raft.snapshot = metadata.EncodeJSON(c.replicated)
	}
	return nil
}
