package console

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/backup"
)

func TestRecoveryOutputNamesUndecidedWrites(t *testing.T) {
	result := &backup.Result{State: &metadata.State{}, Undecided: []backup.UndecidedWrite{{
		Position: api.Position{Epoch: 1, Index: 5}, Rows: []backup.RowName{{Table: "bookings", Key: []byte("seat\n1")}},
	}}}
	var output strings.Builder
	require.NoError(t, (&Console{Output: &output, Diagnostics: io.Discard}).PrintRecovery(result, "c1", true))
	require.Regexp(t, `without a decision: 1 writes.*\n +1:5 bookings "seat\\n1"\n`, output.String())
}
