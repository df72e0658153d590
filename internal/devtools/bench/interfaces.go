package bench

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
	"github.com/tervola/quorate/internal/devtools/devcluster"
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

func (t *interfaceTimer) listTimingCases(ctx context.Context, cursor client.Position, snapshot string) []timingCase {
	smallKey, largeKey, after := getSmallKey(1), getLargeKey(1), cursor.String()
	newPutCase := func(name, key, value string) timingCase {
		data := []byte(value)
		return timingCase{name, []string{"PUT", testTable, key, value}, object{"table": testTable, "key": key, "value": value},
			func() error { return discardResult(t.client.Put(ctx, testTable, key, data)) }, "put rows " + key + " -", value}
	}
	newGetCall := func(key string, options client.ReadOptions) func() error {
		return func() error { return discardResult(t.client.Get(ctx, testTable, key, options)) }
	}
	newRangeCase := func(name, start string, limit int) timingCase {
		query := client.RangeQuery{Table: testTable, Start: start, Limit: limit}
		return timingCase{name, []string{"RANGE", testTable, start, "", "LIMIT", strconv.Itoa(limit)}, object{
			"table": testTable, "start": start, "limit": limit,
		},
			func() error { return discardResult(t.client.GetRange(ctx, query)) },
			fmt.Sprintf("range rows %s --limit %d", start, limit), ""}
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
		query := client.RangeQuery{Table: testTable, Start: smallKey, Limit: limit, ReadOptions: client.ReadOptions{At: snapshot}}
		timing := newRangeCase(name, smallKey, limit)
		timing.callClient = func() error { return discardResult(t.client.GetRange(ctx, query)) }
		return timing.withOption([]string{"AT", snapshot}, "at", snapshot, "--at "+snapshot)
	}
	newGetAtCase := func(name, key string) timingCase {
		return timingCase{name, []string{"GET", testTable, key, "AT", snapshot}, object{
			"table": testTable, "key": key, "at": snapshot,
		},
			newGetCall(key, client.ReadOptions{At: snapshot}), "get --at " + snapshot + " rows " + key, ""}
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
		operation := client.Put(testTable, key, []byte(value)).IfExists()
		timing := newPutCase(name, key, value).withOption([]string{"IFEXISTS", "ID", uniqueText}, "if_exists", true,
			"--if-exists")
		timing.httpBody["id"] = uniqueText
		timing.callClient = func() error { return discardResult(t.client.Commit(ctx, client.WriteOptions{}, operation)) }
		return timing
	}
	puts, httpPuts := listPuts("timed", 0), make([]object, transactionSize)
	for i := range httpPuts {
		httpPuts[i] = object{"operation": "put", "table": testTable, "key": formatKey("timed", i), "value": getSmallValue()}
	}
	return append([]timingCase{
		{"GET, 200 B", []string{"GET", testTable, smallKey}, object{"table": testTable, "key": smallKey},
			newGetCall(smallKey, client.ReadOptions{}), "get rows " + smallKey, ""},
		{"GET STALE, 200 B", []string{"GET", testTable, smallKey, "STALE", "1000"}, object{
			"table": testTable, "key": smallKey, "stale_ms": 1000,
		},
			newGetCall(smallKey, client.ReadOptions{MaxStaleness: time.Second}), "get --stale 1s rows " + smallKey, ""},
		{"GET AFTER, 200 B", []string{"GET", testTable, smallKey, "AFTER", after}, object{
			"table": testTable, "key": smallKey, "after": after,
		},
			newGetCall(smallKey, client.ReadOptions{After: cursor}), "get --after " + after + " rows " + smallKey, ""},
		{"GET, 1 MiB", []string{"GET", testTable, largeKey}, object{"table": testTable, "key": largeKey},
			newGetCall(largeKey, client.ReadOptions{}), "get rows " + largeKey, ""},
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
		newPutCase("PUT, 200 B", "timed-small", getSmallValue()),
		newPutCase("PUT, 1 MiB", "timed-large", getLargeValue()),
		newReplaceCase("PUT IFEXISTS, 200 B", "timed-small", getSmallValue()),
		newReplaceCase("PUT IFEXISTS, 1 MiB", "timed-small", getLargeValue()),
		{"TXN, 1,000 PUTs", buildTransaction("PUT", "timed", 0, getSmallValue()), object{"operations": httpPuts},
			func() error { return discardResult(t.client.Commit(ctx, client.WriteOptions{}, puts...)) }, "", ""},
	}, t.listDocumentCases(ctx)...)
}

