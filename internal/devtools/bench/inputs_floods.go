package bench

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
)

func buildLargeGet(t *interference) []string {
	return []string{"GET", testTable, getLargeKey(t.drawSerial())}
}

func buildLongRange(t *interference) []string {
	return []string{"RANGE", testTable, getSmallKey(t.drawSerial()), "", "LIMIT", "10000"}
}

func buildSmallPut(t *interference) []string {
	return []string{"PUT", testTable, getSmallKey(t.drawSerial()), getSmallValue()}
}

func buildLargePut(t *interference) []string {
	return []string{"PUT", testTable, formatKey("flood-large", t.drawSerial()%64), getLargeValue()}
}

func buildDistinctScope(t *interference) []string {
	scope := fmt.Sprintf("ALL CLUSTER DEGRADE ON (timeout=%dus) TO ANY 1 CLUSTER", 20_000+t.drawSerial())
	return []string{"PUT", testTable, "flood-scope", "v", "SCOPE", scope}
}

func buildDistinctLongScope(t *interference) []string {
	terms := strings.Repeat("ANY 1 (a) AND ", 140)
	scope := fmt.Sprintf("%sALL CLUSTER ABORT ON (timeout=%dus)", terms, 2_000_000+t.drawSerial())
	return []string{"PUT", testTable, "flood-scope", "v", "SCOPE", scope}
}

func buildManyChecks(t *interference) []string {
	command := buildTransaction("CHECK", "absent", t.drawSerial()%99*transactionSize, "IFABSENT")
	return slices.Insert(command, 1, "ID", rand.Text())
}

func buildManyPuts(t *interference) []string {
	return buildTransaction("PUT", "flood-small", t.drawSerial()%1000*transactionSize, "v")
}

func addStaleOption(buildCommand commandBuilder) commandBuilder {
	return func(t *interference) []string { return slices.Concat(buildCommand(t), []string{"STALE", "5000"}) }
}

// listFloodInputs returns the inputs that send valid requests as fast as the entry accepts them.
func listFloodInputs() []input {
	newFlood := func(name string, connectionCount, depth int, buildCommand commandBuilder) input {
		name = fmt.Sprintf("%s, %d in flight each", name, depth)
		return input{name, connectionCount, getClientAddress, pipelineCommands(writerUser, depth, buildCommand)}
	}
	largeRange := useCommand("RANGE", testTable, "large/", "large0")
	longChanges := useCommand("CHANGES", "0:0", "LIMIT", "10000")
	rangeBody := fmt.Sprintf(`{"table": %q, "start": "large/", "end": "large0"}`, testTable)
	rangePost := formatPost(readerUser, "range", len(rangeBody), rangeBody)
	return []input{
		newFlood("GET 1 MiB", 1, 5000, buildLargeGet),
		newFlood("GET 1 MiB", 32, 128, buildLargeGet),
		newFlood("GET STALE 1 MiB", 32, 128, addStaleOption(buildLargeGet)),
		{"GET 1 MiB, never read", 32, getClientAddress, readSlowly(readerUser, 0, encodeCommand(buildLargeGet))},
		newFlood("RANGE 3 MiB", 250, 4, largeRange),
		newFlood("RANGE STALE 3 MiB", 250, 4, addStaleOption(largeRange)),
		newFlood("RANGE 10,000 rows", 250, 4, buildLongRange),
		{"HTTP RANGE 3 MiB", 500, getHTTPAddress, repeatRequest(rangePost)},
		{"HTTP RANGE 3 MiB, never read", 500, getHTTPAddress, readSlowly("", 0, useText(rangePost))},
		newFlood("CHANGES 10,000", 1000, 1, longChanges),
		newFlood("CHANGES 10,000", 250, 4, longChanges),
		{"CHANGES 10,000, never read", 250, getClientAddress, readSlowly(readerUser, 0, encodeCommand(longChanges))},
		newFlood("PUT 200 B", 8, 256, buildSmallPut),
		newFlood("Distinct inline scopes", 8, 256, buildDistinctScope),
		newFlood("Distinct 2 KB scopes", 8, 256, buildDistinctLongScope),
		newFlood("TXN 1,000 CHECKs", 32, 32, buildManyChecks),
		newFlood("TXN 1,000 PUTs", 32, 32, buildManyPuts),
		newFlood("PUT 1 MiB", 64, 8, buildLargePut),
	}
}
