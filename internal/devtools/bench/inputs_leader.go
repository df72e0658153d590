package bench

import (
	"crypto/rand"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"strings"
	"sync/atomic"
	"time"
)

// buildWeakPut cycles through 5,000 scopes, with as many rules as seven sets of three groups allow. Those that
// the leader alone meets are invalid, because ASYNC is no fallback for them.
func buildWeakPut(t *interference) []string {
	number := t.drawSerial() % 5000
	var terms []string
	for i, groups := range []string{"(a)", "(b)", "(c)", "(a, b)", "(a, c)", "(b, c)", "CLUSTER"} {
		if (number%127+1)>>i&1 != 0 {
			terms = append(terms, "ANY 1 "+groups)
		}
	}
	scope := fmt.Sprintf("%s DEGRADE ON (timeout=%dus) TO ASYNC", strings.Join(terms, " AND "), 1000+number)
	return []string{"PUT", idleTable, "weak", "v", "SCOPE", scope}
}

func buildLargeAdd(*interference) []string {
	return []string{"ADD", largeTable, largeKey, "1", "SCOPE", "majority", "ID", rand.Text()}
}

func buildWaitingAwait(t *interference) []string {
	return []string{"AWAIT", t.position, "SCOPE", "ALL CLUSTER ABORT ON (timeout=60s)"}
}

// Each client of overwriteWaitingKeys has waitingKeyCount keys. It sends overwriteCount transactions each
// overwriteInterval.
const waitingKeyCount, overwriteCount, overwriteInterval = 30, 2, 100 * time.Millisecond

// overwriteWaitingKeys writes keys under a scope that needs the paused replica, and then pairs of any client's keys.
func overwriteWaitingKeys(clientCount int) inputClient {
	var serial atomic.Int64
	keyCount := clientCount * waitingKeyCount
	return func(_ *interference, socket *plainConnection) error {
		err := socket.logIn(writerUser)
		go func() { _, _ = io.Copy(io.Discard, socket) }()
		for count := 0; err == nil && count < waitingKeyCount; count++ {
			key := formatKey("waiting", int(serial.Add(1))%keyCount)
			err = socket.sendCommand([]string{"PUT", idleTable, key, "v", "SCOPE", "ALL CLUSTER ABORT ON (timeout=60s)"})
		}
		for count := 0; err == nil; count++ {
			if count%overwriteCount == 0 {
				time.Sleep(overwriteInterval)
			}
			first, second := mathrand.N(keyCount), 1+mathrand.N(keyCount-1)
			err = socket.sendCommand([]string{
				"TXN", "SCOPE", "majority", "PUT", idleTable, formatKey("waiting", first), "w",
				"PUT", idleTable, formatKey("waiting", (first+second)%keyCount), "w",
			})
		}
		return err
	}
}

// listLeaderInputs returns the inputs whose work or memory falls on the write leader.
func listLeaderInputs() []input {
	return []input{
		{"1,000 pipelined ADDs on 1 MiB", 10, getClientAddress, pipelineCommands(writerUser, 1000, buildLargeAdd)},
		{"5,000 distinct weak scopes", 5, getClientAddress, pipelineCommands(writerUser, 1000, buildWeakPut)},
		{"1,000 waiting AWAITs each" + pausedSuffix, 100, getClientAddress, pipelineCommands(writerUser, 1000, buildWaitingAwait)},
		{"Overwrites of 3,000 waiting keys" + pausedSuffix, 100, getClientAddress, overwriteWaitingKeys(100)},
	}
}
