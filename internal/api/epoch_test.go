package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCountElectionsIgnoresSkippedEpochs(t *testing.T) {
	require.Equal(t, 0, CountElections(998, 998))
	require.Equal(t, 3, CountElections(998, 1001))
	require.Equal(t, 3, CountElections(998, 1001+12345*EpochSkipUnit))
}
