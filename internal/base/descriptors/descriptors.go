// Package descriptors divides the process's file descriptors, so that clients cannot take those of storage and members.
package descriptors

import "syscall"

const (
	maxStoreFiles     = 32768
	maxPeerHandshakes = 256
	// maxOtherCount covers the members' connections, the log, checkpoints and backups, and probes of members.
	maxOtherCount = 512
)

// Shares sum to less than the open file limit.
type Shares struct {
	// StoreFiles is the size of the store's cache of open files.
	StoreFiles int
	// PeerHandshakes counts the connections to the peer address that have not completed their handshake.
	PeerHandshakes int
	// Clients counts the RESP and HTTP connections together.
	Clients int
}

// GetLimit returns the open file limit of the process.
func GetLimit() int {
	limit := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // On failure the conventional limit stands.
	return int(min(limit.Cur, 1<<20))
}

// Divide returns the shares of an open file limit.
func Divide(limit int) Shares {
	shares := Shares{StoreFiles: min(limit/12, maxStoreFiles), PeerHandshakes: min(limit/12, maxPeerHandshakes)}
	shares.Clients = limit - shares.StoreFiles - shares.PeerHandshakes - min(limit/4, maxOtherCount)
	return shares
}
