package config

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"github.com/tervola/quorate/internal/metadata"
)

var (
	hostNamePattern = regexp.MustCompile(`^([a-z0-9_-]+\.)*[a-z0-9_-]+\.?$`)
	// numericHostPattern matches hosts such as 010.0.0.1 and 10.1, which C resolvers read as other addresses.
	numericHostPattern = regexp.MustCompile(`(^|\.)(\d+|0x[0-9a-f]*)\.?$`)
)

// ValidateAddresses checks the addresses of a member that no configuration file describes.
func ValidateAddresses(member *metadata.Member) error {
	node := Node{
		Name: member.Name, Witness: member.Role == metadata.RoleWitness,
		PeerAddress: member.PeerAddress, ClientAddress: member.ClientAddress, HTTPAddress: member.HTTPAddress,
	}
	return node.validateAddresses(map[string]string{})
}

// normalizeAddress returns the canonical form of HOST:PORT. An absent host is loopback.
func normalizeAddress(address string) (string, error) {
	hostName, portText, _ := net.SplitHostPort(address)
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return "", errors.New("expected HOST:PORT with a port from 1 to 65535")
	}
	hostName = cmp.Or(strings.ToLower(hostName), "127.0.0.1")
	_, err = netip.ParseAddr(hostName)
	if err != nil && (!hostNamePattern.MatchString(hostName) || numericHostPattern.MatchString(hostName)) {
		return "", errors.New("expected an IP address without leading zeros, or a host name, before the port")
	}
	return net.JoinHostPort(hostName, strconv.FormatUint(port, 10)), nil
}
