package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

// With the key and a password hash, the reader of an archive could log in to the cluster.
func TestCatalogsLackTheKeyOfTheTokens(t *testing.T) {
	var recorder CatalogRecorder
	recorder.RecordState(&metadata.State{Version: 1, TokenKey: "key"}, 1, time.Now())
	catalogs, latest := recorder.listCatalogs(0)
	require.Empty(t, catalogs[0].State.TokenKey+latest.TokenKey)
}
