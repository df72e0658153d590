package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/base/dial/dnstest"
)

func TestFirstMessageToAMemberNeedsNoDNS(t *testing.T) {
	a, b := startNode(t, Peer{ID: 0, Name: "a"}, Config{}), startNode(t, Peer{ID: 1, Name: "b"}, Config{})
	name := dnstest.NewName(dnstest.Answer{IPs: []string{"127.0.0.1"}})
	b.peer.Address = name.ReplaceHost(b.peer.Address)
	joinNodes(a, b)
	require.Eventually(t, func() bool { return name.GetReplyCount() > 0 }, testTimeout, time.Millisecond)
	name.SetAnswer(dnstest.Answer{})
	a.sendUntilReceived(t, b, "first")
}

func TestCallOfTheOwnNodeNeedsNoDNS(t *testing.T) {
	a := startNode(t, Peer{ID: 0, Name: "a"}, Config{})
	name := dnstest.NewName(dnstest.Answer{IPs: []string{"127.0.0.1"}})
	a.peer.Address = name.ReplaceHost(a.peer.Address)
	joinNodes(a)
	require.Eventually(t, func() bool { return name.GetReplyCount() > 0 }, testTimeout, time.Millisecond)
	name.SetAnswer(dnstest.Answer{})
	_, err := Call(t.Context(), nil, "", Peer{Name: "a"}, a.peer, []byte("probe"))
	require.NoError(t, err)
}
