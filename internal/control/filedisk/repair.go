package filedisk

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/tervola/quorate/internal/base/descriptors"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/storage/diskio"
)

// ReadDamaged reads what it can of a directory that may be damaged, and changes nothing. It returns nil if the node's
// identity or its stamp is lost.
//
// Its vote may be lost in any case, so the result serves only to describe the data files. If one file of the stamp
// is unreadable, the other may be one save behind, and the result has the counter that this save would have had.
func ReadDamaged(directory string) *control.DiskInfo {
	disk := control.NewMemoryDisk()
	var readableCounts [control.RecordCount]int
	for record := range control.RecordCount {
		var latest uint64
		for index := range 2 {
			contents, _ := diskio.ReadChecksummedFile(getPath(directory, record, index)) // A partial read may still hold a copy.
			generation, value, isFound := findLatestCopy(contents, layouts[record].size)
			if !isFound {
				continue
			}
			readableCounts[record]++
			if generation >= latest {
				latest = generation
				_ = disk.Save(record, value) // It cannot fail.
			}
		}
	}
	info, _ := control.ReadDisk(disk)
	if info == nil || info.Name == "" {
		return nil
	}
	if readableCounts[control.RecordStamp] < 2 {
		info.Stamp.Counter++
	}
	return info
}

// findLatestCopy looks wherever a file of any size, from initialSize up, has a copy.
func findLatestCopy(contents []byte, initialSize int) (latest uint64, latestValue []byte, isFound bool) {
	for offset := 0; offset < len(contents); offset = max(2*offset, initialSize/2) {
		version, generation, value, isValid := decodeCopy(contents[offset:])
		if isValid && version == formatVersion && generation >= latest {
			latest = generation
			latestValue = value
			isFound = true
		}
	}
	return latest, latestValue, isFound
}

// Scrub rewrites, from memory, each record that has lost a file or a copy, and returns their number. It may run
// concurrently with Load and Save.
func (d *Disk) Scrub() (repairedCount int, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for record := range control.RecordCount {
		if d.records[record].isIntact() {
			continue
		}
		d.records[record].usedBytes = [2]int{} // Only a write of a whole sector heals a bad one.
		// The first saves put the value into the undamaged file, before a blank one can appear beside it.
		err := d.saveToBothFiles(record)
		if err == nil {
			err = d.records[record].restoreFiles()
		}
		if err == nil {
			err = d.saveToBothFiles(record)
		}
		if err != nil {
			return repairedCount, err
		}
		repairedCount++
	}
	return repairedCount, nil
}

func (r *recordFiles) isIntact() bool {
	for index, file := range r.files {
		contents, err := descriptors.RetryOpen(func() ([]byte, error) { return os.ReadFile(file.Name()) })
		if err != nil || len(contents) < r.sizes[index] {
			return false
		}
		for _, offset := range []int{0, r.sizes[index] / 2} {
			_, generation, _, isValid := decodeCopy(contents[offset:])
			if uint64(index) == r.generation%2 && (!isValid || generation != r.generation) {
				return false
			}
		}
	}
	return true
}

func (d *Disk) saveToBothFiles(record control.Record) error {
	if err := d.saveRecord(record, d.records[record].value); err != nil {
		return err
	}
	return d.saveRecord(record, d.records[record].value)
}

// restoreFiles gives each file its name and its size again.
func (r *recordFiles) restoreFiles() error {
	for index, old := range r.files {
		file, err := os.OpenFile(old.Name(), os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		r.files[index] = file
		err = errors.Join(old.Close(), file.Truncate(int64(r.sizes[index])), syncPath(filepath.Dir(file.Name())))
		if err != nil {
			return err
		}
	}
	return nil
}
