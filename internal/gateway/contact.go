package gateway

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
)

// A node's own clocks cannot tell how long a request has waited, because they may have stopped with the node. The
// log can. Each call is stamped with the gateway's last contact, the end of the leader's log at a recent reply, and
// the leader refuses a write whose stamp has become old. That covers the wait for credit, the gateway's queues and the
// network.
//
// A request that is still unread in a socket would get a fresh stamp after a pause or a partition. So before the
// gateway adopts a position that is far ahead of the previous one, it has those requests discarded. The first contact
// is the position of the node's store, which precedes every connection. See journal/request-age.md.

// GetContact returns the stamp of a call that arrives now.
func (g *Gateway) GetContact() api.Position { return g.getContact() }

// SetArrivalContact makes Submit stamp the call with contact, the result of GetContact at the call's arrival. A caller
// that holds calls before Submit must use it for each of them: the contact advances meanwhile without a gap. Only the first
// use counts.
func (c *Call) SetArrivalContact(contact api.Position) {
	if !c.hasArrivalContact {
		c.arrivalContact = contact
		c.hasArrivalContact = true
	}
}

func (g *Gateway) stampContact(call *Call) {
	call.Request.Contact = call.arrivalContact
	if !call.hasArrivalContact {
		call.Request.Contact = g.getContact()
	}
}

// updateContact follows a reply batch of the open stream.
func (g *Gateway) updateContact(batch *forward.ReplyBatch) {
	// Each step needs a round trip of its own. Otherwise the replies that accumulated during a pause could cross it
	// in small steps.
	s := &g.stream
	if batch.Contact.Position == (api.Position{}) || batch.Sequenced <= s.contactSequence {
		return
	}
	if g.view.State.History.FindSharedIndex(g.contact) < batch.Contact.StaleIndex {
		g.host.CountEvent("gateway_contact_gap")
		if g.onContactGap != nil {
			g.onContactGap()
		}
	}
	g.contact = batch.Contact.Position
	s.contactSequence = s.sentSequence
	g.hasContact = true
	g.staleIndex = batch.Contact.StaleIndex
}
