package respserver

import (
	"bytes"
	"encoding/json"
	"slices"
	"sync"
)

// maxBackupNodes exceeds the number of backups that a cluster's nodes can serve at once.
const maxBackupNodes = 256

// backupNodes lets a router keep each backup on the node that has its snapshot, whichever connections the backup uses.
type backupNodes struct {
	mutex sync.Mutex
	// entries is in order of the last use.
	entries []backupNode
}

type backupNode struct {
	snapshotID uint64
	address    string
}

// addBackup takes the bulk string that a node has answered to api.AdminBackupBegin.
func (b *backupNodes) addBackup(reply []byte, address string) {
	var description struct{ Checkpoint struct{ ID uint64 } }
	_, body, _ := bytes.Cut(reply, []byte("\n"))
	_ = json.Unmarshal(body, &description) // The client reports an invalid reply.
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.entries = append(b.entries[max(len(b.entries)+1-maxBackupNodes, 0):], backupNode{description.Checkpoint.ID, address})
}

// findAddress takes the argument of a later operation. It returns "" for an unknown backup, which any node can refuse.
func (b *backupNodes) findAddress(argument []byte) string {
	var request struct{ ID uint64 }
	_ = json.Unmarshal(argument, &request)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	offset := slices.IndexFunc(b.entries, func(entry backupNode) bool { return entry.snapshotID == request.ID })
	if offset < 0 {
		return ""
	}
	used := b.entries[offset]
	b.entries = append(slices.Delete(b.entries, offset, offset+1), used)
	return used.address
}
