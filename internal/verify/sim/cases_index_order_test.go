package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// F647: a resent GET must not miss the row whose unique value has made the next write of its connection conflict.
func TestResentReadDoesNotFollowADuplicateOfItsPipeline(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.createIndex("bookings", "reference")
	s.commitWrite("majority", newReferencePut("bookings", "owner", 1))
	s.queryKeys("bookings", "reference")
	client, session := s.findNode("c3"), new(gateway.Session)
	heal := s.blockChannel("a1", host.ChannelReply)
	read := s.submit(client, session, newGet("bookings", "owner"), nil)
	write := newWrite("majority", newReferencePut("bookings", "other", 1))
	write.ID = api.HashRequestID([]byte("duplicate")) // The leader logs a conflict only under a client's ID.
	duplicate := s.submit(client, session, write, nil)
	s.runFor(100 * time.Millisecond)
	s.commitWrite("majority", newReferencePut("bookings", "owner", 2))
	s.killNodes("a1")
	heal()
	s.requireError(api.CodeConflict, duplicate)
	s.requireError(api.CodeRefused, read)
}

// F647: no reply that the gateway gets names the index.
func TestResentReadDoesNotFollowADuplicateOfADroppedIndex(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("majority", newReferencePut("bookings", "owner", 1))
	s.requireSuccess(s.startCall("c3", newGet("bookings", "owner")))
	client, session := s.findNode("c3"), new(gateway.Session)
	sender := newNodeSet(client)
	heal := s.dropMessages(matchChannels(matchOneWay(^sender, sender), host.ChannelReply))
	release := s.network.addFault(&linkFault{
		matches: matchChannels(matchOneWay(sender, ^sender), host.ChannelRequest), isBuffering: true,
	})
	read := s.submit(client, session, newGet("bookings", "owner"), nil)
	write := newWrite("majority", newReferencePut("bookings", "other", 1))
	write.ID = api.HashRequestID([]byte("duplicate"))
	duplicate := s.submit(client, session, write, nil)
	s.createIndex("bookings", "reference")
	s.queryKeys("bookings", "reference")
	release()
	s.runFor(100 * time.Millisecond)
	s.commitWrite("majority", newReferencePut("bookings", "owner", 2))
	s.proposeOn(s.findLeader(), metadata.Command{
		DropIndex: &metadata.IndexCommand{Table: "bookings", Index: *findIndexDefinition("reference")},
	}, nil)
	s.requireCondition(func() bool { return s.state.FindIndex(s.state.FindTable("bookings").ID, "reference") == nil })
	s.killNodes("a1")
	s.waitForLeader(2)
	heal()
	s.requireError(api.CodeConflict, duplicate)
	s.requireError(api.CodeRefused, read)
}

// F647: the index is created after the order check. The resend must not conflict with a row that the next GET of its
// connection has found absent.
func TestResendDoesNotConflictInAnIndexThatFollowsTheOrderCheck(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.requireSuccess(s.startCall("c3", newGet("bookings", "owner")))
	client, session := s.findNode("c3"), new(gateway.Session)
	s.confineLog("a1")
	write := s.submit(client, session, newWrite("majority", newReferencePut("bookings", "resent", 1)), nil)
	require.False(t, s.requireSuccess(s.submit(client, session, newGet("bookings", "owner"), nil)).Found)
	sender, isResend, hasResent := newNodeSet(client), matchPayload(host.ChannelRequest, "resent"), false
	isRequest := matchChannels(matchOneWay(sender, ^sender), host.ChannelRequest)
	release := s.network.addFault(&linkFault{isBuffering: true, matches: func(m *message) bool {
		hasResent = hasResent || isResend(m)
		return hasResent && isRequest(m)
	}})
	s.killNodes("a1")
	require.NotEqual(t, "c3", s.waitForLeader(2))
	s.requireCondition(func() bool { return hasResent })
	s.commitWrite("majority", newReferencePut("bookings", "owner", 1))
	s.createIndex("bookings", "reference")
	s.queryKeys("bookings", "reference")
	release()
	s.requireError(api.CodeUnknown, write)
}
