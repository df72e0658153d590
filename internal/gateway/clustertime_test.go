package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/metadata"
)

func TestRetainedWriteHasTheClustersTime(t *testing.T) {
	f := newFixture(t, Config{})
	f.host.Time++
	view := f.gateway.view
	view.Time = metadata.ClusterTime{MeasuredAt: f.host.Time, UpperMicros: 7000}
	f.gateway.SetView(view)
	request := newPut("k", 0)
	request.Fingerprint = 1
	write := f.gateway.describeWrite(f.submitRequest(nil, request), &api.Response{}, true)
	record, err := lostwrite.DecodeRecord(write.Record)
	require.NoError(t, err)
	require.EqualValues(t, 7, record.UnixMillis)
}
