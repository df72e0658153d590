package node_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/node/datadir"
)

// The fault suite's random disk faults omit the history. A single node has no peer that could repair it.
func TestDamagedHistoryFilesStopNoNode(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"random_bytes": func(path string) error {
			data := make([]byte, 4096)
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			return os.WriteFile(path, data, 0o600)
		},
		"truncated": func(path string) error { return os.Truncate(path, 20) },
		"unreadable": func(path string) error {
			return errors.Join(os.Remove(path), os.Mkdir(path, 0o700))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startCluster(configureNodes(t, "a1"))[0]
			n.writeRows(0, 10, "all")
			stopNodes(n)
			paths, err := filepath.Glob(filepath.Join(datadir.GetHistoryPath(n.options.DataDirectory), "*"))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			for _, path := range paths {
				require.NoError(t, damage(path))
			}
			startNodes(n)
			n.waitForMetric("quorate_ready", 1)
			n.writeRows(10, 20, "all")
			n.requireRows(20)
			_, err = n.connectClient().GetHistory(t.Context(), "")
			require.NoError(t, err)
			require.Less(t, n.getMetric(repairs), 1.0)
			stopNodes(n)
		})
	}
}
