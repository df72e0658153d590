package diskio

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A failed read is a passing fault, an outage of the whole disk or a bad sector. Only the last is damage. So a read is
// repeated for about 3 s, and then once more after the disk has shown that it can sync a write.

// SectorBytes is the unit in which a read fails.
const SectorBytes = 4096

// rereadPauses precede the repetitions of a read.
var rereadPauses = [...]time.Duration{10 * time.Millisecond, 200 * time.Millisecond, time.Second, 2 * time.Second}

// ErrUnreadable reports a read that keeps failing on a disk that works otherwise.
var ErrUnreadable = errors.New("the read fails repeatedly")

// isMediumError includes what Linux returns for a direct read of a bad sector, and for a failed integrity check.
func isMediumError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.EIO || errno == syscall.ENODATA || errno == syscall.EILSEQ || errno == syscall.EBADMSG
}

// Location names a file that is open for reading.
type Location struct {
	FS   vfs.FS
	Path string
}

// probeDisk syncs a write to an unlinked file beside l. Only success proves that the disk works: a full file system
// returns ENOSPC from its counters in memory, also while its disk answers nothing.
func (l Location) probeDisk() error {
	path := fmt.Sprintf("%s/probe-%x", l.FS.PathDir(l.Path), rand.Uint64())
	file, err := l.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	removeErr := l.FS.Remove(path)
	_, writeErr := file.Write(make([]byte, SectorBytes))
	return errors.Join(removeErr, writeErr, file.Sync(), file.Close())
}

func (l Location) repeatRead(read func() (int, error)) (int, error) {
	count, err := read()
	for i := 0; i < len(rereadPauses) && isMediumError(err); i++ {
		time.Sleep(rereadPauses[i])
		count, err = read()
	}
	if !isMediumError(err) {
		return count, err
	}
	if probeErr := l.probeDisk(); probeErr != nil {
		return count, fmt.Errorf("%w, and the disk takes no write either: %s", err, probeErr.Error())
	}
	if count, err = read(); isMediumError(err) {
		err = fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return count, err
}

// RereadFS repeats the reads that fail, in the files that Open returns.
type RereadFS struct{ vfs.FS }

// Open implements vfs.FS.
func (f RereadFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return rereadFile{file, Location{f.FS, name}}, nil
}

// Unwrap implements vfs.FS.
func (f RereadFS) Unwrap() vfs.FS { return f.FS }

type rereadFile struct {
	vfs.File
	location Location
}

func (f rereadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.location.repeatRead(func() (int, error) { return f.File.ReadAt(buffer, offset) })
}

func (f rereadFile) Read(buffer []byte) (int, error) {
	return f.location.repeatRead(func() (int, error) { return f.File.Read(buffer) })
}

// ReadSectors is ReadAt for a file whose checksums the caller verifies. It fills each sector that stays unreadable with
// 0xff, so that the caller handles it like any other damage, and returns those sectors' offsets. offset is a multiple of
// SectorBytes. The end of the file is no error.
func (l Location) ReadSectors(
	file io.ReaderAt, buffer []byte, offset int64,
) (count int, unreadableOffsets []int64, err error) {
	count, err = l.repeatRead(func() (int, error) { return file.ReadAt(buffer, offset) })
	if errors.Is(err, ErrUnreadable) {
		for count, err = 0, nil; count < len(buffer) && err == nil; {
			sector, sectorOffset := buffer[count:min(count+SectorBytes, len(buffer))], offset+int64(count)
			var sectorCount int
			if sectorCount, err = file.ReadAt(sector, sectorOffset); isMediumError(err) {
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
	count, unreadableOffsets, err := Location{vfs.Default, file.Name()}.ReadSectors(file, contents, 0)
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
