package cli_test

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

const idleUserPassword = "idle-connections"

// openIdleConnection logs in as user, and keeps the connection until the test ends.
func openIdleConnection(t *testing.T, address, user string) error {
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	if err != nil {
		return err
	}
	t.Cleanup(func() { _ = connection.Close() })
	deadlineErr := connection.SetDeadline(time.Now().Add(time.Minute))
	_, writeErr := connection.Write(resp.AppendCommand(nil, "AUTH", user, idleUserPassword))
	reply, err := resp.NewReader(connection, 512).ReadValue()
	if reply.Type == resp.TypeError {
		err = errors.New(reply.GetText())
	}
	return errors.Join(deadlineErr, writeErr, err)
}

// The second user's logins outnumber the descriptors that are reserved for them, and wait for the first password hash.
func TestIdleConnectionsOfOneUserCloseNoNewConnectionOfAnother(t *testing.T) {
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Executable: clustertest.GetExecutable(), Directory: t.TempDir(), Groups: "a=1", NoWitness: true, NoProxy: true,
		OpenFileLimit: conventionalFileLimit, Settings: []string{"disk_reserve=16MiB"}, RouterCount: 1,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	manifest := cluster.GetManifest()
	options := client.Options{Addresses: []string{manifest.Nodes[0].ClientAddress}}
	for _, name := range []string{"idle", "router", "node"} {
		user := client.User{Name: name, Password: idleUserPassword, Rights: map[string]string{"*": "admin"}}
		_, err = newClient(t, options).CreateUser(t.Context(), user)
		require.NoError(t, err)
		options.User = "idle"
		options.Password = idleUserPassword
	}
	addresses := map[string]string{"router": manifest.Routers[0].ClientAddress, "node": manifest.Nodes[0].ClientAddress}
	for user, address := range addresses {
		t.Run(user, func(t *testing.T) {
			var refusal error
			for refusal == nil {
				refusal = openIdleConnection(t, address, "idle")
			}
			require.ErrorContains(t, refusal, "max number of clients reached")
			var logins errgroup.Group
			for range 200 {
				logins.Go(func() error { return openIdleConnection(t, address, user) })
			}
			require.NoError(t, logins.Wait())
		})
	}
}
