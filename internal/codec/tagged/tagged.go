// Package tagged defines the protocol between a router and a data node. It runs on an ordinary client connection, with
// the rights of the user who has authenticated there, so a router needs no credentials of its own.
//
//	request = TAGGED header command          three bulk strings; command is a whole RESP command
//	reply   = tag reply                      an array of an integer, and a whole RESP reply as a bulk string
//	header  = version protocol tag session route_id route_epoch route_index contact origin since id
//
// Replies come in any order. A command is one that goes through the node's gateway, or RETIRE or STATUS.
package tagged

import (
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/resp"
)

// Names of commands.
const (
	CommandName = "TAGGED"
	// RetireName makes the leader refuse the requests of Header.Route from now on. Its reply is that of POSITION.
	RetireName = "RETIRE"
	// StatusName is answered by the node itself, also without authentication. Its reply is a Status in JSON.
	StatusName = "STATUS"
)

const (
	formatVersion = 2
	// lengthDigits is the width of a reply's length, which is known only once the reply has been encoded.
	lengthDigits = 8
)

// Header holds what a router adds to a client's command.
type Header struct {
	// Tag is not 0.
	Tag uint64
	// Session is shared by the commands that must be sequenced in order.
	Session uint64
	// Protocol selects the encoding of the reply.
	Protocol resp.Protocol
	// Route, Contact and Origin are as in api.Request. STATUS has a Route if the router sends its commands here.
	Route   api.Route
	Contact api.Position
	Origin  uint32
	// Since and ID apply to a command that has none of its own.
	Since api.Position
	ID    []byte
}

// Status is what a router needs to choose a node. Without authentication it has no Contact, AppliedIndex, RouteCount
// or Addresses.
type Status struct {
	NodeName string `json:"node"`
	IsLeader bool   `json:"is_leader"`
	// IsAuthorized says that the connection may send commands.
	IsAuthorized bool `json:"is_authorized"`
	// MaxCommandBytes, unless 0, is the lower limit of a user without a write right.
	MaxCommandBytes int `json:"max_command_bytes"`
	// HasContact says that the node reaches a leader. Contact is then a recent end of its log.
	HasContact bool         `json:"has_contact"`
	Contact    api.Position `json:"contact"`
	// SealedContact replaces Contact without authentication. It is opaque, and returns in the Header.ID of a STATUS.
	SealedContact []byte `json:"sealed_contact"`
	// HasGap says that Contact is so far ahead of Header.Contact that the router's unread requests may be too old.
	HasGap       bool   `json:"has_gap"`
	AppliedIndex uint64 `json:"applied_index"`
	// WriteOutage, unless empty, says why writes cannot commit.
	WriteOutage string `json:"write_outage"`
	// RouteCount is the number of this user's connections whose last STATUS had a Route.
	RouteCount int `json:"route_count"`
	// MaxClientDelay is how long a client may be cut off, and how long its write may wait unread.
	MaxClientDelay time.Duration `json:"max_client_delay_ns"`
	// Addresses holds the client addresses of the data nodes.
	Addresses []string `json:"addresses"`
}

// AppendRequest appends command, which is encoded in RESP, with its header.
func AppendRequest(buffer []byte, header *Header, command []byte) []byte {
	fields := append(make([]byte, 0, 160), formatVersion, byte(header.Protocol))
	fields = wire.AppendUint(wire.AppendUint(fields, header.Tag), header.Session)
	fields = wire.AppendUint(wire.AppendFixed64(fields, header.Route.ID), header.Route.Epoch)
	fields = wire.AppendUint(fields, header.Route.Index)
	fields = wire.AppendUint(wire.AppendPosition(fields, header.Contact), uint64(header.Origin))
	fields = wire.AppendBytes(wire.AppendPosition(fields, header.Since), header.ID)
	buffer = resp.AppendBulk(resp.AppendArrayHeader(buffer, 3), CommandName)
	return resp.AppendBulk(resp.AppendBulk(buffer, fields), command)
}

// DecodeHeader validates a header. The result aliases data.
func DecodeHeader(data []byte) (Header, error) {
	reader := wire.NewReader(data)
	version := reader.Byte()
	if version != formatVersion {
		return Header{}, fmt.Errorf("the router's protocol version is %d, expected %d", version, formatVersion)
	}
	header := Header{
		Protocol: resp.Protocol(reader.Byte()), Tag: reader.Uint(), Session: reader.Uint(),
		Route:   api.Route{ID: reader.Fixed64(), Epoch: reader.Uint(), Index: reader.Uint()},
		Contact: reader.Position(), Origin: uint32(reader.Uint()), Since: reader.Position(), ID: reader.OptionalBytes(),
	}
	isProtocolKnown := header.Protocol == resp.RESP2 || header.Protocol == resp.RESP3
	if reader.Err() != nil || !isProtocolKnown || header.Tag == 0 || len(header.ID) > api.MaxRequestIDBytes {
		return Header{}, fmt.Errorf("the header of %s is malformed", CommandName)
	}
	return header, nil
}

// StartReply appends what precedes the reply for tag. Append the reply, and then call FinishReply with start.
func StartReply(buffer []byte, tag uint64) (extended []byte, start int) {
	buffer = resp.AppendInteger(resp.AppendArrayHeader(buffer, 2), int64(tag))
	buffer = append(buffer, "$00000000\r\n"...)
	return buffer, len(buffer)
}

// FinishReply ends the reply that begins at offset start.
func FinishReply(buffer []byte, start int) []byte {
	digits := buffer[start-2-lengthDigits : start-2]
	for i, length := lengthDigits-1, len(buffer)-start; length > 0; i, length = i-1, length/10 {
		digits[i] = '0' + byte(length%10)
	}
	return append(buffer, '\r', '\n')
}

// DecodeReply returns the parts of a tagged reply. An error reply without a tag becomes the error.
func DecodeReply(value resp.Value) (tag uint64, reply []byte, err error) {
	switch {
	case value.Type == resp.TypeError:
		return 0, nil, api.ParseAttemptError(value.GetText())
	case len(value.Elements) != 2 || len(value.Elements[1].Bytes) < len("_\r\n"):
		return 0, nil, fmt.Errorf("%w: expected a tag and a reply", resp.ErrProtocol)
	default:
		return uint64(value.Elements[0].Integer), value.Elements[1].Bytes, nil
	}
}

// FindError returns the error that a reply of DecodeReply encodes, or nil.
func FindError(reply []byte) *api.Error {
	if reply[0] != '-' {
		return nil
	}
	return api.ParseError(string(reply[1 : len(reply)-2]))
}
