package bench

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/resp"
)

// pausedSuffix ends the name of an input whose two runs have a paused replica.
const pausedSuffix = ", one replica paused"

// input is a group of clients that try to exhaust one resource. Each reconnects whenever its connection ends.
type input struct {
	name            string
	connectionCount int
	getAddress      func(*interference) string
	runClient       inputClient
}

// inputClient uses one connection, until it fails.
type inputClient func(t *interference, socket *plainConnection) error

// commandBuilder returns the next command of an inputClient.
type commandBuilder func(*interference) []string

func getClientAddress(t *interference) string { return t.entry.ClientAddress }
func getHTTPAddress(t *interference) string   { return t.entry.HTTPAddress }
func getPeerAddress(t *interference) string   { return t.peerAddress }

// startClients returns once each client has tried to connect. The clients end with ctx.
func (i input) startClients(ctx context.Context, t *interference, clients *sync.WaitGroup) {
	const reconnectDelay = time.Second
	for range i.connectionCount {
		socket, err := dialPlain(ctx, i.getAddress(t))
		clients.Go(func() {
			for ; ctx.Err() == nil; socket, err = dialPlain(ctx, i.getAddress(t)) {
				if err == nil {
					_ = i.runClient(t, socket) // The node may refuse these clients.
					_ = socket.Close()
				}
				sleep.For(ctx, reconnectDelay)
			}
		})
	}
}

// sendOnce returns a client that logs in as user unless that is empty, sends text, and discards any reply.
func sendOnce(user string, getText func(*interference) string) inputClient {
	return func(t *interference, socket *plainConnection) error {
		err := socket.logIn(user)
		if err == nil {
			_, err = io.WriteString(socket, getText(t))
		}
		if err == nil {
			_, err = io.Copy(io.Discard, socket)
		}
		return err
	}
}

// pipelineCommands returns a client that keeps depth commands unanswered, whatever the replies.
func pipelineCommands(user string, depth int, buildCommand commandBuilder) inputClient {
	return func(t *interference, socket *plainConnection) error {
		if err := socket.logIn(user); err != nil {
			return err
		}
		// The writer has its own goroutine, because the node stops reading while replies wait in the socket.
		answered := make(chan struct{}, depth)
		defer close(answered)
		go func() {
			for sentCount, isOpen := 1, true; isOpen && socket.sendCommand(buildCommand(t)) == nil; sentCount++ {
				if sentCount >= depth {
					_, isOpen = <-answered
				}
			}
		}()
		for source := bufio.NewReaderSize(socket, 32<<10); ; answered <- struct{}{} {
			isError, err := discardReply(source)
			if err != nil {
				return err
			}
			t.countReply(isError)
		}
	}
}

// repeatCommand returns a client that sends one command after another, whatever the replies.
func repeatCommand(user string, buildCommand commandBuilder) inputClient {
	return pipelineCommands(user, 1, buildCommand)
}

// repeatRequest is repeatCommand for HTTP.
func repeatRequest(text string) inputClient {
	return func(t *interference, socket *plainConnection) error {
		for source := bufio.NewReader(socket); ; {
			if _, err := io.Copy(socket, strings.NewReader(text)); err != nil {
				return err
			}
			response, err := http.ReadResponse(source, nil)
			if err != nil {
				return err
			}
			_, err = io.Copy(io.Discard, response.Body)
			if err = cmp.Or(err, response.Body.Close()); err != nil {
				return err
			}
			t.countReply(response.StatusCode != http.StatusOK)
		}
	}
}

// readSlowly returns a client that keeps its socket full of copies of a request, and reads 4 KiB of the replies in
// each readInterval. With 0 it never reads.
func readSlowly(user string, readInterval time.Duration, getRequest func(*interference) string) inputClient {
	const copyCount, readBytes = 1000, 4 << 10
	return func(t *interference, socket *plainConnection) error {
		if err := socket.logIn(user); err != nil {
			return err
		}
		if readInterval > 0 {
			go func() {
				buffer := make([]byte, readBytes)
				for err := error(nil); err == nil; time.Sleep(readInterval) {
					_, err = socket.Read(buffer)
				}
			}()
		}
		for text := strings.Repeat(getRequest(t), copyCount); ; {
			if _, err := io.WriteString(socket, text); err != nil {
				return err
			}
		}
	}
}

func useText(text string) func(*interference) string {
	return func(*interference) string { return text }
}

func useCommand(arguments ...string) commandBuilder {
	return func(*interference) []string { return arguments }
}

func encodeCommand(buildCommand commandBuilder) func(*interference) string {
	return func(t *interference) string { return string(resp.AppendCommand(nil, buildCommand(t)...)) }
}

func formatPost(user, operation string, declaredBytes int, body string) string {
	credentials := base64.StdEncoding.EncodeToString([]byte(user + ":" + testPassword))
	return fmt.Sprintf(
		"POST /v1/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Basic %s\r\nContent-Length: %d\r\n\r\n%s",
		operation, credentials, declaredBytes, body)
}
