package clientlistener

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/flow/fairshare"
)

// 1,000 requests a second pass a gate. A flood would otherwise reconnect as fast as it is answered.
const gateSlotCount, gateInterval = 8, 8 * time.Millisecond

// healthCheckPattern matches the requests that take turns with all others, so that a flood of scrapes delays none.
var healthCheckPattern = regexp.MustCompile(`^(GET|HEAD) /(healthz|readyz)`)

var errRequestSize = errors.New("the HTTP request is too large, or does not state its length")

// RequestGate is a net.Listener that returns a connection only once its first HTTP request has arrived whole. Until
// then the connection costs a small stack and the bytes that it has sent, a fraction of its cost in an http.Server.
// That server must close the connection after its reply unless it has authenticated the client, since a second request
// does not pass the gate. Likewise a request to the API passes with its header alone if its body cannot wait in the gate,
// and the server must end it soon if it has no valid login.
type RequestGate struct {
	net.Listener
	maxRequestBytes int
	timeout         time.Duration
	queue           fairshare.Queue
	// ctx ends at Close. complete and failures carry the results of Accept.
	ctx      context.Context
	cancel   context.CancelFunc
	complete chan net.Conn
	failures chan error
}

// NewRequestGate closes each connection of listener whose request exceeds maxRequestBytes or takes longer than timeout.
func NewRequestGate(listener net.Listener, maxRequestBytes int, timeout time.Duration) *RequestGate {
	g := &RequestGate{
		Listener: listener, maxRequestBytes: maxRequestBytes, timeout: timeout,
		queue:    fairshare.Queue{SlotCount: gateSlotCount, MinHoldTime: gateInterval},
		complete: make(chan net.Conn), failures: make(chan error),
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	go g.acceptConnections()
	return g
}

// Accept implements net.Listener.
func (g *RequestGate) Accept() (net.Conn, error) {
	select {
	case connection := <-g.complete:
		return connection, nil
	case err := <-g.failures:
		return nil, err
	case <-g.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener. A connection that is still in the gate ends at its timeout at the latest.
func (g *RequestGate) Close() error {
	g.cancel()
	return g.Listener.Close()
}

// acceptConnections leaves the backoff after an error to the caller of Accept. If only the inner listener is closed,
// Accept reports that after the connections that are in the gate.
func (g *RequestGate) acceptConnections() {
	var admissions sync.WaitGroup
	for {
		connection, err := g.Listener.Accept()
		if err == nil {
			admissions.Go(func() { g.admitConnection(connection) })
			continue
		}
		if errors.Is(err, net.ErrClosed) {
			admissions.Wait()
		}
		select {
		case g.failures <- err:
		case <-g.ctx.Done():
			return
		}
	}
}

func (g *RequestGate) admitConnection(connection net.Conn) {
	_ = connection.SetDeadline(time.Now().Add(g.timeout)) // If it fails, so does the read.
	request, err := readRequest(connection, g.maxRequestBytes)
	if err != nil || connection.SetDeadline(time.Time{}) != nil || g.waitForTurn(connection, request) != nil {
		_ = connection.Close()
		return
	}
	select {
	case g.complete <- &replayedConnection{connection, io.MultiReader(bytes.NewReader(request), connection)}:
	case <-g.ctx.Done():
		_ = connection.Close()
	}
}

func (g *RequestGate) waitForTurn(connection net.Conn, request []byte) error {
	ctx, cancel := context.WithTimeout(g.ctx, g.timeout)
	defer cancel()
	owner := fairshare.Owner{Address: fairshare.ParseAddress(connection.RemoteAddr().String())}
	owner.User = string(healthCheckPattern.Find(request))
	release, err := g.queue.Acquire(ctx, owner)
	if err == nil {
		release()
	}
	return err
}

// readRequest returns all that it has read of source: a whole request or a malformed header, and perhaps more.
func readRequest(source io.Reader, maxBytes int) (_ []byte, err error) {
	var data []byte
	defer func() {
		if err != nil {
			recycleRequestBuffer(data)
		}
	}()
	// expectedBytes is 0 until the header has ended.
	for expectedBytes := 0; expectedBytes == 0 || len(data) < expectedBytes; {
		if len(data) == maxBytes {
			return nil, errRequestSize
		}
		if len(data) == cap(data) {
			data = growRequestBuffer(data, maxBytes)
		}
		searchIndex := max(len(data)-len("\n\r"), 0)
		count, err := source.Read(data[len(data):min(cap(data), maxBytes)])
		if count == 0 && err != nil {
			return nil, err
		}
		data = data[:len(data)+count]
		if expectedBytes == 0 && hasEmptyLine(data[searchIndex:]) {
			if expectedBytes, err = measureRequest(data, maxBytes); err != nil {
				return nil, err
			}
		}
	}
	return data, nil
}

func hasEmptyLine(data []byte) bool {
	return bytes.Contains(data, []byte("\n\r\n")) || bytes.Contains(data, []byte("\n\n"))
}

// IsAPIRequest reports whether request is for the database, and not for monitoring.
func IsAPIRequest(request *http.Request) bool { return strings.HasPrefix(request.URL.Path, "/v1/") }

// measureRequest returns how much must arrive of the request whose header is in data.
func measureRequest(data []byte, maxBytes int) (int, error) {
	source := bytes.NewReader(data)
	buffered := bufio.NewReaderSize(source, len(data))
	request, parseErr := http.ReadRequest(buffered)
	headerBytes := len(data) - source.Len() - buffered.Buffered()
	if parseErr != nil {
		return len(data), nil // The server explains the error, without a further read.
	}
	switch isTooLarge := request.ContentLength < 0 || request.ContentLength > int64(maxBytes-headerBytes); {
	case (isTooLarge || request.Header.Get("Expect") != "") && IsAPIRequest(request):
		return headerBytes, nil
	case isTooLarge:
		return 0, errRequestSize
	default:
		return headerBytes + int(request.ContentLength), nil
	}
}

// replayedConnection starts with the bytes that the gate has read.
type replayedConnection struct {
	net.Conn
	input io.Reader
}

// NetConn returns the connection of the gate's listener.
func (c *replayedConnection) NetConn() net.Conn { return c.Conn }

func (c *replayedConnection) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
