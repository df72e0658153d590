package outdated_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func TestPasswordIsResetOnANodeThatMissedItsLastChange(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.createUser("root", adminRights)
	f.dialAsUser(f.replica, "root")
	f.injectFault("stop", f.replica.Name)
	_, err := f.database.AlterUser(t.Context(), client.User{Name: "root", Password: "forgotten"})
	require.NoError(t, err)

	reset := exec.CommandContext(t.Context(), clustertest.GetExecutable(),
		"user", "reset-password", "root", "--data-dir", f.replica.DataDirectory)
	reset.Stdin = strings.NewReader("replacement\n")
	output, err := reset.CombinedOutput()
	require.NoError(t, err, "%s", output)
	f.injectFault("start", f.replica.Name)
	f.waitUntil("the password is reset", func() bool { return f.dialNode(f.leader).runLine("AUTH root replacement") == "" })
}
