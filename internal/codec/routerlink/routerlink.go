// Package routerlink defines the protocol between a router and a data node. A link is a client connection that has sent
// ROUTER. It carries a session for each login of the router's clients, and each request has the rights of its session.
// So a router needs no credentials of its own, and one link serves all of its users. See journal/multiplexed-links.md.
//
//	ROUTER max_cluster_version router_id release SHARED      answered with +OK, after which both sides send only messages
//	message = length:u32 kind tag:u64 body[length]
//
// A router of release 0.4.0 omits SHARED, and opens links for each user after AUTH. Such a link has no sessions, and
// its KindState has a whole metadata.State.
package routerlink

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// CommandName starts a link, whose messages have the formats of the cluster's version.
const CommandName = "ROUTER"

// A router offers ProtocolName in its TLS handshake, and the node then asks for its certificate. That of
// `quorate certs --router` has the common name CertificateName.
const ProtocolName, CertificateName = "quorate-router", "router"

// SharedArgument is the last argument of CommandName.
const SharedArgument = "SHARED"

// Version is the first argument of CommandName in this release.
var Version = strconv.Itoa(api.GetRelease().MaxClusterVersion)

const headerBytes = 13

// Kind selects the body of a message.
type Kind uint8

// Kinds, each with the body from the router and the body from the node. An answer repeats the tag.
const (
	// KindBatch has a forward.RequestBatch for the leader, or a forward.ReplyBatch from it, and no tag. The Credential of
	// a request is the ID of its session.
	KindBatch Kind = iota
	// KindLocalRead has the same with one read for the node's own store. EncodeLocalRead builds the answer.
	KindLocalRead
	// KindStatus has a StatusQuery, or a Status, in JSON. It needs no login.
	KindStatus
	// KindProbe makes a round trip to the leader, which checks the session whose ID is the body, unless that is empty. The
	// answer is empty, or the text of an api.Error.
	KindProbe
	// KindState has an Update in JSON. Only the node sends it.
	KindState
	// KindEpochCheck has a forward.EpochCheck, and no tag.
	KindEpochCheck
	// KindLogin has a Login, or a LoginResult, in JSON. It verifies a password, and opens no session.
	KindLogin
	// KindSession opens the session whose ID is the tag, with a Session in JSON. An empty body closes it. It has no
	// answer, and applies to the messages that follow it.
	KindSession
	// KindSubscribe follows the sessions that the router has at the link's start, and starts the Updates. Its tag is the
	// sum of the digests of the tables and the rights that the router has. It has no body.
	KindSubscribe
	kindCount
)

// ProgressTag is the tag of no exchange. A node sends an empty KindProbe with it while a large message is arriving from
// the router or from the leader, because the router's answers wait behind that message.
const ProgressTag = 0

// StatusQuery holds the router's last Status.Contact and Status.SealedContact. Only the second counts without a login.
type StatusQuery struct {
	Contact       api.Position `json:"contact"`
	SealedContact []byte       `json:"sealed_contact"`
}

// Status is what a router needs to choose a node. Without a login it has no Contact or AppliedIndex.
type Status struct {
	NodeName string `json:"node"`
	IsLeader bool   `json:"is_leader"`
	// IsAuthorized says that the link may send requests.
	IsAuthorized bool `json:"is_authorized"`
	// AdmitsAnonymous says that it may send them without a session.
	AdmitsAnonymous bool `json:"admits_anonymous,omitempty"`
	// HasContact says that the node reaches a leader. Contact is then a recent end of its log.
	HasContact bool         `json:"has_contact"`
	Contact    api.Position `json:"contact"`
	// SealedContact is Contact in an opaque form, which needs no login. It is nil in a cluster without users.
	SealedContact []byte `json:"sealed_contact"`
	// HasGap says that Contact is so far ahead of the query's that the router's unread requests may be too old.
	HasGap       bool   `json:"has_gap"`
	AppliedIndex uint64 `json:"applied_index"`
	// UnixMicros is the cluster's time, or 0 if the node does not know it.
	UnixMicros int64 `json:"time_us,omitempty"`
	// WriteOutage, unless empty, says why writes cannot commit.
	WriteOutage string `json:"write_outage"`
	// MaxClientDelay is how long a client may be cut off, and how long its write may wait unread.
	MaxClientDelay time.Duration `json:"max_client_delay_ns"`
	// MaxUnstampedWait is how long input may wait where it gets no contact.
	MaxUnstampedWait time.Duration `json:"max_unstamped_wait_ns,omitempty"`
}

// Header precedes a body of BodyBytes.
type Header struct {
	BodyBytes int
	Kind      Kind
	Tag       uint64
}

// AppendMessage appends a header and body.
func AppendMessage(buffer []byte, kind Kind, tag uint64, body []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(body)))
	buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(kind)), tag)
	return append(buffer, body...)
}

// AppendEncoded is AppendMessage for the body that appendBody appends.
func AppendEncoded(buffer []byte, kind Kind, appendBody func(buffer []byte) []byte) []byte {
	start := len(buffer)
	buffer = appendBody(AppendMessage(buffer, kind, 0, nil))
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-headerBytes))
	return buffer
}

// ReadHeader reads and validates the next header.
func ReadHeader(reader *bufio.Reader) (Header, error) {
	data, err := reader.Peek(headerBytes)
	if err != nil {
		return Header{}, err
	}
	length, kind := binary.LittleEndian.Uint32(data), Kind(data[4])
	if length > host.MaxMessageBytes || kind >= kindCount {
		return Header{}, fmt.Errorf("invalid message of kind %d with %d bytes on a router's link", kind, length)
	}
	header := Header{int(length), kind, binary.LittleEndian.Uint64(data[5:])}
	_, err = reader.Discard(headerBytes)
	return header, err
}

// ReadBody returns the body that follows h in a new buffer.
func (h Header) ReadBody(reader io.Reader) ([]byte, error) {
	body := make([]byte, h.BodyBytes)
	_, err := io.ReadFull(reader, body)
	return body, err
}
