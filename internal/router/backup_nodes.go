package router

import (
	"encoding/json"
	"slices"
	"sync"

	"github.com/tervola/quorate/internal/router/takeover"
)

// maxBackupNodes exceeds the number of backups that a cluster's nodes can serve at once.
const maxBackupNodes = 256

// backupNodes lets a router keep each backup on the node that has its snapshot, whichever connections the backup uses.
type backupNodes struct {
	mutex sync.Mutex
	// entries is in order of the last use.
	entries []takeover.BackupNode
}

// listEntries returns the backups that have begun through this router.
func (b *backupNodes) listEntries() []takeover.BackupNode {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.entries)
}

func (b *backupNodes) addEntries(entries ...takeover.BackupNode) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.entries = append(b.entries, entries...)
	b.entries = b.entries[max(len(b.entries)-maxBackupNodes, 0):]
}

// addBackup takes the JSON that a node has answered to api.AdminBackupBegin.
func (b *backupNodes) addBackup(reply []byte, address string) {
	var description struct{ Checkpoint struct{ ID uint64 } }
	_ = json.Unmarshal(reply, &description) // The client reports an invalid reply.
	b.addEntries(takeover.BackupNode{SnapshotID: description.Checkpoint.ID, Address: address})
}

// findAddress takes the argument of a later operation. It returns "" for an unknown backup, which any node can refuse.
func (b *backupNodes) findAddress(argument []byte) string {
	var request struct{ ID uint64 }
	_ = json.Unmarshal(argument, &request)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	offset := slices.IndexFunc(b.entries, func(entry takeover.BackupNode) bool { return entry.SnapshotID == request.ID })
	if offset < 0 {
		return ""
	}
	used := b.entries[offset]
	b.entries = append(slices.Delete(b.entries, offset, offset+1), used)
	return used.Address
}
