package metadata

import (
	"fmt"

	"github.com/tervola/quorate/internal/api"
)

// GetClusterVersion returns the version whose formats every process must write. s may be nil, and the result is then 0.
func (s *State) GetClusterVersion() int {
	if s == nil {
		return 0
	}
	return max(s.ClusterVersion, api.FirstClusterVersion)
}

// RaiseClusterVersion finalizes every upgrade up to clusterVersion. Outside the control log, only the sole member of a
// cluster may call it, because no other member would make the same change.
func (s *State) RaiseClusterVersion(clusterVersion int) {
	if s.GetClusterVersion() < api.ClusterVersion4 && clusterVersion >= api.ClusterVersion4 {
		s.UpgradeEpoch = s.Epoch
	}
	if clusterVersion >= api.ClusterVersion6 {
		s.TokenKey = ""
		s.removeKeysFromCauses()
	}
	s.ClusterVersion = clusterVersion
}

// finalizeUpgrade does not depend on the release that applies it. A member that does not support the result stops.
func (s *State) finalizeUpgrade(clusterVersion int) error {
	current := s.GetClusterVersion()
	if clusterVersion != current && clusterVersion != current+1 {
		return fmt.Errorf("cannot change the cluster version from %d to %d: it rises by one", current, clusterVersion)
	}
	s.RaiseClusterVersion(clusterVersion)
	return nil
}
