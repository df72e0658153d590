package admin_test

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/index"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/admin"
)

// builtCluster has an index whose last batch has committed, and answers each query with queryErr.
type builtCluster struct {
	*mockCluster
	queryErr error
}

func (c builtCluster) Execute(_ context.Context, request *api.Request) (api.Response, error) {
	if request.Kind == api.KindQuery {
		return api.Response{}, c.queryErr
	}
	progress := index.Progress{IsReady: true}
	return api.Response{Found: true, Value: progress.Encode()}, nil
}

// F1100.
func TestIndexIsNotReadyUnlessItsProbeSaysSo(t *testing.T) {
	for name, test := range map[string]struct {
		queryErr error
		// expected is empty if the list fails.
		expected string
	}{
		"served":    {nil, api.IndexReady},
		"fenced":    {api.Errorf(api.CodeRefused, "the table is fenced"), api.IndexReady},
		"unapplied": {api.Errorf(api.CodeRefused, "not ready").WithReason(api.ErrorIndexNotReady), api.IndexBuilding},
		"dropped":   {api.Errorf(api.CodeErr, "the table has no such index"), api.IndexBuilding},
		"overload":  {api.NewOverloadError("too many reads"), ""},
		"timeout":   {context.DeadlineExceeded, ""},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := builtCluster{newMockCluster(t), test.queryErr}
			cluster.state.Tables = append(cluster.state.Tables, metadata.Table{
				ID: 2, Name: api.InternalTablePrefix + "index-2", Index: &metadata.Index{Parent: 1, Name: "i", Fields: []string{"/n"}},
			})
			encoded, err := admin.New(cluster).Handle(t.Context(), "", api.AdminIndexList, []byte("{}"))
			if test.expected == "" {
				require.Error(t, err)
				return
			}
			require.NoError(t, err)
			var statuses []api.IndexStatus
			require.NoError(t, json.Unmarshal(encoded, &statuses))
			require.Equal(t, test.expected, statuses[0].State)
		})
	}
}
