package transport

import (
	"fmt"
)

// A process that runs from a copy of a member's data directory has that member's ID, name and certificate, and differs
// from it only in its address. So each handshake states the sender's address. That separates a copy from the original,
// and a member that has moved from its former machine. See journal/bugs/f298-copy-dials-the-original.md.

// GetSelf returns this node as its handshakes state it.
func (t *Transport) GetSelf() Peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.self
}

// HasPeer reports whether SetPeers has listed peer, or peer has connected since.
func (t *Transport) HasPeer(peer Peer) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peers[peer.ID] == peer
}

// admitPeer records peer unless its ID belongs to another node, or checkAddress fails. The caller holds t.mutex.
func (t *Transport) admitPeer(peer Peer) error {
	switch known, isKnown := t.peers[peer.ID]; {
	case !isKnown:
		t.peers[peer.ID] = peer
	case known.Name != peer.Name:
		return fmt.Errorf("node ID %d belongs to %q, not to %.64q", peer.ID, known.Name, peer.Name)
	}
	return t.checkAddress(peer)
}

// checkAddress fails if this node knows that the member peer runs at another address. The caller holds t.mutex.
func (t *Transport) checkAddress(peer Peer) error {
	known := t.peers[peer.ID]
	if known.Name != peer.Name || peer.Address == t.getDialAddress(known) {
		return nil
	}
	if peer.Address == known.Address && !known.IsRelocated {
		return nil
	}
	return fmt.Errorf("node %q has the address %.300q, but node %q knows it at %q: either it runs from a copy of the "+
		"data directory, or the two configuration files differ", peer.Name, peer.Address, t.config.Name,
		t.getDialAddress(known))
}
