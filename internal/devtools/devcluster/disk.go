package devcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage/wal"
)

// Suffixes of the directories beside a node's data directory.
const (
	imageSuffix     = ".image"
	unmountedSuffix = ".unmounted"
)

const (
	// headerBytes is the part of a file that gets half of the flipped bits.
	headerBytes     = 64
	maxCopyAttempts = 5
)

// disk changes the data directory of a node that is down.
type disk struct {
	directory string
	logger    *slog.Logger
}

// diskFaults holds the faults that take a list of nodes.
var diskFaults = map[string]func(disk) error{
	"wipe": disk.deleteFiles, "flip-last-record": disk.flipLastRecord, "restore-image": disk.restoreImage,
	"unmount": disk.unmountDirectory, "mount": disk.mountDirectory,
}

// fileFaults holds the faults that take one node and a file pattern. Each gets the contents of a file that is not
// empty, and returns its new contents.
var fileFaults = map[string]func(data []byte) []byte{
	"flip-bit": func(data []byte) []byte { return flipBit(data, drawOffset(data)) },
	"truncate": func(data []byte) []byte { return data[:drawOffset(data)] },
}

// injectDiskFault kills the nodes first.
func (c *Cluster) injectDiskFault(fault func(disk) error, operands []string) error {
	nodes, err := c.findNodes(operands)
	c.endNodes(nodes, syscall.SIGKILL)
	for _, n := range nodes {
		err = errors.Join(err, fault(disk{n.DataDirectory, c.options.Logger}))
	}
	return err
}

func (c *Cluster) injectFileFault(action string, operands []string) error {
	if len(operands) < 1 || len(operands) > 2 {
		return fmt.Errorf("%[1]s needs a node and may have a file pattern, as in: %[1]s c3 'current/log/*'", action)
	}
	pattern := ""
	if len(operands) == 2 {
		pattern = operands[1]
	}
	return c.injectDiskFault(func(d disk) error { return d.damageFile(pattern, fileFaults[action]) }, operands[:1])
}

// ListFiles returns the files of a data directory that are not empty, as relative paths. It omits the history and the
// saved catalogs, so that a fault in a random file always hits one that the node depends on.
func ListFiles(directory string) (paths []string, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if name == datadir.GetHistoryPath(".") || name == datadir.GetCatalogPath(".") {
			return fs.SkipDir
		}
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err == nil && info.Size() > 0 {
			paths = append(paths, name)
		}
		return err
	})
	return paths, err
}

// damageFile changes a random one of the files that match pattern. An empty pattern matches every file.
func (d disk) damageFile(pattern string, damage func([]byte) []byte) error {
	names, err := ListFiles(d.directory)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		isMatch, _ := path.Match(pattern, name) // An invalid pattern matches nothing.
		return pattern != "" && !isMatch
	})
	if len(names) == 0 {
		return fmt.Errorf("no file in %s has data and matches the pattern %.200q", d.directory, pattern)
	}
	return d.rewriteFile(filepath.Join(d.directory, names[rand.IntN(len(names))]), damage)
}

func (d disk) rewriteFile(name string, damage func([]byte) []byte) error {
	original, err := os.ReadFile(name)
	if err != nil {
		return err
	}
	damaged := damage(slices.Clone(original))
	offset := 0
	for offset < len(damaged) && damaged[offset] == original[offset] {
		offset++
	}
	d.logger.Info("damaged a file", "path", name, "offset", offset, "old_size", len(original), "new_size", len(damaged))
	return os.WriteFile(name, damaged, 0o600)
}

// drawOffset avoids the zeros at the end of a preallocated file, unless it holds nothing else.
func drawOffset(data []byte) int {
	end := len(data)
	for end > headerBytes && data[end-1] == 0 {
		end--
	}
	if rand.IntN(2) == 0 {
		end = min(end, headerBytes)
	}
	return rand.IntN(end)
}

func flipBit(data []byte, offset int) []byte {
	data[offset] ^= 1 << rand.IntN(8)
	return data
}

func (d disk) flipLastRecord() error {
	record, err := wal.LocateLastRecord(datadir.GetLogPath(d.directory))
	if err != nil {
		return err
	}
	offset := int(record.Offset + rand.Int64N(record.Size))
	return d.rewriteFile(record.Path, func(data []byte) []byte { return flipBit(data, min(offset, len(data)-1)) })
}

func (d disk) deleteFiles() error {
	entries, err := os.ReadDir(d.directory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(d.directory, entry.Name())))
	}
	return err
}

// saveImages copies each node's directory as a snapshot of its disk would: a running node is paused meanwhile.
func (c *Cluster) saveImages(operands []string) error {
	nodes, err := c.findNodes(operands)
	for _, n := range nodes {
		if !n.isPaused {
			c.signalNodes([]*supervisedNode{n}, syscall.SIGSTOP)
			defer c.signalNodes([]*supervisedNode{n}, syscall.SIGCONT)
		}
		err = errors.Join(err, replaceDirectory(n.DataDirectory+imageSuffix, n.DataDirectory))
	}
	return err
}

// replaceDirectory makes target a copy of source. A process that is being paused can still delete a file of source.
func replaceDirectory(target, source string) (err error) {
	for range maxCopyAttempts {
		err = errors.Join(os.RemoveAll(target), os.Mkdir(target, 0o700), os.CopyFS(target, os.DirFS(source)))
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

func (d disk) restoreImage() error {
	if _, err := os.Stat(d.directory + imageSuffix); err != nil {
		return fmt.Errorf("restore-image needs an earlier save-image: %w", err)
	}
	return replaceDirectory(d.directory, d.directory+imageSuffix)
}

func (d disk) unmountDirectory() error {
	if _, err := os.Stat(d.directory + unmountedSuffix); err == nil {
		return fmt.Errorf("%s is already unmounted", d.directory)
	}
	if err := os.Rename(d.directory, d.directory+unmountedSuffix); err != nil {
		return err
	}
	return os.Mkdir(d.directory, 0o700)
}

// mountDirectory discards what the node has written since unmountDirectory, as a mount hides it.
func (d disk) mountDirectory() error {
	if _, err := os.Stat(d.directory + unmountedSuffix); err != nil {
		return fmt.Errorf("mount needs an earlier unmount: %w", err)
	}
	if err := os.RemoveAll(d.directory); err != nil {
		return err
	}
	return os.Rename(d.directory+unmountedSuffix, d.directory)
}
