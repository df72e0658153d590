package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

// Node 0 holds an orphan under ANY 2 of the nodes 0 to 3.
func TestOrphanWithoutDecisionAfterTopologyChange(t *testing.T) {
	const formerTopology, orphanIndex = api.NodeSet(0b1111), 5
	for name, test := range map[string]struct {
		dataNodes, declared, expectedTargets api.NodeSet
		expectedUndecided                    []uint64
	}{
		"same nodes":           {dataNodes: formerTopology},
		"three added":          {dataNodes: 0b1111111, expectedTargets: 0b1110},
		"two removed":          {dataNodes: 0b0011, expectedTargets: 0b0010},
		"two declared lost":    {dataNodes: 0b1111111, declared: 0b0110, expectedTargets: 0b1000},
		"others declared lost": {dataNodes: 0b1111111, declared: 0b1110, expectedUndecided: []uint64{orphanIndex}},
		"others removed":       {dataNodes: 0b0110001, expectedUndecided: []uint64{orphanIndex}},
	} {
		t.Run(name, func(t *testing.T) {
			rule := scope.NewRule("ANY 2 CLUSTER", formerTopology, 2)
			fence := &metadata.Fence{
				Epoch: 1, AfterIndex: orphanIndex - 1, Lost: test.declared, Topologies: []api.NodeSet{formerTopology},
				Grants: []metadata.Grant{{Rule: rule, Eligible: formerTopology, Tables: []api.TableID{1}}},
			}
			m := &Merger{state: &metadata.State{}, resolutions: map[uint64]*resolution{1: {}}}
			for node := range test.dataNodes.All() {
				m.state.Members = append(m.state.Members, metadata.Member{ID: node, Group: "a", CaughtUp: true})
			}
			j := &job{selector: newSelector(fence)}
			j.logs = []metadata.SealedLog{{Node: 0, LastIndex: orphanIndex}}
			m.updateTopology(j, fence)
			merged := j.convert(orphanIndex, &logentry.Entry{
				Kind: logentry.KindWrite, WeakRules: []uint64{rule.Fingerprint()}, Writes: []logentry.Write{{Table: 1}},
			})
			require.Equal(t, test.expectedTargets, j.copyTargets)
			require.Equal(t, test.expectedTargets == 0, merged != nil)
			require.Equal(t, test.expectedUndecided, j.mergedUndecided)
		})
	}
}
