package bench

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"strings"

	"github.com/tervola/quorate/internal/codec/resp"
)

func formatEmptyOperations(user string) string {
	body := `{"operations":[` + strings.Repeat("{},", 9_000_000) + "{}]}"
	return formatPost(user, "txn", len(body), body)
}

// formatAwaits returns AWAITs with distinct scopes that need the paused replica.
func formatAwaits(t *interference) string {
	var text []byte
	for range 39 {
		scope := fmt.Sprintf("ALL CLUSTER ABORT ON (timeout=%dms)", 50_000+t.drawSerial()%10_000)
		text = resp.AppendCommand(text, "AWAIT", t.position, "SCOPE", scope)
	}
	return string(text)
}

func buildWrongLogin(name string) commandBuilder {
	return func(*interference) []string { return []string{"AUTH", cmp.Or(name, rand.Text()), rand.Text()} }
}

func buildIdleChanges(t *interference) []string {
	return []string{"CHANGES", t.position, "TABLE", idleTable, "BLOCK", "30000"}
}

func followBusyTable(t *interference, socket *plainConnection) error {
	err := socket.logIn(writerUser)
	for cursor := t.position; err == nil; {
		cursor, err = socket.readChanges(cursor, "events")
	}
	return err
}

// listLimitInputs takes the number of connections that exceeds a node's descriptors.
func listLimitInputs(excessCount int) []input {
	silence, metrics := sendOnce("", useText("")), "GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n"
	longArgument := `{"name": "` + strings.Repeat("t", 8000) + `"}`
	partialValue := strings.Repeat("v", 8<<20)
	return []input{
		{"Idle HTTP connections", excessCount, getHTTPAddress, silence},
		{"Idle RESP connections", excessCount, getClientAddress, silence},
		{"Idle peer connections", 1100, getPeerAddress, silence},
		{"Idle connections of one user", excessCount, getClientAddress, sendOnce(writerUser, useText(""))},
		{"Incomplete HTTP headers", excessCount, getHTTPAddress,
			sendOnce("", useText("GET /readyz HTTP/1.1\r\nHost: localhost\r\nX: "+strings.Repeat("x", 15_000)))},
		{"Incomplete small HTTP bodies", excessCount, getHTTPAddress,
			sendOnce("", useText(formatPost(writerUser, "put", 100, "{")))},
		{"Incomplete 8 MiB HTTP bodies", 80, getHTTPAddress,
			sendOnce("", useText(formatPost(writerUser, "txn", 20<<20, partialValue)))},
		{"Incomplete 8 MiB commands", 80, getClientAddress,
			sendOnce(writerUser, useText("*2\r\n$4\r\nECHO\r\n$9000000\r\n"+partialValue))},
		{"9 million operations, no rights", 4, getHTTPAddress,
			repeatRequest(formatEmptyOperations(unprivilegedUser))},
		{"9 million operations, write right", 4, getHTTPAddress,
			repeatRequest(formatEmptyOperations(writerUser))},
		{"8 MiB ADMIN arguments", 4, getClientAddress,
			repeatCommand(unprivilegedUser, useCommand("ADMIN", "user.create", partialValue))},
		{"Wrong passwords, one name", 50, getClientAddress, repeatCommand("", buildWrongLogin(unusedUser))},
		{"Wrong passwords, the main user", 50, getClientAddress, repeatCommand("", buildWrongLogin(mainUser))},
		{"Wrong passwords, random names", 50, getClientAddress, repeatCommand("", buildWrongLogin(""))},
		{"Denied ADMIN", 8, getClientAddress,
			repeatCommand(unprivilegedUser, useCommand("ADMIN", "table.drop", longArgument))},
		{"ADMIN status", 200, getClientAddress, repeatCommand(unprivilegedUser, useCommand("ADMIN", "status"))},
		{"Metrics scrapes", 200, getHTTPAddress, repeatRequest(metrics)},
		{"Many metrics scrapes", excessCount, getHTTPAddress, repeatRequest(metrics)},
		{"39 waiting AWAITs each" + pausedSuffix, 4, getClientAddress, sendOnce(unprivilegedUser, formatAwaits)},
		{"Idle feed consumers", min(10_000, excessCount/3*2), getClientAddress,
			repeatCommand(writerUser, buildIdleChanges)},
		{"Consumers of a busy table", 50, getClientAddress, followBusyTable},
	}
}
