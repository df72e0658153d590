package takeover

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newSocketPair(t *testing.T) (pair [2]*net.UnixConn) {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, pairType, 0)
	require.NoError(t, err)
	for index, descriptor := range descriptors {
		pair[index] = openSocket(t, os.NewFile(uintptr(descriptor), "socket"))
	}
	return pair
}

func openSocket(t *testing.T, file *os.File) *net.UnixConn {
	defer file.Close()
	connection, err := net.FileConn(file)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection.(*net.UnixConn)
}

func TestDescriptorsStayWithTheirMessages(t *testing.T) {
	pair, payload := newSocketPair(t), newSocketPair(t)
	sender, receiver := &Channel{connection: pair[0]}, &Channel{connection: pair[1]}
	sizes := []int{0, 1, 3 << 20, 5, 70_000, 0}
	go func() {
		defer sender.Close()
		for index, size := range sizes {
			descriptor := GetDescriptor(payload[0])
			_ = sender.Send(make([]byte, size), []int{descriptor, descriptor}[:index%3]...)
		}
	}()
	for index, size := range sizes {
		var message []byte
		files, err := receiver.Receive(&message)
		require.NoError(t, err)
		require.Len(t, files, index%3)
		require.Equal(t, size, len(message))
		CloseFiles(files)
	}
	_, err := receiver.Receive(new([]byte))
	require.ErrorIs(t, err, io.EOF)
}

// promptStream has no input that waits before it is read.
type promptStream struct{ *net.UnixConn }

func (promptStream) GetArrivalTime() time.Time { return time.Now() }

func addStream(t *testing.T, relay *Relay, client *net.UnixConn) (successor *net.UnixConn) {
	require.NoError(t, relay.AddStream(promptStream{client}, relay.maxPause, func(descriptor int) error {
		duplicate, err := syscall.Dup(descriptor)
		successor = openSocket(t, os.NewFile(uintptr(duplicate), "socket"))
		return err
	}))
	return successor
}

func TestRelayPassesRepliesAfterTheSuccessorHasStoppedReading(t *testing.T) {
	relay, client := NewRelay(t.Context(), time.Hour), newSocketPair(t)
	successor := addStream(t, relay, client[1])
	require.NoError(t, successor.CloseRead())
	require.NoError(t, client[0].SetDeadline(time.Now().Add(time.Minute)))
	_, err := client[0].Write(make([]byte, 4<<20)) // It exceeds the socket's buffer, so the relay has tried to pass it on.
	require.NoError(t, err)
	_, err = successor.Write([]byte("receipt"))
	require.NoError(t, errors.Join(err, successor.Close()))
	replies, err := io.ReadAll(client[0])
	require.NoError(t, err)
	require.Equal(t, "receipt", string(replies))
}

func TestRelayPassesNoInputAfterAPause(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // No heartbeat changes heartbeatAt.
	relay, client := NewRelay(ctx, time.Hour), newSocketPair(t)
	successor := addStream(t, relay, client[1])
	_, err := client[0].Write([]byte("young"))
	require.NoError(t, err)
	_, err = io.ReadFull(successor, make([]byte, len("young")))
	require.NoError(t, err)

	relay.heartbeatAt.Store(int64(-2 * time.Hour))
	_, err = client[0].Write([]byte("old"))
	require.NoError(t, err)
	remainder, err := io.ReadAll(successor)
	require.NoError(t, err)
	require.Empty(t, remainder)
	relay.Wait(t.Context())
	require.Zero(t, relay.CountStreams())
}

func FuzzDecodeBody(f *testing.F) {
	f.Add([]byte("\x1b\x00\x00\x00" + `{"input":"YQ==","login":{}}`))
	f.Add([]byte("\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, input []byte) {
		if len(input) < headerBytes {
			return
		}
		length, body := binary.LittleEndian.Uint32(input), input[headerBytes:]
		if decodeBody(bytes.NewReader(body), length, new(Connection)) == nil {
			require.LessOrEqual(t, int(length), len(body))
		}
	})
}

func TestChannelRefusesAnotherUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can create a socket with another user ID")
	}
	const otherUserID, unchangedID = 65534, ^uintptr(0)
	var descriptors [2]int
	created := make(chan error)
	go func() {
		runtime.LockOSThread() // Only this thread changes its user ID, and it ends with the goroutine.
		_, _, errno := syscall.RawSyscall(syscall.SYS_SETRESUID, unchangedID, otherUserID, unchangedID)
		var err error = errno
		if errno == 0 {
			descriptors, err = syscall.Socketpair(syscall.AF_UNIX, pairType, 0)
		}
		created <- err
	}()
	require.NoError(t, <-created)
	peer := openSocket(t, os.NewFile(uintptr(descriptors[1]), "socket"))
	_, err := NewChannel(openSocket(t, os.NewFile(uintptr(descriptors[0]), "socket")))
	require.ErrorContains(t, err, "has user ID 65534, expected 0")
	received, err := io.ReadAll(peer)
	require.NoError(t, err)
	require.Empty(t, received)
}

func TestRelayEndsInputThatTheSuccessorLeavesUnread(t *testing.T) {
	const inputBytes = 4 << 20
	relay, client := NewRelay(t.Context(), 3*time.Second), newSocketPair(t)
	successor := addStream(t, relay, client[1])
	require.NoError(t, client[0].SetDeadline(time.Now().Add(time.Minute)))
	_, err := client[0].Write(make([]byte, inputBytes)) // It returns once the relay has given up.
	if err == nil {
		require.NoError(t, client[0].CloseWrite())
	}
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	input, _ := io.ReadAll(successor)
	require.Less(t, len(input), inputBytes)
}
