package datadir

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A former log is a separate log that DetachLog has copied. Only the operator deletes it, because this data directory may be
// a snapshot, whose original still needs it. The link current/former-NAME leads to it. If the node is given that log directory
// again, the log there is renamed to former-NAME too, so that a log directory has one log-ID.
const formerLogPrefix = "former-"

func getFormerLogPath(directory, target string) string {
	return filepath.Join(directory, formerLogPrefix+filepath.Base(target))
}

// releaseOldLog removes old, which is the source of a finished move, or a link to it.
func (d *Directory) releaseOldLog(old string) error {
	target, err := findLogTarget(old)
	switch {
	case err != nil:
		return err
	case target != "" && d.mayHaveOwnedLog(old):
		return os.Rename(old, getFormerLogPath(d.getCurrentPath(""), target))
	}
	return os.RemoveAll(old)
}

// isFormerLog reports whether d has left the log at path, and nothing shows that another data directory uses it.
func (d *Directory) isFormerLog(path string) bool {
	link := getFormerLogPath(d.getCurrentPath(""), path)
	return isSameFile(link, path) && !isSameFile(path, GetLogPath(d.Path)) && d.mayHaveOwnedLog(link)
}

// mayHaveOwnedLog is false if link's target records another owner. A log of release 0.5.0 records none.
func (d *Directory) mayHaveOwnedLog(link string) bool {
	return readLogOwner(link).Path == "" || mayAdoptLog(d.Path, link)
}

// ListFormerLogs returns the paths of the former logs that it can find.
func (d *Directory) ListFormerLogs() (paths []string) {
	entries, _ := os.ReadDir(d.getCurrentPath(""))
	for _, entry := range entries {
		link := d.getCurrentPath(entry.Name())
		target, _ := findLogTarget(link)
		if target == "" || !strings.HasPrefix(entry.Name(), formerLogPrefix) || !d.mayHaveOwnedLog(link) {
			continue
		}
		for _, path := range []string{target, getFormerLogPath(filepath.Dir(target), target)} {
			if !isSameFile(path, GetLogPath(d.Path)) { // The operator may have pointed current/log at it again.
				paths = append(paths, listCopiedPaths(path)...)
			}
		}
	}
	return paths
}

// listCopiedPaths returns directory, or only its files if it has a subdirectory. A move copies none of those, and the
// target of an operator's own link can have one, even the current log.
func listCopiedPaths(directory string) (paths []string) {
	entries, _ := os.ReadDir(directory)
	if len(entries) > 0 && !slices.ContainsFunc(entries, os.DirEntry.IsDir) {
		return []string{directory}
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths
}
