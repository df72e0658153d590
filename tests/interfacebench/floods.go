package main

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
)

// flood is a group of clients that send requests as fast as the node accepts them.
type flood struct {
	name            string
	connectionCount int
	// pipelineDepth is the number of unanswered commands per connection. 0 means that no reply is ever read.
	pipelineDepth int
	// buildCommand returns the RESP command with a serial number. If it is nil, httpRange is the body of an HTTP RANGE.
	buildCommand func(serial int) []string
	httpRange    string
}

func buildLargeGet(serial int) []string { return []string{"GET", table, getLargeKey(serial)} }

func buildLargeRange(int) []string { return []string{"RANGE", table, "large/", "large0"} }

func buildLargeChanges(int) []string { return []string{"CHANGES", "0:0", "LIMIT", "10000"} }

func buildLargePut(serial int) []string {
	return []string{"PUT", table, formatKey("flood-large", serial%64), largeValue}
}

func addStaleOption(build func(int) []string) func(int) []string {
	return func(serial int) []string { return append(build(serial), "STALE", "5000") }
}

const largeRangeBody = `{"table": "bookings", "start": "large/", "end": "large0"}`

var floods = []flood{
	{name: "None"},
	{name: "GET 1 MiB, 1 x 5,000", connectionCount: 1, pipelineDepth: 5000, buildCommand: buildLargeGet},
	{name: "GET 1 MiB, 32 x 128", connectionCount: 32, pipelineDepth: 128, buildCommand: buildLargeGet},
	{
		name: "GET STALE 1 MiB, 32 x 128", connectionCount: 32, pipelineDepth: 128,
		buildCommand: addStaleOption(buildLargeGet),
	},
	{name: "GET 1 MiB, 32 never read", connectionCount: 32, buildCommand: buildLargeGet},
	{name: "RANGE 3 MiB, 250 x 4", connectionCount: 250, pipelineDepth: 4, buildCommand: buildLargeRange},
	{
		name: "RANGE STALE 3 MiB, 250 x 4", connectionCount: 250, pipelineDepth: 4,
		buildCommand: addStaleOption(buildLargeRange),
	},
	{name: "RANGE 10,000 rows, 250 x 4", connectionCount: 250, pipelineDepth: 4, buildCommand: func(serial int) []string {
		return []string{"RANGE", table, getSmallKey(serial), "", "LIMIT", "10000"}
	}},
	{name: "HTTP RANGE 3 MiB, 500 x 1", connectionCount: 500, pipelineDepth: 1, httpRange: largeRangeBody},
	{name: "HTTP RANGE 3 MiB, 500 never read", connectionCount: 500, httpRange: largeRangeBody},
	{name: "CHANGES 10,000, 1,000 x 1", connectionCount: 1000, pipelineDepth: 1, buildCommand: buildLargeChanges},
	{name: "CHANGES 10,000, 250 x 4", connectionCount: 250, pipelineDepth: 4, buildCommand: buildLargeChanges},
	{name: "CHANGES 10,000, 250 never read", connectionCount: 250, buildCommand: buildLargeChanges},
	{name: "PUT 200 B, 8 x 256", connectionCount: 8, pipelineDepth: 256, buildCommand: func(serial int) []string {
		return []string{"PUT", table, getSmallKey(serial), smallValue}
	}},
	{name: "Distinct inline scopes, 8 x 256", connectionCount: 8, pipelineDepth: 256, buildCommand: func(serial int) []string {
		return []string{
			"PUT", table, "flood-scope", "v", "SCOPE", fmt.Sprintf("ALL CLUSTER DEGRADE ON (timeout=%dus) TO ANY 1 CLUSTER",
				20_000+serial),
		}
	}},
	{name: "Distinct 2 KB scopes, 8 x 256", connectionCount: 8, pipelineDepth: 256, buildCommand: func(serial int) []string {
		terms := strings.Repeat("ANY 1 (a) AND ", 140)
		return []string{
			"PUT", table, "flood-scope", "v", "SCOPE", fmt.Sprintf("%sALL CLUSTER ABORT ON (timeout=%dus)", terms,
				2_000_000+serial),
		}
	}},
	{name: "TXN 1,000 CHECKs, 32 x 32", connectionCount: 32, pipelineDepth: 32, buildCommand: func(serial int) []string {
		command := buildTransaction("CHECK", "absent", serial%99*transactionSize, "IFABSENT")
		return slices.Insert(command, 1, "ID", rand.Text())
	}},
	{name: "TXN 1,000 PUTs, 32 x 32", connectionCount: 32, pipelineDepth: 32, buildCommand: func(serial int) []string {
		return buildTransaction("PUT", "flood-small", serial%1000*transactionSize, "v")
	}},
	{name: "PUT 1 MiB, 64 x 8", connectionCount: 64, pipelineDepth: 8, buildCommand: buildLargePut},
}
