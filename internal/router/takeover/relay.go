package takeover

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/frontend/respserver"
)

const (
	relayBufferBytes = 4 << 10
	// lingerTimeout is how long a client may take to close a connection whose last reply has been sent.
	lingerTimeout     = 5 * time.Second
	heartbeatInterval = time.Second
)

var (
	errPaused      = errors.New("the process was paused, so unread requests may be older than the remembered IDs")
	errWriteFailed = errors.New("the destination accepts no more data")
)

// Relay decrypts and encrypts for the successor, because crypto/tls cannot move a session to another process. It uses
// no protocol of the cluster, so it may outlast any number of upgrades.
type Relay struct {
	// maxPause is the age that unread input may reach.
	maxPause time.Duration
	// start sets startTime at the first AddStream.
	start     func()
	startTime time.Time
	// heartbeatAt is a time.Duration since startTime. It stops advancing at a pause of maxPause.
	heartbeatAt atomic.Int64
	streamCount atomic.Int64
	streams     sync.WaitGroup
	// addMutex bounds the descriptors that AddStream holds briefly.
	addMutex sync.Mutex
	// inputContext ends at StopInput.
	inputContext context.Context
	stopInput    context.CancelFunc
}

// NewRelay returns a Relay that passes no more input once ctx has ended for maxPause, or the process was paused for as
// long. The successor notices a pause of the whole machine.
func NewRelay(ctx context.Context, maxPause time.Duration) *Relay {
	r := &Relay{maxPause: maxPause}
	r.inputContext, r.stopInput = context.WithCancel(context.WithoutCancel(ctx))
	r.start = sync.OnceFunc(func() {
		r.startTime = time.Now()
		go r.runHeartbeat(ctx)
	})
	return r
}

func (r *Relay) runHeartbeat(ctx context.Context) {
	for sleep.For(ctx, heartbeatInterval) {
		now := time.Since(r.startTime)
		if r.wasPaused() {
			return
		}
		r.heartbeatAt.Store(int64(now))
	}
}

func (r *Relay) wasPaused() bool {
	return time.Since(r.startTime)-time.Duration(r.heartbeatAt.Load()) > r.maxPause
}

// AddStream calls send with the successor's end of a socket pair. Unless it fails, the Relay closes stream. It ends
// the input instead of passing on bytes that have waited here for maxWait.
func (r *Relay) AddStream(stream respserver.Stream, maxWait time.Duration, send func(descriptor int) error) error {
	r.start()
	r.addMutex.Lock()
	defer r.addMutex.Unlock()
	pair, err := syscall.Socketpair(syscall.AF_UNIX, pairType, 0)
	if err != nil {
		return os.NewSyscallError("socketpair", err)
	}
	defer syscall.Close(pair[1])
	file := os.NewFile(uintptr(pair[0]), "relay socket")
	successor, err := net.FileConn(file)
	_ = file.Close() // The duplicate keeps the socket open.
	if err != nil {
		return err
	}
	if err := send(pair[1]); err != nil {
		return errors.Join(err, successor.Close())
	}
	r.streamCount.Add(1)
	r.streams.Go(func() {
		defer r.streamCount.Add(-1)
		r.copyStreams(stream, successor.(*net.UnixConn), maxWait)
	})
	return nil
}

func (r *Relay) copyStreams(client respserver.Stream, successor *net.UnixConn, maxWait time.Duration) {
	closeBoth := func() { _, _ = client.Close(), successor.Close() }
	defer closeBoth()
	defer context.AfterFunc(r.inputContext, func() { _ = successor.CloseWrite() })()
	inputEnded := make(chan struct{})
	go func() {
		defer close(inputEnded)
		err := r.copyUntilError(timedWriter{client, successor, maxWait}, client)
		if errors.Is(err, errWriteFailed) {
			// The successor reads no more, or not in time, but its last replies may be unread. Unread input would reset the
			// connection.
			_ = successor.CloseWrite()
			err = r.copyUntilError(io.Discard, client)
		}
		if errors.Is(err, io.EOF) {
			_ = successor.CloseWrite()
		} else {
			_ = successor.Close()
		}
	}()
	_ = r.copyUntilError(client, successor)
	_ = client.CloseWrite()
	defer time.AfterFunc(lingerTimeout, closeBoth).Stop()
	<-inputEnded
}

// timedWriter writes the last bytes of source, until they are maxWait old.
type timedWriter struct {
	source     respserver.Stream
	connection *net.UnixConn
	maxWait    time.Duration
}

func (w timedWriter) Write(data []byte) (int, error) {
	_ = w.connection.SetWriteDeadline(w.source.GetArrivalTime().Add(w.maxWait)) // It fails only if the write does.
	return w.connection.Write(data)
}

func (r *Relay) copyUntilError(destination io.Writer, source io.Reader) error {
	buffer := make([]byte, relayBufferBytes)
	for {
		count, readErr := source.Read(buffer)
		if r.wasPaused() {
			return errPaused
		}
		if count > 0 {
			if _, err := destination.Write(buffer[:count]); err != nil {
				return errWriteFailed
			}
		}
		if readErr != nil {
			return readErr
		}
	}
}

// StopInput ends the input of every connection. The successor answers the commands that it has, and then closes it.
func (r *Relay) StopInput() { r.stopInput() }

// CountStreams returns the number of open connections.
func (r *Relay) CountStreams() int { return int(r.streamCount.Load()) }

// Wait returns when every connection has ended, or ctx has. No AddStream may follow or overlap it.
func (r *Relay) Wait(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		r.streams.Wait()
	}()
	<-ctx.Done()
}
