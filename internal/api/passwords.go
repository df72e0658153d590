package api

import (
	"slices"
	"time"
)

const (
	// RecentLoginTime is how long a login without an open connection, as over HTTP, counts as use.
	RecentLoginTime = 10 * time.Second
	// maxPasswordAddresses bounds PasswordUse.Addresses.
	maxPasswordAddresses = 16
)

// PasswordUse says who still uses a user's old password.
type PasswordUse struct {
	// InUse says that a connection is open, or that the last use is younger than RecentLoginTime.
	InUse bool `json:"in_use"`
	// ConnectionCount counts the open RESP connections to nodes, which include those that routers hold for clients.
	ConnectionCount int `json:"connection_count"`
	// Addresses holds some of their IP addresses, in ascending order.
	Addresses []string `json:"addresses"`
	// IdleSeconds is the time since the last use. It is absent if no node has seen one since it started.
	IdleSeconds *int64 `json:"idle_seconds,omitempty"`
	// UnknownNodes names the data nodes that did not answer, and that the other fields omit.
	UnknownNodes []string `json:"unknown_nodes"`
}

// Add merges the use that another node or connection has into u.
func (u *PasswordUse) Add(other PasswordUse) {
	u.ConnectionCount += other.ConnectionCount
	for _, address := range other.Addresses {
		if index, exists := slices.BinarySearch(u.Addresses, address); !exists && len(u.Addresses) < maxPasswordAddresses {
			u.Addresses = slices.Insert(u.Addresses, index, address)
		}
	}
	if other.IdleSeconds != nil && (u.IdleSeconds == nil || *other.IdleSeconds < *u.IdleSeconds) {
		u.IdleSeconds = other.IdleSeconds
	}
	u.InUse = u.IdleSeconds != nil && time.Duration(*u.IdleSeconds)*time.Second < RecentLoginTime
}
