package bench

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/client"
)

// largeTable holds mediumKey with 2 KB, and largeChangeCount versions of largeKey.
const (
	largeTable, mediumKey, largeKey = "large", "medium", "large"
	largeChangeCount                = 64
)

// writeLargeRows sets largeCursors.
func (t *interference) writeLargeRows(ctx context.Context) error {
	receipt, err := t.client.Put(ctx, largeTable, mediumKey, []byte(getLargeValue()[:2000]))
	for err == nil && len(t.largeCursors) < largeChangeCount {
		t.largeCursors = append(t.largeCursors, receipt.Position.String())
		receipt, err = t.client.Commit(ctx, client.WriteOptions{Scope: "all"},
			client.Put(largeTable, largeKey, []byte(getLargeValue())))
	}
	return err
}

func buildOneLargeChange(t *interference) []string {
	return []string{"CHANGES", t.largeCursors[0], "TABLE", largeTable, "LIMIT", "1"}
}

func buildDistinctLargeChanges(t *interference) []string {
	cursor := t.largeCursors[rand.N(largeChangeCount-4)]
	return []string{"CHANGES", cursor, "TABLE", largeTable, "LIMIT", fmt.Sprint(4 + rand.N(1000))}
}

// awaitLargeChanges blocks until the probe "PUT 1 MiB" has written again.
func awaitLargeChanges(t *interference, socket *plainConnection) error {
	err := socket.logIn(readerUser)
	for source := bufio.NewReader(socket); err == nil; {
		err = socket.sendCommand([]string{"CHANGES", *t.probeCursor.Load(), "TABLE", largeProbeTable, "BLOCK", "30000"})
		if err == nil {
			_, err = discardReply(source)
		}
	}
	return err
}

// newSlowReader returns a client that reads 80 KiB a second.
func newSlowReader(buildCommand commandBuilder) inputClient {
	return readSlowly(readerUser, 50*time.Millisecond, encodeCommand(buildCommand))
}

// listReaderInputs returns the inputs of users who cannot write.
func listReaderInputs() []input {
	longArgument := `{"name": "` + strings.Repeat("t", 1_000_000) + `"}`
	manyArguments := append([]string{"ECHO"}, slices.Repeat([]string{strings.Repeat("t", 1000)}, 1000)...)
	return []input{
		{"Slow readers of 2 KB rows", 100, getClientAddress, newSlowReader(useCommand("GET", largeTable, mediumKey))},
		{"Slow readers of 1 MiB rows", 100, getClientAddress, newSlowReader(useCommand("GET", largeTable, largeKey))},
		{"Consumers that fetch one 1 MiB change", 2000, getClientAddress,
			repeatCommand(readerUser, buildOneLargeChange)},
		{"Consumers that wait for 1 MiB changes", 2000, getClientAddress, awaitLargeChanges},
		{"Consumers of distinct 4 MiB pages", 2000, getClientAddress,
			repeatCommand(readerUser, buildDistinctLargeChanges)},
		{"Slow consumers of 4 MiB pages", 500, getClientAddress, newSlowReader(buildDistinctLargeChanges)},
		{"Pipelined LOSSES", 100, getClientAddress, newSlowReader(useCommand("LOSSES"))},
		{"Many ADMIN reports", 5000, getClientAddress, repeatCommand(unprivilegedUser, useCommand("ADMIN", "status"))},
		{"1 MB ADMIN arguments", 1000, getClientAddress,
			repeatCommand(unprivilegedUser, useCommand("ADMIN", "table.drop", longArgument))},
		{"1 MB commands of 1,000 arguments", 1000, getClientAddress,
			repeatCommand(unprivilegedUser, useCommand(manyArguments...))},
	}
}
