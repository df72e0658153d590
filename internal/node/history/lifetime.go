package history

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// A process that crashes reports nothing, and if all do, no other reports it. So each keeps the empty file
// running-CLUSTER, whose modification time is the last at which it ran, and removes that file when it stops.

func (f *Files) getMarkerPath() string { return filepath.Join(f.Directory, "running-"+f.ClusterID) }

// RecordCrash adds the event of a crash of the named node's previous process, if there was one. It follows Load, and
// reports whether there was a previous process.
func (f *Files) RecordCrash(nodeName string) (hasEnded bool) {
	stopID := "stop " + nodeName + " "
	hasEnded = f.Store.hasKeyPrefix(stopID)
	if marker, err := os.Stat(f.getMarkerPath()); err == nil {
		hasEnded = true
		f.addLifetimeEvent(stopID, marker.ModTime(), api.ClusterEvent{Message: nodeName + " has crashed, was killed, or has lost power"})
	}
	// The marker keeps its time until the first MarkRunning, so another crash repeats the event with the same ID.
	_ = appendToFile(f.getMarkerPath(), nil, false) // Without a marker a crash is only not listed.
	return hasEnded
}

// RecordRestart adds the event of this process's start, which was uptime ago.
func (f *Files) RecordRestart(nodeName string, uptime time.Duration) {
	f.addLifetimeEvent("start "+nodeName+" ", f.Store.readTime().Add(-uptime),
		api.ClusterEvent{Message: nodeName + " has started again", IsRecovery: true})
}

// MarkRunning records that the process runs now.
func (f *Files) MarkRunning() {
	_ = os.Chtimes(f.getMarkerPath(), time.Time{}, f.Store.readTime()) // Save reports a failing disk.
}

// RecordStop adds the event of a shutdown. It precedes the last Save.
func (f *Files) RecordStop(nodeName string) {
	f.addLifetimeEvent("stop "+nodeName+" ", f.Store.readTime(), api.ClusterEvent{Message: nodeName + " has stopped"})
	_ = os.Remove(f.getMarkerPath()) // Save reports a failing disk.
}

func (f *Files) addLifetimeEvent(idPrefix string, at time.Time, event api.ClusterEvent) {
	event.ID, event.UnixMillis, event.Kind = fmt.Sprint(idPrefix, at.UnixMilli()), at.UnixMilli(), api.EventNode
	for _, earlier := range f.Store.ListRecentEvents(maxEpochSearchCount, nil) {
		if earlier.UnixMillis <= event.UnixMillis {
			event.Epoch = max(event.Epoch, earlier.Epoch)
		}
	}
	f.Store.AddEvent(event)
}

// maxEpochSearchCount events are examined for the epoch, because a starting node has no control state yet.
const maxEpochSearchCount = 100
