package client_test

import (
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/codec/resp"
)

// Special results of a mock's respond function.
const (
	closeConnection = "close"
	sendNothing     = ""
)

const receiptReply = "%8\r\n+position\r\n+3:7\r\n+rule\r\n+ASYNC\r\n+degraded\r\n:1\r\n+reason\r\n+timeout\r\n" +
	"+confirmed_by\r\n+a1,a2\r\n+at_risk\r\n:1\r\n+leader\r\n+a1\r\n+results\r\n*1\r\n:41\r\n"

func formatPositionReply(position string) string {
	return "%2\r\n+position\r\n+" + position + "\r\n+time\r\n:5\r\n"
}

// mockNode is a RESP server that records every command other than CLUSTERID, HELLO and POSITION.
type mockNode struct {
	address  string
	mutex    sync.Mutex
	commands []string
}

func startMockNode(t *testing.T, respond func(command string) string) *mockNode {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	node := &mockNode{address: listener.Addr().String()}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go node.serveConnection(socket, respond)
		}
	}()
	return node
}

// startPositionNode answers POSITION, and passes the other commands to respond.
func startPositionNode(t *testing.T, respond func(command string) string) *mockNode {
	return startMockNode(t, func(command string) string {
		if command == "POSITION" {
			return formatPositionReply("3:1")
		}
		return respond(command)
	})
}

// startConstantNode answers POSITION, and gives reply to the other commands.
func startConstantNode(t *testing.T, reply string) *mockNode {
	return startPositionNode(t, func(string) string { return reply })
}

// startPausedNode answers nothing but the handshake.
func startPausedNode(t *testing.T) *mockNode {
	return startMockNode(t, func(string) string { return sendNothing })
}

func (n *mockNode) serveConnection(socket net.Conn, respond func(string) string) {
	defer func() { _ = socket.Close() }()
	reader := resp.NewReader(socket, 4096)
	for request, err := reader.ReadValue(); err == nil; request, err = reader.ReadValue() {
		var arguments []string
		for _, element := range request.Elements {
			arguments = append(arguments, element.GetText())
		}
		reply := "%0\r\n"
		if command := strings.Join(arguments, " "); command == "CLUSTERID" {
			reply = "+mock\r\n"
		} else if arguments[0] != "HELLO" {
			n.mutex.Lock()
			if command != "POSITION" {
				n.commands = append(n.commands, command)
			}
			n.mutex.Unlock()
			reply = respond(command)
		}
		if reply == closeConnection {
			return
		}
		_, _ = socket.Write([]byte(reply))
	}
}

func (n *mockNode) getCommands() []string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.commands)
}

func newClient(t *testing.T, options client.Options, nodes ...*mockNode) *client.Client {
	for _, node := range nodes {
		options.Addresses = append(options.Addresses, node.address)
	}
	created, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(created.Close)
	return created
}

func (n *mockNode) waitForCommand(t *testing.T) {
	require.Eventually(t, func() bool { return len(n.getCommands()) > 0 }, 10*time.Second, time.Millisecond)
}
