package metadata

import (
	"reflect"

	"github.com/tervola/quorate/internal/api"
)

// GetCatalogSequence numbers the successive definitions of tables, scopes and users from 1, without gaps. Each frame of
// the log carries the leader's, so a restore needs no clock to select a catalog, and notices one that an archive lacks.
// It is 0 in a stored state that precedes cluster version 4, as in a backup or an archive of release 0.3.0.
func (s *State) GetCatalogSequence() uint64 {
	if s.GetClusterVersion() < api.ClusterVersion4 {
		return 0
	}
	return s.CatalogChangeCount + 1
}

// countCatalogChange takes the state before an operator's command.
func (s *State) countCatalogChange(previous *State) {
	isUnchanged := reflect.DeepEqual(s.Tables, previous.Tables) && reflect.DeepEqual(s.Scopes, previous.Scopes) &&
		reflect.DeepEqual(s.Users, previous.Users)
	if !isUnchanged {
		s.CatalogChangeCount++
	}
}
