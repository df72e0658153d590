package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTablesDescribeExactlyTheDeclaredValues(t *testing.T) {
	for value := range 256 {
		kind, condition := OperationKind(value), Condition(value)
		require.Equal(t, kind < OperationKindCount, kind.Properties().Name != "", "kind %d", value)
		require.Equal(t, condition != Unconditional && condition < ConditionCount, condition.Properties().Reads != RowNone,
			"condition %d", value)
	}
}
