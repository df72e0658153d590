package forward

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPathProbeRoundTrip(t *testing.T) {
	probe := PathProbe{Epoch: 1 << 40, PaddingBytes: 10_000}
	payload := EncodePathProbe(probe)
	require.True(t, IsPathProbe(payload))
	require.Greater(t, len(payload), probe.PaddingBytes)
	decoded, err := DecodePathProbe(payload)
	require.NoError(t, err)
	require.Equal(t, probe, decoded)

	_, err = DecodePathProbe(payload[:len(payload)-1])
	require.Error(t, err)
	_, err = DecodeRequests(payload)
	require.Error(t, err)
	stream := PeekStream(payload)
	require.Zero(t, stream, "a node would pass the probe to a router")
}
