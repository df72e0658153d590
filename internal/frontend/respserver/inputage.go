package respserver

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/gateway"
)

var errOldInput = api.Errorf(api.CodeRefused,
	"the command waited behind earlier ones for a quarter of request_id_retention; closing the connection").WithReason(
	api.ErrorClosing)

// inputAge bounds how long a connection's unparsed input has waited because its reader was blocked.
//
// The kernel records no arrival times, but tells how many bytes it holds. So the reader takes a mark: every byte
// beyond markOffset arrived after markTime. Once it has read up to the mark, it takes the next one. A client that
// keeps the socket full for hours therefore has young input, as long as its commands complete.
type inputAge struct {
	// arrivedAfter is zero if the reader has not blocked since the socket was last empty.
	arrivedAfter time.Time
	markTime     time.Time
	markOffset   int64
	// contact and markContact are the gateway's at those two times, or zero if there was none.
	contact, markContact api.Position
}

// recordBlock precedes each wait of the reader.
func (c *connection) recordBlock() {
	a := &c.inputAge
	if a.arrivedAfter.IsZero() {
		now := time.Now()
		*a = inputAge{arrivedAfter: now, markTime: now}
	}
	// A router has a recent contact only once a user has logged in.
	if a.contact == (api.Position{}) && !c.needsAuthentication() {
		a.contact = c.service.GetBackend().GetPublishedContact()
		a.markContact = a.contact
	}
}

// stampArrival makes the age of call run from the time at which its input may have arrived. Only a client's ID can
// have had another attempt meanwhile, and a SINCE makes its age irrelevant.
func (d *dispatcher) stampArrival(call *gateway.Call) {
	a := &d.connection.inputAge
	if service.HasClientID(call) && a.contact != (api.Position{}) && call.Request.Since == (api.Position{}) {
		call.SetArrivalContact(a.contact)
	}
}

// advanceMark runs when every complete command that was read has started, and TLS holds no complete record. That is so
// after a read that has not filled the buffer, and whenever the socket itself is read.
func (a *inputAge) advanceMark(s *socket) {
	if a.arrivedAfter.IsZero() || s.readBytes < a.markOffset {
		return
	}
	now := time.Now()
	unreadBytes := countUnreadBytes(s.descriptor)
	if unreadBytes == 0 {
		*a = inputAge{}
		return
	}
	*a = inputAge{
		arrivedAfter: a.markTime, markTime: now, markOffset: s.readBytes + int64(unreadBytes),
		contact: a.markContact, markContact: s.connection.service.GetBackend().GetPublishedContact(),
	}
}

func (a *inputAge) exceeds(limit time.Duration) bool {
	return !a.arrivedAfter.IsZero() && time.Since(a.arrivedAfter) > limit
}
