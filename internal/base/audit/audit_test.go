package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var testChange = Record{Event: EventAdmin, User: "root", Operation: "table.drop", Result: ResultOK, IsChange: true}

func readLines(t *testing.T, path string) (lines []line) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for text := range bytes.Lines(content) {
		var decoded line
		require.NoError(t, json.Unmarshal(text, &decoded))
		lines = append(lines, decoded)
	}
	return lines
}

// openWithoutWriter returns a Log whose disk seems stalled until the test calls writeQueue.
func openWithoutWriter(t *testing.T, logger *slog.Logger) (l *Log, path string) {
	l, err := Open("", logger)
	require.NoError(t, err)
	path = filepath.Join(t.TempDir(), "logs", "audit.jsonl")
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	l.records, err = openFile(path, 1)
	require.NoError(t, err)
	l.changes, err = openFile(path+ChangesSuffix, 1)
	require.NoError(t, err)
	return l, path
}

func TestFloodIsCountedAndHidesNoOtherClient(t *testing.T) {
	l, path := openWithoutWriter(t, slog.New(slog.DiscardHandler))
	const floodCount = 50_000
	repeated := Record{Event: EventDenial, User: "app", Address: netip.MustParseAddr("192.0.2.1"), Result: "NOPERM"}
	other := Record{Event: EventLogin, User: "other", Address: netip.MustParseAddr("192.0.2.2"), Result: "NOAUTH"}
	for i := range floodCount {
		l.Add(repeated)
		l.Add(Record{Event: EventLogin, User: fmt.Sprint(i), Address: repeated.Address, Result: "NOAUTH"})
	}
	l.Add(other)
	for i := range floodCount {
		l.Add(Record{Event: EventLogin, Address: netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), Result: "NOAUTH"})
	}
	l.Add(testChange)
	l.Add(testChange)
	l.writeQueue(true)

	lines, counts, totalCount := readLines(t, path), map[Record]uint64{}, uint64(0)
	for _, written := range lines {
		counts[written.Record] += written.Count
		totalCount += written.Count
	}
	require.Less(t, len(lines), maxFailureCount+10)
	require.EqualValues(t, 3*floodCount+3, totalCount)
	require.EqualValues(t, floodCount, counts[repeated])
	require.EqualValues(t, 1, counts[other])
	require.EqualValues(t, floodCount-maxAddressFailureCount,
		counts[Record{Event: EventLogin, Address: repeated.Address, Result: ResultSuppressed}])
	require.Len(t, readLines(t, path+ChangesSuffix), 2)
}

func TestRotationKeepsTheChanges(t *testing.T) {
	l, path := openWithoutWriter(t, slog.New(slog.DiscardHandler))
	l.Add(testChange)
	for i := range maxSuccessCount {
		l.Add(Record{Event: EventLogin, User: fmt.Sprint(i, strings.Repeat("x", 1000)), Result: ResultOK})
	}
	l.writeQueue(true)
	for _, written := range readLines(t, path) {
		require.Equal(t, EventLogin, written.Event)
		require.LessOrEqual(t, len(written.User), maxNameBytes+len("..."))
	}
	require.Equal(t, testChange.Operation, readLines(t, path+ChangesSuffix)[0].Operation)
}

func TestFailureToOpenRotatesNothing(t *testing.T) {
	l, path := openWithoutWriter(t, slog.New(slog.DiscardHandler))
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700)) // It exists, but cannot be opened, as without a free descriptor.
	l.Add(testChange)
	l.writeQueue(false)
	require.DirExists(t, path)
	require.EqualValues(t, 1, l.records.lostLineCount)
}

func TestRotationKeepsASymbolicLink(t *testing.T) {
	l, path := openWithoutWriter(t, slog.New(slog.DiscardHandler))
	target := filepath.Join(t.TempDir(), "target.jsonl")
	require.NoError(t, errors.Join(os.Rename(path, target), os.Truncate(target, 1<<20), os.Symlink(target, path)))
	l.Add(testChange)
	l.writeQueue(false)
	require.Len(t, readLines(t, target), 1)
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(target), "*"))
	require.NoError(t, err)
	require.Len(t, paths, 2)
}

func TestFailingDiskIsReported(t *testing.T) {
	var output bytes.Buffer
	l, path := openWithoutWriter(t, slog.New(slog.NewTextHandler(&output, nil)))
	directory := filepath.Dir(path)
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	l.Add(testChange)
	l.writeQueue(false)
	require.Contains(t, output.String(), "cannot write the audit log")
	require.Contains(t, output.String(), "operation=table.drop")

	require.NoError(t, os.Remove(directory))
	require.NoError(t, os.Mkdir(directory, 0o700))
	l.Add(testChange)
	l.writeQueue(false)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), `"lost_lines_before":1`)
}

func TestCloseWritesTheCounts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	l, err := Open(path, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	for range 3 {
		l.Add(Record{Event: EventLogin, Result: ResultOK})
	}
	l.Close()
	<-l.closed
	lines := readLines(t, path)
	require.Len(t, lines, 2)
	require.EqualValues(t, 3, lines[0].Count+lines[1].Count)
}

func TestArgumentKeepsOnlyPublicFields(t *testing.T) {
	for body, expected := range map[string]string{
		`{"name": "a\n", "Password": "p", "rights": {"*": "read"}}`: `{"name":"a\n","Password":"(redacted)","rights":{"*":"read"}}`,
		`{"pasword": "p"}`:                                              `{"pasword":"(redacted)"}`,
		`{"rights": {"t": "read", "password": "p"}}`:                    `{"rights":"(redacted)"}`,
		`{"name": {"password": "p"}}`:                                   `{"name":"(redacted)"}`,
		`{"fields": [{"password": "p"}]}`:                               `{"fields":"(redacted)"}`,
		`{"fields": ["/a"], "rights": { "t" : "none" , "u": "admin" }}`: `{"fields":["/a"],"rights":{"t":"none","u":"admin"}}`,
		`{"password" "p"}`:                                              "", `["p"]`: "", `p`: "", ``: "",
	} {
		require.Equal(t, expected, RedactArgument([]byte(body)), body)
	}
}

func TestOperationKeepsNoMisplacedArgument(t *testing.T) {
	for name, expected := range map[string]string{
		"NODE.Declare-Lost": "node.declare-lost", `user.create {"password": "p"}`: "(redacted)", `{"password":"p"}`: "(redacted)",
	} {
		require.Equal(t, expected, RedactOperation(name), name)
	}
}
