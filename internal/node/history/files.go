package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	fileSuffix = ".v1"
	// segmentsPerRetention is the number of files that hold one retention of a Kind.
	segmentsPerRetention = 6
	checksumLength       = 8
)

// urgentKinds are saved at once, because they explain a failure of all nodes that may follow.
var urgentKinds = []Kind{KindEvent, KindTransition, KindOutage}

// Files keeps a Store across restarts. The file KIND-CLUSTER-UNIXSECONDS.v1 holds the records that arrived from that
// time on, each on a line after its CRC-32 in hexadecimal. Only the urgentKinds are synced, and an invalid line is
// skipped: the other nodes have the same records.
type Files struct {
	Store                *Store
	Directory, ClusterID string
	// savedNumber is the arrivalNumber up to which records are in the files.
	savedNumber uint64
}

// Load adds the saved records to the Store, which has only records of its own.
func (f *Files) Load() error {
	var records []*Record
	err := f.visitFiles(func(path string, isCurrent bool) error {
		if !isCurrent {
			return nil
		}
		data, err := os.ReadFile(path)
		records = append(records, decodeLines(data)...)
		return err
	})
	slices.SortStableFunc(records, func(a, b *Record) int { return int(a.Sequence - b.Sequence) })
	own, _ := f.Store.listAfter(0)
	f.Store.Merge(records)
	f.Store.RemoveExpired()
	_, f.savedNumber = f.Store.listAfter(0)
	return errors.Join(err, f.appendRecords(own))
}

func decodeLines(data []byte) (records []*Record) {
	for line := range bytes.SplitSeq(data, []byte("\n")) {
		if len(line) <= checksumLength {
			continue
		}
		checksum, err := strconv.ParseUint(string(line[:checksumLength]), 16, 32)
		record, body := new(Record), line[checksumLength:]
		if err == nil && uint32(checksum) == crc32.ChecksumIEEE(body) && json.Unmarshal(body, record) == nil {
			records = append(records, record)
		}
	}
	return records
}

// HasUrgentRecords reports whether Save is due before its interval.
func (f *Files) HasUrgentRecords() bool {
	records, _ := f.Store.listAfter(f.savedNumber)
	return slices.ContainsFunc(records, func(record *Record) bool { return slices.Contains(urgentKinds, record.Kind) })
}

// Save appends the new records, and deletes the files that have expired or belong to another cluster.
func (f *Files) Save() error {
	removeErr := f.visitFiles(func(path string, isCurrent bool) error {
		if isCurrent {
			return nil
		}
		return os.Remove(path)
	})
	records, lastNumber := f.Store.listAfter(f.savedNumber)
	err := f.appendRecords(records)
	if err == nil {
		f.savedNumber = lastNumber
	}
	return errors.Join(removeErr, err)
}

func (f *Files) appendRecords(records []*Record) (err error) {
	lines := map[Kind][]byte{}
	for _, record := range records {
		body, _ := json.Marshal(record) // The body is valid JSON.
		// The newline comes first, so that it also ends a torn line.
		lines[record.Kind] = fmt.Appendf(lines[record.Kind], "\n%08x%s", crc32.ChecksumIEEE(body), body)
	}
	for kind, data := range lines {
		start := f.Store.readTime().Truncate(retentions[kind].maxAge / segmentsPerRetention)
		name := fmt.Sprintf("%s-%s-%d%s", kind, f.ClusterID, start.Unix(), fileSuffix)
		err = errors.Join(err, appendToFile(filepath.Join(f.Directory, name), data, slices.Contains(urgentKinds, kind)))
	}
	return err
}

func appendToFile(path string, data []byte, needsSync bool) error {
	if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil && needsSync {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// visitFiles calls visit for each file of this format. isCurrent says that it may hold records to keep.
func (f *Files) visitFiles(visit func(path string, isCurrent bool) error) error {
	entries, err := os.ReadDir(f.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		name, hasSuffix := strings.CutSuffix(entry.Name(), fileSuffix)
		kind, rest, _ := strings.Cut(name, "-")
		limits, isKnown := retentions[Kind(kind)]
		if !hasSuffix || !isKnown {
			continue
		}
		secondsText, isOwn := strings.CutPrefix(rest, f.ClusterID+"-")
		seconds, parseErr := strconv.ParseInt(secondsText, 10, 64)
		age := f.Store.readTime().Sub(time.Unix(seconds, 0))
		isCurrent := isOwn && parseErr == nil && age.Abs() <= limits.maxAge+limits.maxAge/segmentsPerRetention
		err = errors.Join(err, visit(filepath.Join(f.Directory, entry.Name()), isCurrent))
	}
	return err
}
