package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tervola/quorate/client"
)

// Each interface repeats a request for timingDuration, and at least minTimingCount times.
const (
	timingDuration = 400 * time.Millisecond
	minTimingCount = 9
)

// uniqueText stands for an argument that differs in each request. It is as long as a result of rand.Text.
const uniqueText = "UNIQUEUNIQUEUNIQUEUNIQUEUN"

type object = map[string]any

// timingCase is one request in the form of each interface.
type timingCase struct {
	name string
	// command is the RESP form. Its name is also the HTTP path.
	command    []string
	httpBody   object
	callClient func() error
	// commandLine is empty if the command line has no such command.
	commandLine, standardInput string
}

// withOption adds one option to the RESP, HTTP and command line forms.
func (c timingCase) withOption(words []string, field string, value any, flags string) timingCase {
	c.command = append(c.command, words...)
	c.httpBody[field] = value
	c.commandLine = c.commandLine + " " + flags
	return c
}

// listArguments replaces uniqueText.
func listArguments(template []string) []string {
	index := slices.Index(template, uniqueText)
	if index < 0 {
		return template
	}
	return slices.Replace(slices.Clone(template), index, index+1, rand.Text())
}

func (t *target) listTimingCases(ctx context.Context, cursor client.Position, snapshot string) []timingCase {
	smallKey, largeKey, after := getSmallKey(1), getLargeKey(1), cursor.String()
	newPutCase := func(name, key, value string) timingCase {
		data := []byte(value)
		return timingCase{name, []string{"PUT", table, key, value}, object{"table": table, "key": key, "value": value},
			func() error { return discardResult(t.client.Put(ctx, table, key, data)) }, "put bookings " + key + " -", value}
	}
	newGetCall := func(key string, options client.ReadOptions) func() error {
		return func() error { return discardResult(t.client.Get(ctx, table, key, options)) }
	}
	newRangeCase := func(name, start string, limit int) timingCase {
		query := client.RangeQuery{Table: table, Start: start, Limit: limit}
		return timingCase{name, []string{"RANGE", table, start, "", "LIMIT", strconv.Itoa(limit)}, object{
			"table": table, "start": start, "limit": limit,
		},
			func() error { return discardResult(t.client.GetRange(ctx, query)) },
			fmt.Sprintf("range bookings %s --limit %d", start, limit), ""}
	}
	newChangesCase := func(name string, limit int) timingCase {
		query := client.ChangesQuery{After: cursor, Limit: limit}
		return timingCase{name, []string{"CHANGES", after, "LIMIT", strconv.Itoa(limit)}, object{
			"position": after, "limit": limit,
		},
			func() error { return discardResult(t.client.GetChanges(ctx, query)) },
			fmt.Sprintf("changes %s --limit %d", after, limit), ""}
	}
	newRangeAtCase := func(name string, limit int) timingCase {
		query := client.RangeQuery{Table: table, Start: smallKey, Limit: limit, ReadOptions: client.ReadOptions{At: snapshot}}
		timing := newRangeCase(name, smallKey, limit)
		timing.callClient = func() error { return discardResult(t.client.GetRange(ctx, query)) }
		return timing.withOption([]string{"AT", snapshot}, "at", snapshot, "--at "+snapshot)
	}
	newGetAtCase := func(name, key string) timingCase {
		return timingCase{name, []string{"GET", table, key, "AT", snapshot}, object{
			"table": table, "key": key, "at": snapshot,
		},
			newGetCall(key, client.ReadOptions{At: snapshot}), "get --at " + snapshot + " bookings " + key, ""}
	}
	// The consumer stays at cursor, so each request reads its row but saves none.
	newConsumerCase := func(name string, limit int) timingCase {
		query := client.ChangesQuery{After: cursor, Limit: limit, Consumer: "timed"}
		timing := newChangesCase(name, limit).withOption([]string{"CONSUMER", "timed"}, "consumer", "timed", "")
		timing.callClient = func() error { return discardResult(t.client.GetChanges(ctx, query)) }
		// The command line acknowledges its page, and would reach the end of the log.
		timing.commandLine += "--consumer " + uniqueText
		return timing
	}
	newReplaceCase := func(name, key, value string) timingCase {
		operation := client.Put(table, key, []byte(value)).IfExists()
		timing := newPutCase(name, key, value).withOption([]string{"IFEXISTS", "ID", uniqueText}, "if_exists", true,
			"--if-exists")
		timing.httpBody["id"] = uniqueText
		timing.callClient = func() error { return discardResult(t.client.Commit(ctx, client.WriteOptions{}, operation)) }
		return timing
	}
	puts, httpPuts := listPuts("timed", 0), make([]object, transactionSize)
	for i := range httpPuts {
		httpPuts[i] = object{"operation": "put", "table": table, "key": formatKey("timed", i), "value": smallValue}
	}
	return []timingCase{
		{"GET, 200 B", []string{"GET", table, smallKey}, object{"table": table, "key": smallKey},
			newGetCall(smallKey, client.ReadOptions{}), "get bookings " + smallKey, ""},
		{"GET STALE, 200 B", []string{"GET", table, smallKey, "STALE", "1000"}, object{
			"table": table, "key": smallKey, "stale_ms": 1000,
		},
			newGetCall(smallKey, client.ReadOptions{MaxStaleness: time.Second}), "get --stale 1s bookings " + smallKey, ""},
		{"GET AFTER, 200 B", []string{"GET", table, smallKey, "AFTER", after}, object{
			"table": table, "key": smallKey, "after": after,
		},
			newGetCall(smallKey, client.ReadOptions{After: cursor}), "get --after " + after + " bookings " + smallKey, ""},
		{"GET, 1 MiB", []string{"GET", table, largeKey}, object{"table": table, "key": largeKey},
			newGetCall(largeKey, client.ReadOptions{}), "get bookings " + largeKey, ""},
		newRangeCase("RANGE, 10 rows", smallKey, 10),
		newRangeCase("RANGE, 10,000 rows", smallKey, 10_000),
		newRangeCase("RANGE, 3 rows of 1 MiB", largeKey, 3),
		newChangesCase("CHANGES, 1,000 changes", 1000),
		newChangesCase("CHANGES, 10,000 changes", 10_000),
		newConsumerCase("CHANGES CONSUMER, 1,000 changes", 1000),
		newConsumerCase("CHANGES CONSUMER, 10,000 changes", 10_000),
		{
			"SNAPSHOT", []string{"SNAPSHOT"}, object{}, func() error { return discardResult(t.client.TakeSnapshot(ctx, 0)) },
			"snapshot", "",
		},
		newGetAtCase("GET AT, 200 B", smallKey),
		newGetAtCase("GET AT, 1 MiB", largeKey),
		newRangeAtCase("RANGE AT, 10 rows", 10),
		newRangeAtCase("RANGE AT, 10,000 rows", 10_000),
		newPutCase("PUT, 200 B", "timed-small", smallValue),
		newPutCase("PUT, 1 MiB", "timed-large", largeValue),
		newReplaceCase("PUT IFEXISTS, 200 B", "timed-small", smallValue),
		newReplaceCase("PUT IFEXISTS, 1 MiB", "timed-small", largeValue),
		{"TXN, 1,000 PUTs", buildTransaction("PUT", "timed", 0, smallValue), object{"operations": httpPuts},
			func() error { return discardResult(t.client.Commit(ctx, client.WriteOptions{}, puts...)) }, "", ""},
	}
}

