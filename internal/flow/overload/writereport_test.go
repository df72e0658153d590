package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestWriteMeterReportsEachWriteOnce(t *testing.T) {
	const start = time.Minute
	var meter WriteMeter
	share, write, read := new(Controller).GetShare("user"), &api.Request{Kind: api.KindWrite}, &api.Request{Kind: api.KindGet}
	startRequest := func(arrivedAt time.Duration, request *api.Request) *Ticket {
		ticket := new(share.Admit(arrivedAt, request, 0, true))
		meter.CountStart(ticket)
		return ticket
	}
	meter.Advance(start)
	timely, conflicting, refused, late := startRequest(start, write), startRequest(start, write), startRequest(start, write), startRequest(start, write)
	startRequest(start, read)
	meter.CountAnswer(startRequest(start-time.Second, write), nil) // It has waited in its socket.
	meter.CountRefusal(write)
	meter.CountRefusal(read)
	require.Equal(t, WriteReport{WriteCount: 2, RefusedCount: 1, LateCount: 1}, meter.TakeReport(start+writePeriod))

	meter.CountAnswer(timely, nil)
	meter.CountAnswer(conflicting, api.Errorf(api.CodeConflict, "conflict"))
	meter.CountAnswer(refused, ErrOverloaded)
	require.Equal(t, WriteReport{WriteCount: 4, LateCount: 2}, meter.TakeReport(start+2*writePeriod))

	meter.CountAnswer(late, nil)
	require.Zero(t, meter.TakeReport(start+time.Hour))
}
