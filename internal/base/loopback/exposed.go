package loopback

import (
	"net"
	"net/netip"
	"strings"
)

// FindExposed returns the first of addresses that is neither empty nor on a loopback interface, or "".
func FindExposed(addresses ...string) string {
	for _, address := range addresses {
		hostName, _, _ := net.SplitHostPort(address)
		ip, _ := netip.ParseAddr(hostName)
		if address != "" && !ip.IsLoopback() && !strings.EqualFold(hostName, "localhost") {
			return address
		}
	}
	return ""
}
