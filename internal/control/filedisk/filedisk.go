// Package filedisk stores the control plane's records in files that are overwritten in place, so that a
// full disk does not stop elections or disk stamps.
//
// Each record has two files, NAME.0 and NAME.1, which successive saves alternate between: a torn write
// leaves the previous value in the other file. Each half of a file holds a copy of its value, so that a
// flipped bit is not mistaken for a torn write, which would silently roll the record back. A copy is:
//
//	magic "QCTL" | CRC-32C of the rest (4 bytes) | format version (4) | length (4) | generation (8) | value
//
// Integers are little-endian. The generation is one more at each save.
package filedisk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"

	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/storage/diskio"
)

const (
	magic         = "QCTL"
	formatVersion = 1
	headerBytes   = 24
)

var (
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
	// layouts gives each record's file name and initial file size.
	layouts = [control.RecordCount]struct {
		name string
		size int
	}{control.RecordRaft: {"raft", 512 << 10}, control.RecordStamp: {"stamp", 16 << 10}}
)

// Disk implements control.Disk in one directory.
type Disk struct {
	// mutex excludes Scrub from Load and Save.
	mutex   sync.Mutex
	records [control.RecordCount]recordFiles
}

type recordFiles struct {
	// files[generation%2] holds the current value.
	files      [2]*os.File
	sizes      [2]int
	generation uint64
	// usedBytes is the length of each file's copies, after which it holds zeros, or 0 if that is not known.
	usedBytes [2]int
	// value is the current one, for Scrub.
	value []byte
}

var _ control.Disk = (*Disk)(nil)

// Open opens directory, and creates it if it is absent or empty. The directory holds nothing else. The
// error wraps control.ErrCorrupt if a file is missing or a record is unreadable.
func Open(directory string) (*Disk, error) {
	directory = filepath.Clean(directory)
	entries, err := os.ReadDir(directory)
	if errors.Is(err, os.ErrNotExist) || (err == nil && len(entries) == 0) {
		err = createDirectory(directory)
	}
	if err != nil {
		return nil, fmt.Errorf("open control directory: %w", err)
	}
	disk := &Disk{}
	for record := range control.RecordCount {
		if err := disk.openRecord(directory, record); err != nil {
			return nil, errors.Join(err, disk.Close())
		}
	}
	return disk, nil
}

func getPath(directory string, record control.Record, index int) string {
	return filepath.Join(directory, fmt.Sprintf("%s.%d", layouts[record].name, index))
}

// createDirectory creates all files atomically, so that a missing one always means damage.
func createDirectory(directory string) error {
	temporary := directory + ".new"
	if err := os.MkdirAll(temporary, 0o700); err != nil {
		return err
	}
	for record := range control.RecordCount {
		for index := range 2 {
			// Written zeros, unlike fallocate, leave no extent to convert at the first overwrite.
			contents, path := make([]byte, layouts[record].size), getPath(temporary, record, index)
			if index == 0 {
				empty := encodeCopy(0, nil)
				copy(contents, empty)
				copy(contents[len(contents)/2:], empty)
			}
			if err := errors.Join(os.WriteFile(path, contents, 0o600), syncPath(path)); err != nil {
				return err
			}
		}
	}
	if err := syncPath(temporary); err != nil {
		return err
	}
	if err := os.Remove(directory); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return errors.Join(os.Rename(temporary, directory), syncPath(filepath.Dir(directory)))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (d *Disk) openRecord(directory string, record control.Record) error {
	for index := range 2 {
		file, err := os.OpenFile(getPath(directory, record, index), os.O_RDWR, 0)
		if errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("%w: %w", control.ErrCorrupt, err)
		} else if err != nil {
			return err
		}
		d.records[record].files[index] = file
		if err := rewriteFile(file); err != nil {
			return fmt.Errorf("rewrite %s: %w", file.Name(), err)
		}
	}
	_, err := d.Load(record)
	return err
}

// rewriteFile makes what is readable durable. A sync alone does not: after a failed one, Linux keeps the pages in its
// cache but marks them clean, so the next process would read a vote that is on no disk. An interrupted rewrite is
// harmless, since it changes no byte that was durable in the other file, nor in this one if its last sync succeeded.
func rewriteFile(file *os.File) error {
	contents, unreadableOffsets, err := diskio.ReadAllSectors(file)
	if err != nil {
		return err
	}
	start := int64(0)
	for _, end := range append(unreadableOffsets, int64(len(contents))) {
		if _, err := file.WriteAt(contents[min(start, end):end], start); err != nil {
			return err
		}
		start = end + diskio.SectorBytes
	}
	return syncData(file)
}

