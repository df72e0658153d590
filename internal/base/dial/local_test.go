package dial

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheAddressesOfThisMachineAreLocal(t *testing.T) {
	ownAddresses, err := net.InterfaceAddrs()
	require.NoError(t, err)
	for _, own := range ownAddresses {
		require.True(t, IsLocal(net.JoinHostPort(own.(*net.IPNet).IP.String(), "7400")), own)
	}
	require.True(t, IsLocal("127.0.1.1:7400"))
	require.False(t, IsLocal("203.0.113.1:7400"))
	require.False(t, IsLocal(""))

	require.False(t, IsLocal("unresolved.example.com:7400"))
	hostRecords.Store("local.example.com", &hostRecord{lastIPs: []string{"203.0.113.1", "127.0.1.1"}})
	require.True(t, IsLocal("local.example.com:7400"))
}