func discardResult[T any](_ T, err error) error { return err }

// interfaceTimer is the state of TimeInterfaces.
type interfaceTimer struct {
	*testCluster
	// executable is the quorate binary whose commands are timed.
	executable string
}

// TimeInterfaces sends one request at a time through RESP, HTTP, the Go client and the command line. It writes the
// median latencies, in milliseconds, of the requests whose names match selector as a Markdown table. cluster must be new.
func TimeInterfaces(
	ctx context.Context, cluster *devcluster.Cluster, executable string, selector *regexp.Regexp, output io.Writer,
) error {
	prepared, err := prepareTestCluster(ctx, cluster)
	if err != nil {
		return err
	}
	defer prepared.client.Close()
	t := &interfaceTimer{prepared, executable}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := t.prepareDocuments(ctx); err != nil {
		return err
	}
	// CHANGES reads the 10,000 changes that follow this write.
	receipt, err := t.client.Put(ctx, testTable, "timed-small", nil)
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
	socket, err := dialPlain(ctx, t.entry.ClientAddress)
	if err != nil {
		return err
	}
	timings := slices.DeleteFunc(t.listTimingCases(ctx, receipt.Position, snapshot.ID), func(timing timingCase) bool {
		return !selector.MatchString(timing.name)
	})
	if len(timings) == 0 {
		return fmt.Errorf("no request's name matches %q", selector)
	}
	writeTableHeader(output, []string{"Request", "RESP", "HTTP", "Go client", "Command line"})
	for _, timing := range timings {
		calls := []func() error{
			func() error { return discardResult(socket.runCommand(listArguments(timing.command)...)) },
			t.newHTTPCall(ctx, &timing), timing.callClient, t.newCommandLineCall(ctx, &timing),
		}
		row := []string{timing.name}
		for _, call := range calls {
			median, err := measureMedian(call)
			if err != nil {
				return fmt.Errorf("%s: %w", timing.name, err)
			}
			row = append(row, median)
		}
		writeTableRow(output, row)
		if err := t.dropConsumers(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (t *interfaceTimer) dropConsumers(ctx context.Context) error {
	consumers, err := t.client.ListConsumers(ctx)
	for index := 0; err == nil && index < len(consumers); index++ {
		_, err = t.client.DropConsumer(ctx, consumers[index].Name)
	}
	return err
}

// measureMedian returns an empty text if call is nil.
func measureMedian(call func() error) (string, error) {
	if call == nil {
		return "", nil
	}
	var latencies Histogram
	for count, end := 0, time.Now().Add(timingDuration); count < minTimingCount || time.Now().Before(end); count++ {
		start := time.Now()
		if err := call(); err != nil {
			return "", err
		}
		latencies.addCount(findBin(time.Since(start)), 1)
	}
	return fmt.Sprintf("%.2f", float64(latencies.computePercentiles().P50)), nil
}

func (t *interfaceTimer) newHTTPCall(ctx context.Context, timing *timingCase) func() error {
	body, _ := json.Marshal(timing.httpBody) // Strings and integers always encode.
	uniqueOffset := bytes.Index(body, []byte(uniqueText))
	return func() error {
		if uniqueOffset >= 0 {
			copy(body[uniqueOffset:], rand.Text())
		}
		return t.postRequest(ctx, strings.ToLower(timing.command[0]), body)
	}
}

// postRequest reads the reply without decoding it.
func (t *interfaceTimer) postRequest(ctx context.Context, operation string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+t.gateway.HTTPAddress+"/v1/"+operation,
		bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if _, err = io.Copy(io.Discard, response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("HTTP status %d", response.StatusCode)
	}
	return err
}

func (t *interfaceTimer) newCommandLineCall(ctx context.Context, timing *timingCase) func() error {
	if timing.commandLine == "" {
		return nil
	}
	return func() error {
		command := exec.CommandContext(ctx, t.executable, append(listArguments(strings.Fields(timing.commandLine)), "--json",
			"--addr", t.entry.ClientAddress)...)
		command.Stdin = strings.NewReader(timing.standardInput)
		return command.Run()
	}
}
