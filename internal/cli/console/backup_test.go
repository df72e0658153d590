package console

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/backup"
)

func TestBackupNoteNamesTheTablesOfEverySuspendedWrite(t *testing.T) {
	manifest := new(backup.Manifest)
	manifest.State = &metadata.State{Tables: make([]metadata.Table, 2)}
	for i, name := range []string{"events", "bookings"} {
		manifest.State.Tables[i].ID = api.TableID(i + 1)
		manifest.State.Tables[i].Name = name
	}
	manifest.Suspended = &backup.SuspendedWrites{
		Count: 3, Tables: []api.TableID{2}, Fenced: []metadata.Loss{{Tables: []api.TableID{1, 2}}},
	}
	var diagnostics strings.Builder
	require.NoError(t, (&Console{Output: io.Discard, Diagnostics: &diagnostics}).PrintBackup(manifest))
	require.Contains(t, diagnostics.String(), "lacks 3 writes to [events bookings]")
}
