package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sharedCommandText is in the blocked CHANGES that a router shares among its consumers, and in no other command.
const sharedCommandText = "BLOCK\r\n$4\r\n1000\r\n"

// The router's link to the node keeps working, so no probe notices the silent connection (F913).
func TestRouterRepeatsChangesAfterItsConnectionFallsSilent(t *testing.T) {
	direct, proxy, router := startProxiedNode(t)
	consumer := dialAsUser(t, router, "app")
	start := consumer.requireSuccess("CHANGES $ TABLE bookings").GetField("next").GetText()
	proxy.delayText(sharedCommandText)
	consumer.sendLine("CHANGES " + start + " TABLE bookings BLOCK 20000")
	require.Eventually(t, proxy.hasDelayed.Load, waitTimeout, pollInterval)
	proxy.gates.Delete(sharedCommandText)
	direct.requireSuccess("PUT bookings k v")
	require.Len(t, consumer.readReply().GetField("changes").Elements, 1)
}

func TestRouterRefusesChangesIfEveryConnectionFallsSilent(t *testing.T) {
	_, proxy, router := startProxiedNode(t)
	proxy.delayText(sharedCommandText)
	reply := dialAsUser(t, router, "app").runLine("CHANGES $ TABLE bookings BLOCK 60000")
	require.Regexp(t, "^REFUSED .* has been silent for", reply.GetText())
}

// A page may wait for its turn at the node, and a repetition would start at the end of that queue (F1132).
func TestRouterAwaitsASlowPageOfOneConsumer(t *testing.T) {
	const fetchText = "BLOCK\r\n$1\r\n0\r\n"
	direct, proxy, router := startProxiedNode(t)
	direct.requireSuccess("PUT bookings k v")
	consumer := dialAsUser(t, router, "app")
	release := proxy.delayText(fetchText)
	time.AfterFunc(17*time.Second, release) // Two attempts of a shared command take 15 s.
	require.Len(t, consumer.requireSuccess("CHANGES 0:0 TABLE bookings").GetField("changes").Elements, 1)
}
