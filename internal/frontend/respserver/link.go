package respserver

import (
	"crypto/x509"
	"io"
	"time"

	"github.com/tervola/quorate/internal/base/tlsinput"
	"github.com/tervola/quorate/internal/frontend/linkserver"
	"github.com/tervola/quorate/internal/frontend/service"
)

// runRouter gives the connection to the link server, on the reader's goroutine, until it ends.
func runRouter(d *dispatcher, _ service.Access, arguments [][]byte) ([]byte, error) {
	c := d.connection
	if c.server.config.Links == nil {
		return nil, linkserver.ErrNoRouter
	}
	return nil, c.server.config.Links.ServeLink(c.accepted, c.identity, arguments, func() linkserver.Conn {
		d.addReply(newOKReply(), nil)
		d.prepareToBlock()
		c.waitForReplies(0)
		c.isLink.Store(true)
		c.socket.readMode = readBlocking
		d.closeConnection()
		return &linkConn{Reader: c.stream, connection: c}
	})
}

// linkConn implements linkserver.Conn.
type linkConn struct {
	io.Reader
	connection *connection
	pacer      inputPacer
}

func (l *linkConn) SetReadDeadline(deadline time.Time) error {
	return l.connection.socket.SetReadDeadline(deadline)
}

func (l *linkConn) GetPeerCertificates() []*x509.Certificate {
	if secure, isTLS := l.connection.stream.(*tlsinput.Conn); isTLS {
		return secure.ConnectionState().PeerCertificates
	}
	return nil
}

func (l *linkConn) Send(data []byte) {
	c := l.connection
	_, err := c.stream.Write(data)
	exceedsBudget := c.socket.backlogBytes.Load() > maxBacklogBytes && !c.addOutputBytes(0)
	if err != nil || exceedsBudget {
		c.abort()
	}
}

func (l *linkConn) WaitForOutput() {
	if c := l.connection; c.socket.backlogBytes.Load() > maxBacklogBytes || c.service.Output.IsExceeded() {
		c.socket.waitForEmptyBacklog()
	}
}

func (l *linkConn) PaceInput(user string, byteCount int) error {
	l.pacer.user = user
	return l.pacer.paceRead(l.connection.context, l.connection, byteCount)
}

func (l *linkConn) Abort() { l.connection.abort() }