func discardResult[T any](_ T, err error) error { return err }

func (t *target) runTimings(ctx context.Context, selector *regexp.Regexp) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// CHANGES reads the 10,000 changes that follow this write.
	receipt, err := t.client.Put(ctx, table, "timed-small", nil)
	for i := 0; err == nil && i < 10; i++ {
		_, err = t.client.Commit(ctx, client.WriteOptions{}, listPuts("timed", 0)...)
	}
	if err != nil {
		return err
	}
	snapshot, err := t.client.TakeSnapshot(ctx, 10*time.Minute)
	if err != nil {
		return err
	}
	socket, err := dialNode(ctx, t.gateway.ClientAddress)
	if err != nil {
		return err
	}
	fmt.Println("| Request | RESP | HTTP | Go client | Command line |\n|---|---|---|---|---|")
	for _, timing := range t.listTimingCases(ctx, receipt.Position, snapshot.ID) {
		if !selector.MatchString(timing.name) {
			continue
		}
		calls := []func() error{
			func() error { return socket.runCommand(listArguments(timing.command)...) }, t.newHTTPCall(ctx, &timing),
			timing.callClient, t.newCommandLineCall(ctx, &timing),
		}
		fmt.Printf("| %s |", timing.name)
		for _, call := range calls {
			latencies, err := measureLatencies(call)
			if err != nil {
				return fmt.Errorf("%s: %w", timing.name, err)
			}
			fmt.Printf(" %s |", formatQuantile(latencies, 0.5))
		}
		fmt.Println()
		if err := t.dropConsumers(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (t *target) dropConsumers(ctx context.Context) error {
	consumers, err := t.client.ListConsumers(ctx)
	for index := 0; err == nil && index < len(consumers); index++ {
		_, err = t.client.DropConsumer(ctx, consumers[index].Name)
	}
	return err
}

func measureLatencies(call func() error) (latencies []time.Duration, err error) {
	for end := time.Now().Add(timingDuration); call != nil && err == nil &&
		(len(latencies) < minTimingCount || time.Now().Before(end)); {
		start := time.Now()
		err = call()
		latencies = append(latencies, time.Since(start))
	}
	return latencies, err
}

func (t *target) newHTTPCall(ctx context.Context, timing *timingCase) func() error {
	body, _ := json.Marshal(timing.httpBody) // Strings and integers always encode.
	uniqueOffset := bytes.Index(body, []byte(uniqueText))
	return func() error {
		if uniqueOffset >= 0 {
			copy(body[uniqueOffset:], rand.Text())
		}
		return t.postRequest(ctx, http.DefaultClient, strings.ToLower(timing.command[0]), body)
	}
}

// postRequest reads the reply without decoding it.
func (t *target) postRequest(ctx context.Context, httpClient *http.Client, operation string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+t.gateway.HTTPAddress+"/v1/"+operation,
		bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if _, err = io.Copy(io.Discard, response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("HTTP status %d", response.StatusCode)
	}
	return err
}

func (t *target) newCommandLineCall(ctx context.Context, timing *timingCase) func() error {
	if timing.commandLine == "" {
		return nil
	}
	return func() error {
		command := exec.CommandContext(ctx, t.executable, append(listArguments(strings.Fields(timing.commandLine)), "--json",
			"--addr", t.gateway.ClientAddress)...)
		command.Stdin = strings.NewReader(timing.standardInput)
		return command.Run()
	}
}
