package router_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// A node decodes no value of a link in a cluster without users, so a damaged one is stored.
func TestDamagedValueWithoutUsersFailsOnlyWhatReadsItsRow(t *testing.T) {
	t.Parallel()
	const cause = "the stored value cannot be decompressed"
	manifest := clustertest.StartCluster(t, devcluster.Options{Groups: "a=1", NoWitness: true, RouterCount: 1}).GetManifest()
	address := manifest.Nodes[0].ClientAddress
	sendDamagedValue := func(routerID string, kind api.OperationKind) *api.Error {
		connection, write := dialAddress(t, address), newWrite("bookings", "\xff\x28\xb5\x2f\xfd\x20\x05damaged")
		write.ID, write.Operations[0].Kind = api.HashRequestID([]byte(routerID)), kind
		require.NoError(t, write.Contact.UnmarshalText(requireSuccess(t, connection, "PUT bookings a {}").GetField("position").Bytes))
		l := startLink(t, connection, routerID)
		body, err := l.readMessage(routerlink.KindState)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(body, &l.state))
		answer, err := l.sendRequest(routerlink.KindBatch, write)
		require.NoError(t, err)
		replies, err := forward.DecodeReplies(answer)
		require.NoError(t, err)
		return replies.Responses[0].Error
	}
	runCommand := func(line string) (string, error) {
		command := exec.CommandContext(t.Context(), clustertest.GetExecutable(), strings.Fields(line)...)
		command.Env = append(os.Environ(), "QUORATE_ADDR="+manifest.Routers[0].ClientAddress)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	requireCommands := func(lines ...string) (output string) {
		for _, line := range lines {
			var err error
			output, err = runCommand(line)
			require.NoError(t, err, "%s: %s", line, output)
		}
		return output
	}

	require.Nil(t, sendDamagedValue("first", api.OpPut))
	backup := filepath.Join(t.TempDir(), "backup")
	requireCommands("put bookings z {}", "get bookings a", `patch bookings a {"n":1}`, "verify", "backup --output "+backup,
		"backup verify "+backup)
	require.Regexp(t, cause+`(.|\n)*"z"`, requireCommands("changes --json"))
	for line, expected := range map[string]string{
		"get bookings k": cause, "range bookings": `"k": ` + cause, "export": `"k": ` + cause,
		"index create bookings by_n --field /n": cause, `patch bookings k {"n":1}`: "not JSON", "add bookings k 1": "CONFLICT",
	} {
		output, err := runCommand(line)
		require.Error(t, err, line)
		require.Contains(t, output, expected, line)
	}

	requireCommands("put bookings k {}", "index drop bookings by_n", "index create bookings by_n --field /n")
	require.NotNil(t, sendDamagedValue("indexed", api.OpPut))
	require.NotNil(t, sendDamagedValue("patch", api.OpPatch))
	requireCommands("get bookings k", "export", "verify")
}
