package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormatNodesNamesADeletedMember(t *testing.T) {
	before := &State{Members: []Member{{ID: 0, Name: "a1"}, {ID: 1, Name: "a2", Leaving: true}}}
	after := before.clone()
	require.NoError(t, after.deleteMember(&MemberIncarnation{Node: 1}))
	require.Equal(t, "a1,a2,#2", after.FormatNodes(0b111))
	require.Empty(t, before.RemovedNames)
}