// Load implements control.Disk.
func (d *Disk) Load(record control.Record) ([]byte, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	r := &d.records[record]
	var latest []byte
	found := false
	for index, file := range r.files {
		contents, _, err := diskio.ReadAllSectors(file)
		if err != nil {
			return nil, err
		}
		if len(contents) < layouts[record].size {
			return nil, fmt.Errorf("%w: %s has %d bytes, expected at least %d", control.ErrCorrupt, file.Name(), len(contents),
				layouts[record].size)
		}
		// Sizes double. Anything beyond the last complete doubling is an interrupted extension.
		for r.sizes[index] = layouts[record].size; 2*r.sizes[index] <= len(contents); {
			r.sizes[index] *= 2
		}
		for _, offset := range []int{0, r.sizes[index] / 2} {
			version, generation, value, ok := decodeCopy(contents[offset:])
			if ok && version != formatVersion {
				return nil, fmt.Errorf("%s has format version %d, but this release reads version %d", file.Name(), version,
					formatVersion)
			}
			if ok && (!found || generation > r.generation) {
				found = true
				r.generation = generation
				latest = value
			}
		}
	}
	if !found {
		return nil, fmt.Errorf("%w: neither %s nor %s has a valid checksum", control.ErrCorrupt, r.files[0].Name(),
			r.files[1].Name())
	}
	r.value = bytes.Clone(latest)
	return append([]byte(nil), latest...), nil
}

// Save implements control.Disk.
func (d *Disk) Save(record control.Record, value []byte) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.saveRecord(record, value)
}

func (d *Disk) saveRecord(record control.Record, value []byte) error {
	r := &d.records[record]
	index := (r.generation + 1) % 2
	file, size, encoded := r.files[index], &r.sizes[index], encodeCopy(r.generation+1, value)
	// The file grows when a copy fills half of its space, so a full disk matters only if the value doubles.
	for *size < 4*len(encoded) {
		if _, err := file.WriteAt(make([]byte, *size), int64(*size)); err != nil {
			if *size < 2*len(encoded) {
				return err
			}
			break
		}
		*size *= 2
		r.usedBytes[index] = 0
	}
	// Zeros erase the rest of a longer value, which may hold a dropped dictionary or password hash.
	padded := make([]byte, max(len(encoded), cmp.Or(r.usedBytes[index], *size/2)))
	copy(padded, encoded)
	r.usedBytes[index] = 0
	for _, offset := range []int{0, *size / 2} {
		if _, err := file.WriteAt(padded, int64(offset)); err != nil {
			return err
		}
	}
	if err := syncData(file); err != nil {
		return fmt.Errorf("sync %s: %w", file.Name(), err)
	}
	r.usedBytes[index] = len(encoded)
	r.generation++
	r.value = encoded[headerBytes:]
	return nil
}

// Close closes the files.
func (d *Disk) Close() (err error) {
	for _, record := range d.records {
		for _, file := range record.files {
			if file != nil {
				err = errors.Join(err, file.Close())
			}
		}
	}
	return err
}

func encodeCopy(generation uint64, value []byte) []byte {
	encoded := make([]byte, headerBytes+len(value))
	copy(encoded, magic)
	binary.LittleEndian.PutUint32(encoded[8:], formatVersion)
	binary.LittleEndian.PutUint32(encoded[12:], uint32(len(value)))
	binary.LittleEndian.PutUint64(encoded[16:], generation)
	copy(encoded[headerBytes:], value)
	binary.LittleEndian.PutUint32(encoded[4:], crc32.Checksum(encoded[8:], checksumTable))
	return encoded
}

func decodeCopy(data []byte) (version uint32, generation uint64, value []byte, ok bool) {
	if len(data) < headerBytes || !bytes.HasPrefix(data, []byte(magic)) {
		return 0, 0, nil, false
	}
	end := headerBytes + int64(binary.LittleEndian.Uint32(data[12:]))
	if end > int64(len(data)) || crc32.Checksum(data[8:end], checksumTable) != binary.LittleEndian.Uint32(data[4:]) {
		return 0, 0, nil, false
	}
	return binary.LittleEndian.Uint32(data[8:]), binary.LittleEndian.Uint64(data[16:]), data[headerBytes:end], true
}
