package sim

import (
	"testing"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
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
