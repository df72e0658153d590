package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/base/dial/dnstest"
)

var loopbackIPs = []string{"127.0.0.1"}

// addHostName gives node an address with a host name.
func addHostName(node *mockNode, answer dnstest.Answer) *dnstest.Name {
	name := dnstest.NewName(answer)
	node.address = name.ReplaceHost(node.address)
	return name
}

func TestConnectWaitsForAResolverThatIsSlowerThanDialTimeout(t *testing.T) {
	t.Parallel()
	const dialTimeout = time.Second
	node := startPositionNode(t, nil)
	addHostName(node, dnstest.Answer{IPs: loopbackIPs, Delay: 2 * dialTimeout})
	c := newClient(t, client.Options{DialTimeout: dialTimeout, RetryTimeout: time.Minute}, node)
	require.NoError(t, c.Connect(t.Context()))
}

func TestConnectStopsWaitingForASilentResolver(t *testing.T) {
	t.Parallel()
	node := startPositionNode(t, nil)
	addHostName(node, dnstest.Answer{Release: t.Context().Done()})
	err := newClient(t, client.Options{RetryTimeout: 50 * time.Millisecond}, node).Connect(t.Context())
	require.ErrorIs(t, err, client.ErrRefused)
	require.ErrorContains(t, err, "no answer of DNS within 50ms")
}

func TestFailoverToAnUnusedNodeNeedsNoDNS(t *testing.T) {
	t.Parallel()
	first, second := startConstantNode(t, closeConnection), startConstantNode(t, receiptReply)
	name := addHostName(second, dnstest.Answer{IPs: loopbackIPs})
	// With these options, nothing dials the second node before the failover.
	c := newClient(t, client.Options{ClusterID: "mock", DisableProbes: true}, first, second)
	require.NoError(t, c.Connect(t.Context()))
	require.Eventually(t, func() bool { return name.GetReplyCount() > 0 }, 30*time.Second, time.Millisecond)
	name.SetAnswer(dnstest.Answer{})
	_, err := c.Put(t.Context(), "bookings", "key", []byte("value"))
	require.NoError(t, err)
}

// The former cluster still runs, and the first connection decides which cluster a Client uses for good (F366).
func TestNewClientFollowsAChangedRecordOfASlowResolver(t *testing.T) {
	t.Parallel()
	former := startConstantNode(t, receiptReply)
	name := addHostName(former, dnstest.Answer{IPs: loopbackIPs})
	options := client.Options{DialTimeout: time.Minute}
	require.NoError(t, newClient(t, options, former).Connect(t.Context()))

	name.SetAnswer(dnstest.Answer{IPs: []string{"127.0.0.2"}, Delay: 300 * time.Millisecond})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // Nothing listens at the new address.
	defer cancel()
	_, err := newClient(t, options, former).Put(ctx, "bookings", "key", []byte("value"))
	require.Error(t, err)
	require.Empty(t, former.getCommands())
}

// The record may have changed meanwhile, so only a Client that knows its cluster may use an earlier Client's answer (F936).
func TestNewClientUsesAnEarlierAnswerOnlyWithAClusterID(t *testing.T) {
	t.Parallel()
	for description, outage := range map[string]dnstest.Answer{"silent": {Release: t.Context().Done()}, "failing": {}} {
		t.Run(description, func(t *testing.T) {
			former := startConstantNode(t, receiptReply)
			name := addHostName(former, dnstest.Answer{IPs: loopbackIPs})
			require.NoError(t, newClient(t, client.Options{}, former).Connect(t.Context()))
			name.SetAnswer(outage)

			options := client.Options{DialTimeout: 400 * time.Millisecond, RetryTimeout: time.Second}
			_, err := newClient(t, options, former).Put(t.Context(), "bookings", "key", []byte("value"))
			require.ErrorIs(t, err, client.ErrRefused)
			require.Empty(t, former.getCommands())
			require.NoError(t, newClient(t, client.Options{ClusterID: "mock"}, former).Connect(t.Context()))
		})
	}
}

func TestSecondClientWaitsForAResolverThatIsSlowerThanDialTimeout(t *testing.T) {
	t.Parallel()
	const dialTimeout = time.Second
	node := startPositionNode(t, nil)
	name := addHostName(node, dnstest.Answer{IPs: loopbackIPs})
	require.NoError(t, newClient(t, client.Options{}, node).Connect(t.Context()))
	name.SetAnswer(dnstest.Answer{IPs: loopbackIPs, Delay: 2 * dialTimeout})
	require.NoError(t, newClient(t, client.Options{DialTimeout: dialTimeout, RetryTimeout: time.Minute}, node).Connect(t.Context()))
}
