package respserver

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/arrival"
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

// noteBlock precedes each wait of the reader.
func (c *connection) noteBlock() {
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
	call.ArrivedAt = d.readAt
	if !service.HasClientID(call) {
		return
	}
	d.stampSocketWait(call)
	if a.arrivedAfter.IsZero() {
		return
	}
	call.ArrivedAt = min(call.ArrivedAt, max(d.connection.service.ReadClock()-time.Since(a.arrivedAfter), 1))
	if a.contact != (api.Position{}) && call.Request.Since == (api.Position{}) {
		call.SetArrivalContact(a.contact)
	}
}

// stampSocketWait covers the time that call may have spent in the socket, as during a pause of this process.
func (d *dispatcher) stampSocketWait(call *gateway.Call) {
	c := d.connection
	call.ArrivedAt, call.UnreadSince = c.arrivedAfter, c.undatedSince
	if d.isLastInput && !c.isRelayed {
		call.ArrivedAt = c.socket.tracker.MeasureLastByteTime(c.socket.descriptor)
	}
}

// closeIfUndated runs on the loop for a completed call. A relay of release 0.3.0 has no ArrivalMark, so all its input
// counts from the takeover, and a write that was refused for its age would be refused at every retry on this connection.
func (c *connection) closeIfUndated(call *gateway.Call) {
	err := call.Response.Error
	if err != nil && err.Reason == api.ErrorBehind && call.Request.HasArrivalTime && call.UnreadSince != 0 {
		c.CloseAfterReplies()
	}
}

// HasClosed implements gateway.Peer.
func (s *socket) HasClosed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.descriptor < 0 || s.hasInputEnded.Load() || arrival.HasPeerClosed(s.descriptor)
}

// advanceMark runs when every complete command that was read has started, and TLS holds no complete record. That is so
// after a read that has not filled the buffer, and whenever the socket itself is read.
func (a *inputAge) advanceMark(s *socket) {
	if a.arrivedAfter.IsZero() || s.readBytes < a.markOffset {
		return
	}
	now := time.Now()
	unreadBytes := arrival.CountUnreadBytes(s.descriptor)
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
