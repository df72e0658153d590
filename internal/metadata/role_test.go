package metadata

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoleKeepsItsStoredForm(t *testing.T) {
	for role, expected := range map[Role]string{RoleReplica: `"Witness":false`, RoleWitness: `"Witness":true`} {
		data, err := json.Marshal(Member{Role: role})
		require.NoError(t, err)
		require.Contains(t, string(data), expected)
		var decoded Member
		require.NoError(t, json.Unmarshal(data, &decoded))
		require.Equal(t, role, decoded.Role)
	}
	require.ErrorContains(t, json.Unmarshal([]byte(`{"Witness":"other"}`), &Member{}), "role")
}
