package respserver

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/service"
)

// A router decodes a node's reply and encodes it again, so it would drop a field that ParseLosses lacks.
func TestParseLossesKeepsEveryField(t *testing.T) {
	complete := service.Loss{
		Epoch: 3, AfterIndex: 10, LastIndex: 20, Tables: []string{"a", "b"}, State: "lost", Time: 1_700_000_000_000,
		Possible: true, Undecided: []api.Position{{Epoch: 3, Index: 7}}, UndecidedCount: 2, LastEpoch: 70, Next: "0-10",
		ForeignEpochs: [][2]uint64{{71, 80}, {90, 1<<53 - 1}},
	}
	for field, value := range reflect.ValueOf(complete).Fields() {
		require.False(t, value.IsZero(), "the test sets no value for %s", field.Name)
	}
	for _, expected := range [][]service.Loss{{}, {complete, {Epoch: 4, Tables: []string{}, State: "in_doubt"}}} {
		for _, protocol := range []resp.Protocol{resp.RESP2, resp.RESP3} {
			reply, err := resp.NewReader(bytes.NewReader(appendLosses(nil, protocol, expected)), 512).ReadValue()
			require.NoError(t, err)
			losses, err := ParseLosses(reply)
			require.NoError(t, err)
			require.Equal(t, expected, losses)
		}
	}
}
