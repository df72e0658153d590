package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

func TestDefinitionKeepsTheDictionariesThatALaterCatalogOmits(t *testing.T) {
	content, structure := metadata.Dictionary{ID: 1}, metadata.Dictionary{ID: 2, IsStructure: true}
	history := catalogHistory{
		{State: &metadata.State{Tables: []metadata.Table{{ID: 1, Dictionaries: []metadata.Dictionary{content}}}}},
		{State: &metadata.State{Tables: []metadata.Table{{ID: 1, Dictionaries: []metadata.Dictionary{structure}}}}},
	}
	require.Equal(t, []metadata.Dictionary{content, structure}, history.findDefinition(1, 1).Dictionaries)
}
