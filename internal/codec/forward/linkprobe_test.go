package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestLinkProbeDecodesOnlyCompleteMessagesWithinItsLimits(t *testing.T) {
	for kind := LinkProbeRequest; kind <= LinkProbeResult; kind++ {
		probe := LinkProbe{Kind: kind, Epoch: 3, ID: 4, Peer: 5, ByteCount: 100, Time: time.Second}
		payload := EncodeLinkProbe(&probe)
		require.True(t, IsLinkProbe(payload))
		decoded, err := DecodeLinkProbe(payload)
		require.NoError(t, err)
		require.Equal(t, probe, decoded)
		_, err = DecodeLinkProbe(payload[:len(payload)-1])
		require.Error(t, err)
	}
	require.False(t, IsLinkProbe(EncodeHints(&Hints{})))
	for _, probe := range []LinkProbe{{ByteCount: MaxLinkProbeBytes + 1}, {Peer: api.MaxMembers}} {
		probe.Kind = LinkProbeRequest
		_, err := DecodeLinkProbe(EncodeLinkProbe(&probe))
		require.Error(t, err)
	}
}
