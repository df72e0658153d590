package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

func TestNoVersionMatchesAWriteOfTheSameTransaction(t *testing.T) {
	placeholder := api.Position{Epoch: 1}
	key := prefetchedKey{value: newValue(&logentry.Write{}, placeholder)}
	require.NotNil(t, checkCondition(&api.Operation{Condition: api.IfVersion, Version: placeholder}, &key))
}
