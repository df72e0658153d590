package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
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

// The users of the mode "inputs" share a password and, on loopback, an address.
const (
	password = "interfacebench"
	// mainUser runs the main job and the probes. writerUser has the write right, and unprivilegedUser has none.
	mainUser, writerUser, unprivilegedUser = "main", "writer", "powerless"
	// readerUser has only the read right.
	readerUser                             = "reader"
	idleTable, probeTable, largeProbeTable = "idle", "probe", "largeprobe"
)

// pausedSuffix ends the name of an input whose two runs have a paused replica.
const pausedSuffix = ", one replica paused"

// input is a group of clients that try to exhaust one resource. Each reconnects whenever its connection ends.
type input struct {
	name            string
	connectionCount int
	getAddress      func(*inputTarget) string
	// runClient uses one connection, until it fails.
	runClient func(t *inputTarget, socket *connection) error
}

func getClientAddress(t *inputTarget) string { return t.entry.ClientAddress }
func getHTTPAddress(t *inputTarget) string   { return t.entry.HTTPAddress }
func getPeerAddress(t *inputTarget) string   { return t.peerAddress }

// sendAndHold returns a client that logs in as user unless that is empty, sends text, and discards any reply.
func sendAndHold(user string, getText func(*inputTarget) string) func(*inputTarget, *connection) error {
	return func(t *inputTarget, socket *connection) error {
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

// repeatCommand returns a client that sends one command after another, whatever the replies.
func repeatCommand(user string, buildCommand func(*inputTarget) []string) func(*inputTarget, *connection) error {
	return func(t *inputTarget, socket *connection) error {
		err := socket.logIn(user)
		for source := bufio.NewReader(socket); err == nil; {
			if err = socket.sendCommand(buildCommand(t)); err == nil {
				_, err = discardReply(source)
			}
		}
		return err
	}
}

// repeatRequest is repeatCommand for HTTP.
func repeatRequest(getText func(*inputTarget) string) func(*inputTarget, *connection) error {
	return func(t *inputTarget, socket *connection) error {
		for source := bufio.NewReader(socket); ; {
			if _, err := io.Copy(socket, strings.NewReader(getText(t))); err != nil {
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
		}
	}
}

func (c *connection) logIn(user string) error {
	if user == "" {
		return nil
	}
	return c.runCommand("AUTH", user, password)
}

func useText(text string) func(*inputTarget) string { return func(*inputTarget) string { return text } }

func useCommand(arguments ...string) func(*inputTarget) []string {
	return func(*inputTarget) []string { return arguments }
}

func formatPost(user, operation string, declaredBytes int, body string) string {
	credentials := base64.StdEncoding.EncodeToString([]byte(user + ":" + password))
	return fmt.Sprintf(
		"POST /v1/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Basic %s\r\nContent-Length: %d\r\n\r\n%s",
		operation, credentials, declaredBytes, body)
}

func formatEmptyOperations(user string) string {
	body := `{"operations":[` + strings.Repeat("{},", 9_000_000) + "{}]}"
	return formatPost(user, "txn", len(body), body)
}

// formatAwaits returns AWAITs with distinct scopes that need the paused replica.
func formatAwaits(t *inputTarget) string {
	var text []byte
	for range 39 {
		scope := fmt.Sprintf("ALL CLUSTER ABORT ON (timeout=%dms)", 50_000+t.serial.Add(1)%10_000)
		text = resp.AppendCommand(text, "AWAIT", t.position, "SCOPE", scope)
	}
	return string(text)
}

func buildWrongLogin(name string) func(*inputTarget) []string {
	return func(*inputTarget) []string { return []string{"AUTH", cmp.Or(name, rand.Text()), rand.Text()} }
}

func buildIdleChanges(t *inputTarget) []string {
	return []string{"CHANGES", t.position, "TABLE", idleTable, "BLOCK", "30000"}
}

func followBusyTable(t *inputTarget, socket *connection) error {
	err := socket.logIn(writerUser)
	for cursor := t.position; err == nil; {
		cursor, err = socket.readChanges(cursor, "events")
	}
	return err
}

// listInputs takes the number of connections that exceeds a node's descriptors.
func listInputs(excessCount int) []input {
	silence, metrics := sendAndHold("", useText("")), "GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n"
	longArgument := `{"name": "` + strings.Repeat("t", 8000) + `"}`
	partialValue := strings.Repeat("v", 8<<20)
	return []input{
		{"Idle HTTP connections", excessCount, getHTTPAddress, silence},
		{"Idle RESP connections", excessCount, getClientAddress, silence},
		{"Idle peer connections", 1100, getPeerAddress, silence},
		{"Idle connections of one user", excessCount, getClientAddress, sendAndHold(writerUser, useText(""))},
		{"Incomplete HTTP headers", excessCount, getHTTPAddress,
			sendAndHold("", useText("GET /readyz HTTP/1.1\r\nHost: localhost\r\nX: "+strings.Repeat("x", 15_000)))},
		{"Incomplete small HTTP bodies", excessCount, getHTTPAddress,
			sendAndHold("", useText(formatPost(writerUser, "put", 100, "{")))},
		{"Incomplete 8 MiB HTTP bodies", 80, getHTTPAddress,
			sendAndHold("", useText(formatPost(writerUser, "txn", 20<<20, partialValue)))},
		{"Incomplete 8 MiB commands", 80, getClientAddress,
			sendAndHold(writerUser, useText("*2\r\n$4\r\nECHO\r\n$9000000\r\n"+partialValue))},
		{"9 million operations, no rights", 4, getHTTPAddress,
			repeatRequest(useText(formatEmptyOperations(unprivilegedUser)))},
		{"9 million operations, write right", 4, getHTTPAddress,
			repeatRequest(useText(formatEmptyOperations(writerUser)))},
		{"8 MiB ADMIN arguments", 4, getClientAddress,
			repeatCommand(unprivilegedUser, useCommand("ADMIN", "user.create", partialValue))},
		{"Wrong passwords, one name", 50, getClientAddress, repeatCommand("", buildWrongLogin("unused"))},
		{"Wrong passwords, the main user", 50, getClientAddress, repeatCommand("", buildWrongLogin(mainUser))},
		{"Wrong passwords, random names", 50, getClientAddress, repeatCommand("", buildWrongLogin(""))},
		{"Denied ADMIN", 8, getClientAddress,
			repeatCommand(unprivilegedUser, useCommand("ADMIN", "table.drop", longArgument))},
		{"ADMIN status", 200, getClientAddress, repeatCommand(unprivilegedUser, useCommand("ADMIN", "status"))},
		{"Metrics scrapes", 200, getHTTPAddress, repeatRequest(useText(metrics))},
		{"Many metrics scrapes", excessCount, getHTTPAddress, repeatRequest(useText(metrics))},
		{"39 held AWAITs each" + pausedSuffix, 4, getClientAddress, sendAndHold(unprivilegedUser, formatAwaits)},
		{"Idle feed consumers", min(10_000, excessCount/3*2), getClientAddress,
			repeatCommand(writerUser, buildIdleChanges)},
		{"Consumers of a busy table", 50, getClientAddress, followBusyTable},
	}
}

// startClients returns once each client has tried to connect. The clients end with ctx.
func (i input) startClients(ctx context.Context, t *inputTarget, clients *sync.WaitGroup) {
	const reconnectDelay = time.Second
	for range i.connectionCount {
		socket, err := dialNode(ctx, i.getAddress(t))
		clients.Go(func() {
			for ; ctx.Err() == nil; socket, err = dialNode(ctx, i.getAddress(t)) {
				if err == nil {
					_ = i.runClient(t, socket) // The node may refuse these clients.
					_ = socket.Close()
				}
				sleep.For(ctx, reconnectDelay)
			}
		})
	}
}
