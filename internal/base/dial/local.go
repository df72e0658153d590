package dial

import (
	"net"
	"slices"
	"time"
)

// IsLocal reports whether address, a HOST:PORT, belongs to this machine. It does not wait for DNS: a host name counts by
// its last answer, and is not local before the first.
//
// The two ends of a connection cannot show this. Linux connects to 127.0.1.1 from 127.0.0.1, and to a secondary address
// of an interface from the primary one.
func IsLocal(address string) bool {
	host, _, _ := net.SplitHostPort(address) // An invalid address has an empty host, which matches nothing.
	ips := []string{host}
	if record := findHostRecord(address); record != nil {
		ips = record.getLastIPs(time.Time{})
	}
	ownAddresses, _ := net.InterfaceAddrs() // After an error, only the loopback addresses are known to be local.
	return slices.ContainsFunc(ips, func(text string) bool {
		ip := net.ParseIP(text)
		return ip.IsLoopback() || slices.ContainsFunc(ownAddresses, func(own net.Addr) bool {
			network, isIP := own.(*net.IPNet)
			return isIP && network.IP.Equal(ip)
		})
	})
}
