package overload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestExhaustedMemoryRefusesTheClosedLoopsOfTheLargestUser(t *testing.T) {
	var controller Controller
	large, small := controller.GetShare("large"), controller.GetShare("small")
	ticket := large.Admit(1, &api.Request{Kind: api.KindWrite}, 4<<20, false)
	require.False(t, large.MustRefuse(0, false))
	controller.SetMemoryExhausted(true)
	require.True(t, large.MustRefuse(0, false))
	require.False(t, small.MustRefuse(0, false))
	ticket.Retire()
	require.False(t, large.MustRefuse(0, false))
}

func TestClosedLoopsWithOneLargeRequestEachStayWithinMaxBytes(t *testing.T) {
	controller := Controller{MaxBytes: 32 << 20}
	share, admittedCount := controller.GetShare("user"), 0
	for range 1000 {
		if !share.MustRefuse(0, false) {
			share.Admit(1, &api.Request{Kind: api.KindWrite}, 1<<20, false)
			admittedCount++
		}
	}
	require.Equal(t, 32, admittedCount)
}
