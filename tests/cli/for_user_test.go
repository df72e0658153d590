package cli_test

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func TestAdministratorSettlesTheRequestOfAnotherUser(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Groups: "a=1", NoWitness: true, RouterCount: 1}
	manifest := clustertest.StartCluster(t, options).GetManifest()
	node := manifest.GetDataNodes()[0]
	logIn := func(address, user string) shell {
		return shell{t: t}.withEnvironment("QUORATE_ADDR="+address, "QUORATE_USER="+user, "QUORATE_PASSWORD=p")
	}
	anonymous := shell{t: t, environment: []string{"QUORATE_ADDR=" + node.ClientAddress}}
	anonymous.withInput("p").runCommand("user", "create", "root", "--right", "*=admin")
	root := logIn(node.ClientAddress, "root")
	root.withInput("p").runCommand("user", "create", "app", "--right", "*=write,sailings=admin")

	addresses := map[string]string{"node": node.ClientAddress, "router": manifest.Routers[0].ClientAddress}
	for id, address := range addresses {
		root, app := logIn(address, "root"), logIn(address, "app")
		app.runCommand("put", "sailings", "k", "v", "--id", id)
		require.Regexp(t, `not_found\nuser +root`, root.runCommand("outcome", id))
		for _, command := range []string{"outcome", "cancel"} {
			require.Regexp(t, `committed\nuser +app`, root.runCommand(command, id, "--for-user", "app"))
			app.requireFailure("NOPERM", command, id, "--for-user", "root")
			root.requireFailure(`user "ap" does not exist`, command, id, "--for-user", "ap")
			root.requireFailure("--for-user is empty", command, id, "--for-user", "")
		}
		cancelled := runJSON[client.Outcome](root, "cancel", id+"-delayed", "--for-user", "app")
		require.Equal(t, []string{"cancelled", "app"}, []string{cancelled.State, cancelled.User})
		app.requireFailure("ABORTED", "put", "sailings", "k", "v", "--id", id+"-delayed")
		root.runCommand("put", "sailings", "k", "v", "--id", id+"-delayed")
	}

	post := func(user, operation, body string) string {
		url := "http://" + user + ":p@" + node.HTTPAddress + "/v1/" + operation
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		reply, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return string(reply)
	}
	for _, operation := range []string{"outcome", "cancel"} {
		require.Regexp(t, `"committed".*"user":"app"`, post("root", operation, `{"id": "node", "for_user": "app"}`))
		require.Contains(t, post("app", operation, `{"id": "node", "for_user": "root"}`), "NOPERM")
	}
	root.runCommand("user", "drop", "app")
	require.Contains(t, root.runCommand("outcome", "node", "--for-user", "app"), "committed")
}
