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
	case target != "" && mayAdoptLog(d.Path, old):
		return os.Rename(old, getFormerLogPath(d.getCurrentPath(""), target))
	}
	return os.RemoveAll(old)
}

// isFormerLog reports whether d has left the log at path, and nothing shows that another data directory uses it.
func (d *Directory) isFormerLog(path string) bool {
	link := getFormerLogPath(d.getCurrentPath(""), path)
	return isSameFile(link, path) && !isSameFile(path, GetLogPath(d.Path)) && mayAdoptLog(d.Path, link)
}

// ListFormerLogs returns the paths of the former logs that it can find.
func (d *Directory) ListFormerLogs() (paths []string) {
	entries, _ := os.ReadDir(d.getCurrentPath(""))
	for _, entry := range entries {
		target, _ := findLogTarget(d.getCurrentPath(entry.Name()))
		if target != "" && strings.HasPrefix(entry.Name(), formerLogPrefix) {
			paths = append(paths, target, getFormerLogPath(filepath.Dir(target), target))
		}
	}
	// The operator may have pointed current/log at one again.
	return slices.DeleteFunc(paths, func(path string) bool { return !isPresent(path) || isSameFile(path, GetLogPath(d.Path)) })
}
