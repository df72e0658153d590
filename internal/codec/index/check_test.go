package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func TestCheckerFindsEveryKindOfDifference(t *testing.T) {
	state := &metadata.State{Tables: []metadata.Table{
		{ID: 1, Name: "t"}, {ID: 2, Index: &metadata.Index{Parent: 1, Name: "i", Fields: []string{""}, IsUnique: true}},
	}}
	indexed := map[string]string{"a": "1", "b": "2"}
	for name, test := range map[string]struct {
		rows     map[string]string
		isReady  bool
		expected string
	}{
		"equal":         {indexed, true, api.IndexEqual},
		"building":      {nil, false, api.IndexBuilding},
		"extra entry":   {map[string]string{"a": "1"}, true, api.IndexDifferent},
		"missing entry": {map[string]string{"a": "1", "b": "2", "c": "3"}, true, api.IndexDifferent},
		"old value":     {map[string]string{"a": "1", "b": "3"}, true, api.IndexDifferent},
		"wrong owners":  {map[string]string{"a": "2", "b": "1"}, true, api.IndexDifferent},
		"duplicate":     {map[string]string{"a": "1", "b": "2", "c": "2"}, true, api.IndexDifferent},
		"rejected row":  {map[string]string{"a": "1", "b": "2", "c": "{"}, true, api.IndexDifferent},
	} {
		checker := NewChecker(state)
		for key, value := range test.rows {
			require.False(t, checker.AddRow(1, []byte(key), []byte(value)))
		}
		require.True(t, checker.AddRow(2, ProgressKey, (&Progress{IsReady: test.isReady}).Encode()))
		for key, value := range indexed {
			entries, _ := listEntries(t, NewDefinition(&state.Tables[1]), key, value)
			require.True(t, checker.AddRow(2, entries[0].Key, entries[0].Value))
		}
		require.Equal(t, test.expected, checker.ListResults()[0].Result, name)
	}
}
