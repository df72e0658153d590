package history

import "maps"

const (
	// maxMessageBytes leaves room for a transport call's encoding.
	maxMessageBytes = 256 << 10
	// recordOverheadBytes bounds the encoding of a Record without its body and key.
	recordOverheadBytes = 256
	// maxRoundCount transfers every retention in full.
	maxRoundCount = 200
)

// Message is both the request and the reply of an exchange.
type Message struct {
	// Versions are the sender's. Records continue the receiver's, and HasMore says that they are incomplete.
	Versions Versions  `json:"versions"`
	Records  []*Record `json:"records,omitempty"`
	HasMore  bool      `json:"has_more,omitempty"`
	// Base holds the versions that Records continue. A receiver that has restarted without them ignores Records.
	Base Versions `json:"base,omitempty"`
	// NeedsAdvice asks a leader to bring its advice records up to date first.
	NeedsAdvice bool `json:"needs_advice,omitempty"`
	// ClusterID is set in a request.
	ClusterID string `json:"cluster_id,omitempty"`
}

// newMessage returns a message for a node with peerVersions. If they are nil, it has no records.
func (s *Store) newMessage(peerVersions Versions) *Message {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	message := &Message{Versions: maps.Clone(s.versions), Base: Versions{}}
	if peerVersions == nil {
		return message
	}
	size := 0
	for _, record := range s.records {
		if record.Sequence <= peerVersions[record.Origin] {
			continue
		}
		size += len(record.Body) + len(record.Key) + recordOverheadBytes
		if size > maxMessageBytes && len(message.Records) > 0 {
			message.HasMore = true
			break
		}
		message.Base[record.Origin] = peerVersions[record.Origin]
		message.Records = append(message.Records, record)
	}
	return message
}

func (s *Store) receiveMessage(message *Message) {
	own := s.newMessage(nil).Versions
	for origin, sequence := range message.Base {
		if own[origin] < sequence {
			return
		}
	}
	s.Merge(message.Records)
}

// Answer returns the reply to a message of Exchange.
func (s *Store) Answer(request *Message) *Message {
	s.receiveMessage(request)
	return s.newMessage(request.Versions)
}

// Exchange makes s and a peer receive each other's records. call passes a message to the peer's Answer. peerVersions
// are the result of the last exchange with that peer, or nil; they usually save a second call.
func (s *Store) Exchange(peerVersions Versions, call func(*Message) (*Message, error)) (Versions, error) {
	request := s.newMessage(peerVersions)
	for range maxRoundCount {
		reply, err := call(request)
		if err != nil {
			return nil, err
		}
		s.receiveMessage(reply)
		peerVersions = reply.Versions
		request = s.newMessage(peerVersions)
		if !reply.HasMore && len(request.Records) == 0 {
			break
		}
	}
	return peerVersions, nil
}
