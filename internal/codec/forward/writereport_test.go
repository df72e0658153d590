package forward

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/flow/overload"
)

func TestWriteReportIsDecodedWithinItsBounds(t *testing.T) {
	batch, err := DecodeRequests(EncodeRequests(&RequestBatch{
		WriteReport: overload.WriteReport{WriteCount: 300, RefusedCount: 2, LateCount: math.MaxUint64},
	}))
	require.NoError(t, err)
	require.Equal(t, overload.WriteReport{WriteCount: 300, RefusedCount: 2, LateCount: maxReportedCount}, batch.WriteReport)
}
