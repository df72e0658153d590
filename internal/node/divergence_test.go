package node

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func TestPossibleAdditions(t *testing.T) {
	for name, test := range map[string]struct{ members, adding, removed, unknown, expected string }{
		"unchanged":            {members: "a b c"},
		"sole member":          {members: "a", unknown: "b", expected: "b"},
		"same limit":           {members: "a b c", unknown: "d"},
		"higher limit":         {members: "a b c d", unknown: "e", expected: "e"},
		"unfinished addition":  {members: "a b c d", adding: "e"},
		"later addition":       {members: "a b c d", adding: "e", unknown: "f", expected: "f"},
		"one removed":          {members: "a b c d", removed: "e"},
		"removed, now sole":    {members: "a", removed: "b", expected: "b"},
		"images are majority":  {members: "a b c", removed: "d e f g", expected: "d e f g"},
		"removed beside added": {members: "a b c d", removed: "e", unknown: "f", expected: "f"},
	} {
		t.Run(name, func(t *testing.T) {
			n, state := &node{self: &metadata.Member{Name: "a"}}, &metadata.State{RemovedNames: map[api.NodeID]string{}}
			for index, name := range strings.Fields(strings.Join([]string{test.members, test.adding, test.removed, test.unknown}, " ")) {
				member := metadata.Member{ID: api.NodeID(index), Name: name, Adding: name == test.adding}
				member.Learner = member.Adding
				n.options.Members = append(n.options.Members, member)
				if strings.Contains(test.removed, name) {
					state.RemovedNames[member.ID] = name
				} else if !strings.Contains(test.unknown, name) {
					state.Members = append(state.Members, member)
				}
			}
			require.Equal(t, test.expected, strings.Join(slices.Sorted(maps.Keys(n.listPossibleAdditions(state))), " "))
		})
	}
}
