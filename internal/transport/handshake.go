package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/dial"
	"github.com/tervola/quorate/internal/base/nonblocking"
	"github.com/tervola/quorate/internal/base/tlsreload"
	"github.com/tervola/quorate/internal/host"
)

// Peer protocol, version 3. Integers are little-endian. Its framing and handshake are the same in every cluster
// version. Each side first sends one handshake:
//
//	"QRTP" | version u32 | size u32 | hello or helloReply in JSON
//
// A call ends there. Otherwise the dialer sends the offset u64 at which it continues its stream of messages,
// and then that stream. The acceptor sends acknowledgements.
//
//	message:          size u32 | crc32c of the payload u32 | payload
//	acknowledgement:  bytes received of the stream u64
const (
	protocolMagic        = "QRTP"
	protocolVersion      = 3
	handshakeHeaderBytes = 12
	maxHandshakeBytes    = 1 << 20
	messageHeaderBytes   = 8
	offsetBytes          = 8
	// HandshakeTimeout covers three round trips with TLS, and so bounds the distance between two members.
	HandshakeTimeout = 3 * time.Second
)

// ErrRefused reports that the other node answered a handshake or a call with an error.
var ErrRefused = errors.New("refused")

// handshakeHeader starts both handshakes.
type handshakeHeader struct {
	Release api.Release `json:"release"`
}

func (g *handshakeHeader) getHandshakeHeader() *handshakeHeader { return g }

type hello struct {
	handshakeHeader
	ClusterID string       `json:"cluster_id"`
	Settings  string       `json:"settings"`
	From      Peer         `json:"from"`
	To        string       `json:"to"`
	Channel   host.Channel `json:"channel"`
	// StreamID names the stream that the dialer offers to continue, if any.
	StreamID string `json:"stream_id,omitempty"`
	// Request makes the connection a call, which needs only From.Name and To.
	Request []byte `json:"request,omitempty"`
}

type helloReply struct {
	handshakeHeader
	Error    string `json:"error,omitempty"`
	Response []byte `json:"response,omitempty"`
	// StreamID equals hello.StreamID if the acceptor has that stream, of which it has read Offset bytes.
	// Otherwise it names a new stream.
	StreamID string `json:"stream_id,omitempty"`
	Offset   uint64 `json:"offset,omitempty"`
}

type handshake interface{ getHandshakeHeader() *handshakeHeader }

func writeHandshake(writer io.Writer, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	data := binary.LittleEndian.AppendUint32([]byte(protocolMagic), protocolVersion)
	_, err = writer.Write(append(binary.LittleEndian.AppendUint32(data, uint32(len(body))), body...))
	return err
}

// readHandshake also reads that of another protocol version, so that the caller can name the peer and its release.
func readHandshake(reader io.Reader, value handshake) error {
	var header [handshakeHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return fmt.Errorf("read handshake: %w", err)
	}
	version, size := binary.LittleEndian.Uint32(header[4:]), binary.LittleEndian.Uint32(header[8:])
	switch {
	case string(header[:4]) != protocolMagic:
		return errors.New("not the Quorate peer protocol: check the port and that both sides have the same TLS setting")
	case size > maxHandshakeBytes:
		return fmt.Errorf("handshake of %d bytes exceeds the limit of %d", size, maxHandshakeBytes)
	}
	body, err := io.ReadAll(io.LimitReader(reader, int64(size)))
	if err == nil {
		err = json.Unmarshal(body, value)
	}
	if err != nil {
		return fmt.Errorf("read handshake of peer protocol version %d: %w", version, err)
	}
	if version != protocolVersion {
		value.getHandshakeHeader().Release = identifyRelease(version)
	}
	return nil
}

type dialer struct {
	address string
	tls     *tls.Config
	hello   hello
	// onRelease may be nil.
	onRelease func(name string, release api.Release)
}

// outboundConnection has completed its handshake.
type outboundConnection struct {
	socket net.Conn
	// spool wraps socket, and stream is spool or TLS over it.
	spool     *nonblocking.Spool
	stream    net.Conn
	roundTrip time.Duration
	reply     helloReply
}

// close closes the socket without a TLS alert, which could block.
func (c *outboundConnection) close() { _ = c.socket.Close() }

func (d *dialer) dial(ctx context.Context) (_ *outboundConnection, err error) {
	connection := &outboundConnection{}
	options := dial.Options{WrapSocket: func(socket *net.TCPConn) net.Conn {
		connection.socket = socket
		connection.spool = nonblocking.NewSpool(socket)
		return connection.spool
	}}
	if d.tls != nil {
		options.TLS = newPeerTLSConfig(d.tls)
		options.TLS.ServerName = d.hello.To
	}
	connection.stream, err = dial.Open(ctx, d.address, options, func(stream net.Conn) (err error) {
		start := time.Now()
		connection.reply, err = d.exchangeHello(stream)
		connection.roundTrip = time.Since(start)
		return err
	})
	if err != nil {
		return nil, err
	}
	return connection, nil
}

func (d *dialer) exchangeHello(stream net.Conn) (reply helloReply, err error) {
	request := d.hello
	request.Release = api.GetRelease()
	if err := writeHandshake(stream, request); err != nil {
		return reply, err
	}
	if err := readHandshake(stream, &reply); err != nil {
		return reply, err
	}
	if d.onRelease != nil {
		d.onRelease(request.To, reply.Release)
	}
	if err := checkRelease(reply.Release); err != nil {
		return reply, err
	}
	if reply.Error != "" {
		return reply, fmt.Errorf("%w: %s", ErrRefused, reply.Error)
	}
	return reply, nil
}

func newPeerTLSConfig(identity *tls.Config) *tls.Config {
	identity = tlsreload.GetCurrent(identity)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: identity.Certificates, RootCAs: identity.RootCAs,
		ClientCAs: identity.RootCAs, ClientAuth: tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}

// Call sends one non-empty request from caller to target's Config.HandleCall, and returns the response. Unless clusterID
// is empty, a node of another cluster refuses the call. caller needs only a Name; if it has an Address, target checks that
// as for a link. identity is as Config.TLS.
func Call(
	ctx context.Context, identity *tls.Config, clusterID string, caller, target Peer, request []byte,
) ([]byte, error) {
	d := dialer{
		address: target.Address, tls: identity,
		hello: hello{ClusterID: clusterID, From: caller, To: target.Name, Request: request},
	}
	connection, err := d.dial(ctx)
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", target.Name, err)
	}
	connection.close()
	return connection.reply.Response, nil
}

// ReadCaller consumes the handshake of a connection without TLS, and returns the dialer's name and channel.
func ReadCaller(reader io.Reader) (string, host.Channel, error) {
	var request hello
	err := readHandshake(reader, &request)
	return request.From.Name, request.Channel, err
}
