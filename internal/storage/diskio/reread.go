package diskio

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// EIO from a read is either a passing fault of the path to the disk or a bad sector. It counts as damage only if it
// repeats for about a second. A longer outage of the whole disk fails a sync first, since a node syncs both of its disks
// every 100 ms, and that stops the node without a repair.

// SectorBytes is the unit in which a read fails.
const SectorBytes = 4096

// rereadPauses precede the repetitions of a read.
var rereadPauses = [...]time.Duration{10 * time.Millisecond, 200 * time.Millisecond, 800 * time.Millisecond}

// ErrUnreadable reports a read that has failed with EIO every time.
var ErrUnreadable = errors.New("the read fails repeatedly")

func repeatRead(read func() (int, error)) (int, error) {
	count, err := read()
	for _, pause := range rereadPauses {
		if !errors.Is(err, syscall.EIO) {
			break
		}
		time.Sleep(pause)
		count, err = read()
	}
	if errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return count, err
}

// RereadFS repeats the reads that fail with EIO, in the files that Open returns.
type RereadFS struct{ vfs.FS }

// Open implements vfs.FS.
func (f RereadFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return rereadFile{file}, nil
}

// Unwrap implements vfs.FS.
func (f RereadFS) Unwrap() vfs.FS { return f.FS }

type rereadFile struct{ vfs.File }

func (f rereadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return repeatRead(func() (int, error) { return f.File.ReadAt(buffer, offset) })
}

func (f rereadFile) Read(buffer []byte) (int, error) {
	return repeatRead(func() (int, error) { return f.File.Read(buffer) })
}

// ReadSectors is ReadAt for a file whose checksums the caller verifies. It fills each sector that stays unreadable with
// 0xff, so that the caller handles it like any other damage, and returns those sectors' offsets. offset is a multiple of
// SectorBytes. The end of the file is no error.
func ReadSectors(file io.ReaderAt, buffer []byte, offset int64) (count int, unreadableOffsets []int64, err error) {
	count, err = repeatRead(func() (int, error) { return file.ReadAt(buffer, offset) })
	if errors.Is(err, ErrUnreadable) {
		for count, err = 0, nil; count < len(buffer) && err == nil; {
			sector, sectorOffset := buffer[count:min(count+SectorBytes, len(buffer))], offset+int64(count)
			var sectorCount int
			if sectorCount, err = file.ReadAt(sector, sectorOffset); errors.Is(err, syscall.EIO) {
				for i := range sector {
					sector[i] = 0xff
				}
				unreadableOffsets = append(unreadableOffsets, sectorOffset)
				sectorCount, err = len(sector), nil
			}
			count += sectorCount
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return count, unreadableOffsets, err
}

// ReadAllSectors reads a whole file with ReadSectors.
func ReadAllSectors(file *os.File) (contents []byte, unreadableOffsets []int64, err error) {
	info, err := file.Stat()
	if err != nil {
		return nil, nil, err
	}
	contents = make([]byte, info.Size())
	count, unreadableOffsets, err := ReadSectors(file, contents, 0)
	return contents[:count], unreadableOffsets, err
}

// ReadChecksummedFile is os.ReadFile through ReadSectors.
func ReadChecksummedFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	contents, _, err := ReadAllSectors(file)
	return contents, err
}
