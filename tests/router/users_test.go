package router_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func countNodeConnections(t *testing.T, router devcluster.Router) int {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+router.HTTPAddress+"/metrics", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	count, err := strconv.Atoi(string(regexp.MustCompile(`\nquorate_router_node_connections (\d+)`).FindSubmatch(text)[1]))
	require.NoError(t, err)
	return count
}

func TestUsersShareTheLinksAndKeepTheirOwnIDsAcrossARestart(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=1", NoWitness: true, RouterCount: 1})
	manifest := cluster.GetManifest()
	root, connections := createUsers(t, manifest.Nodes[0].ClientAddress), make([]net.Conn, 8)
	for i := range connections {
		requireSuccess(t, root,
			fmt.Sprintf(`ADMIN user.create '{"name": "u%d", "password": "p%d", "rights": {"sailings": "write"}}'`, i, i))
		connections[i] = dialAddress(t, manifest.Routers[0].ClientAddress)
		requireSuccess(t, connections[i], fmt.Sprintf("AUTH u%d p%d", i, i))
		requireSuccess(t, connections[i], "ADD sailings s 1 ID same")
	}
	require.Eventually(t, func() bool { return countNodeConnections(t, manifest.Routers[0]) == 2 }, time.Minute,
		10*time.Millisecond, "the router needs one link to its active node, and one to the leader")

	require.NoError(t, cluster.InjectFault("kill", manifest.Nodes[0].Name))
	require.NoError(t, cluster.InjectFault("start", manifest.Nodes[0].Name))
	for i, connection := range connections {
		var reply resp.Value
		require.Eventually(t, func() bool {
			_, err := fmt.Fprint(connection, "ADD sailings s 1 ID same\r\n")
			if err == nil {
				reply, err = resp.NewReader(connection, 4096).ReadValue()
			}
			return err != nil || !bytes.HasPrefix(reply.Bytes, []byte("UNKNOWN"))
		}, time.Minute, 10*time.Millisecond)
		require.EqualValues(t, 1, reply.GetField("replayed").Integer, reply.GetText())
		require.EqualValues(t, i+1, reply.GetField("results").Elements[0].Integer)
	}
}

func hasText(t *testing.T, directory, text string) (isFound bool) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			content, _ := os.ReadFile(path) // A running node may have removed it.
			isFound = isFound || bytes.Contains(content, []byte(text))
		}
		return nil
	}))
	return isFound
}

// With a secret key and a password hash, the reader of a data directory or a backup could log in to the cluster.
func TestNoFileHasASecretKeyOfTheTokens(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=1", NoWitness: true, RouterCount: 1})
	node, output := cluster.GetManifest().Nodes[0], t.TempDir()
	createUsers(t, node.ClientAddress)
	requireSuccess(t, dialAddress(t, cluster.GetManifest().Routers[0].ClientAddress), "AUTH app secret")
	control := filepath.Join(filepath.Dir(cluster.GetConfigPath()), node.Name, "current", "control")
	require.Eventually(t, func() bool { return hasText(t, control, "SigningKeys") }, time.Minute, 10*time.Millisecond)
	require.False(t, hasText(t, control, "TokenKey"))
	command := exec.CommandContext(t.Context(), clustertest.GetExecutable(), "backup", "--output", filepath.Join(output, "b"))
	command.Env = append(os.Environ(), "QUORATE_ADDR="+node.ClientAddress, "QUORATE_USER=root", "QUORATE_PASSWORD=secret")
	text, err := command.CombinedOutput()
	require.NoError(t, err, string(text))
	require.False(t, hasText(t, output, "TokenKey"))
}
