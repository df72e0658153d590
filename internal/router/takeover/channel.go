// Package takeover moves a router's sockets to another process on the same machine, so that clients notice no restart.
//
//	predecessor                       successor
//	            <── Dial ──
//	            ── Offer, listeners ──>          reaches the cluster, and logs in as each user
//	            <── Ready ──                     accepts connections
//	stops accepting
//	            ── Connection, socket ──>        one for each client, once its commands have been answered
//	closes the channel
//
// Until Ready the predecessor changes nothing, so a successor that fails costs no client anything.
//
//	message = length:u32 json[length]            descriptors accompany the length
//
// See journal/router-takeover.md.
package takeover

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	headerBytes = 4
	// maxMessageBytes fits the largest incomplete command in base64.
	maxMessageBytes    = 64 << 20
	maxDescriptorCount = 3
	dismissalTimeout   = time.Second
)

// ErrSuperseded ends every successor but the first that is ready.
var ErrSuperseded = errors.New("another process has taken over first")

// Channel connects two routers of one operating system user. Send is safe for concurrent use.
type Channel struct {
	connection *net.UnixConn
	// PeerPID identifies the other process.
	PeerPID   int
	sendMutex sync.Mutex
}

// Listen returns the socket on which the router that serves clientAddress waits for a successor.
func Listen(clientAddress *net.TCPAddr) (*net.UnixListener, error) {
	if !isSupported {
		return nil, errors.ErrUnsupported
	}
	return net.ListenUnix("unix", formatAddress(clientAddress))
}

// AdoptListener makes the kernel name this process as the peer of listener's connections, instead of the one that has
// passed it on.
func AdoptListener(listener *net.UnixListener) {
	_ = syscall.Listen(GetDescriptor(listener), syscall.SOMAXCONN) // A failure affects only the text of messages.
}

// formatAddress returns an abstract address, which like a TCP port belongs to the network namespace and needs no file.
func formatAddress(clientAddress *net.TCPAddr) *net.UnixAddr {
	host := "*"
	if clientAddress.IP != nil && !clientAddress.IP.IsUnspecified() {
		host = clientAddress.IP.String()
	}
	return &net.UnixAddr{Net: "unix", Name: fmt.Sprintf("@quorate-router/%s:%d", host, clientAddress.Port)}
}

// Dial returns nil, and no error, if no router serves clientAddress.
func Dial(clientAddress *net.TCPAddr) (*Channel, error) {
	if !isSupported {
		return nil, errors.New("a takeover needs Linux")
	}
	connection, err := net.DialUnix("unix", nil, formatAddress(clientAddress))
	if errors.Is(err, syscall.ECONNREFUSED) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return NewChannel(connection)
}

// NewChannel closes connection and fails unless the peer has this process's user ID. Messages hold passwords.
func NewChannel(connection *net.UnixConn) (*Channel, error) {
	pid, uid, err := getPeerCredentials(connection)
	if err == nil && uid != os.Geteuid() {
		err = fmt.Errorf("process %d has user ID %d, expected %d", pid, uid, os.Geteuid())
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &Channel{connection: connection, PeerPID: pid}, nil
}

// SetDeadline applies to Send and Receive. The zero time removes it.
func (c *Channel) SetDeadline(deadline time.Time) {
	_ = c.connection.SetDeadline(deadline) // On a closed channel the next call fails too.
}

// Close implements io.Closer.
func (c *Channel) Close() error { return c.connection.Close() }

// Dismiss closes the channel of a successor that gets no connections. If cause is ErrSuperseded, it must not serve.
func (c *Channel) Dismiss(cause error) {
	if errors.Is(cause, ErrSuperseded) {
		c.sendDismissal("")
	}
	_ = c.Close()
}

// Refuse closes the channel of a successor that is ready, and that must not serve because of cause.
func (c *Channel) Refuse(cause error) {
	c.sendDismissal(cause.Error())
	_ = c.Close()
}

func (c *Channel) sendDismissal(refusal string) {
	_ = c.connection.SetWriteDeadline(time.Now().Add(dismissalTimeout))
	// It fails if the peer has ended, or lacks a part of the offer.
	_ = c.Send(Connection{IsSuperseded: true, Refusal: refusal})
}

// Send gives the peer message and duplicates of descriptors.
func (c *Channel) Send(message any, descriptors ...int) error {
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	data := append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body...)
	var rights []byte
	if len(descriptors) > 0 {
		rights = syscall.UnixRights(descriptors...)
	}
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	count, _, err := c.connection.WriteMsgUnix(data, rights, nil)
	if err == nil && count < len(data) {
		_, err = c.connection.Write(data[count:])
	}
	return err
}

// Receive decodes the next message, or returns io.EOF after the last. The caller closes the files. There are fewer than
// were sent if this process has reached its open file limit.
func (c *Channel) Receive(message any) (files []*os.File, err error) {
	header, rights := make([]byte, headerBytes), make([]byte, syscall.CmsgSpace(4*maxDescriptorCount))
	count, rightsBytes, _, _, err := c.connection.ReadMsgUnix(header, rights)
	if err != nil {
		return nil, err
	}
	controlMessages, _ := syscall.ParseSocketControlMessage(rights[:rightsBytes]) // The kernel has encoded them.
	for _, controlMessage := range controlMessages {
		descriptors, _ := syscall.ParseUnixRights(&controlMessage)
		for _, descriptor := range descriptors {
			files = append(files, os.NewFile(uintptr(descriptor), "inherited socket"))
		}
	}
	if _, err = io.ReadFull(c.connection, header[count:]); err == nil {
		err = decodeBody(c.connection, binary.LittleEndian.Uint32(header), message)
	}
	if err != nil {
		CloseFiles(files)
		return nil, err
	}
	return files, nil
}

func decodeBody(source io.Reader, length uint32, message any) error {
	if length > maxMessageBytes {
		return fmt.Errorf("a message has %d bytes, expected at most %d", length, maxMessageBytes)
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(source, body); err != nil {
		return err
	}
	return json.Unmarshal(body, message)
}

// CloseFiles closes a result of Receive.
func CloseFiles(files []*os.File) {
	for _, file := range files {
		_ = file.Close()
	}
}

// GetDescriptor returns a descriptor that is valid until socket closes, or -1 if it has.
func GetDescriptor(socket syscall.Conn) int {
	descriptor := -1
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(value uintptr) { descriptor = int(value) })
	}
	return descriptor
}
