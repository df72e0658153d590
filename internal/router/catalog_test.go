package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/metadata"
)

func TestNodeThatIsBehindTakesNoDictionaryFromTheCatalog(t *testing.T) {
	c, ahead, behind := newCatalog(new(Router)), new(nodeConnection), new(nodeConnection)
	c.linkTables[ahead], c.linkTables[behind] = map[api.TableID]bool{}, map[api.TableID]bool{}
	apply := func(n *nodeConnection, version uint64, update routerlink.Update) []metadata.Table {
		update.State = &metadata.State{Version: version}
		c.applyTables(n, &update)
		return c.listTables()
	}
	plain := []metadata.Table{{ID: 1, Name: "t"}}
	trained := []metadata.Table{{ID: 1, Name: "t", Dictionaries: []metadata.Dictionary{{ID: 1}}}}
	removal := routerlink.Update{RemovedTables: []api.TableID{1}}
	require.Equal(t, trained, apply(ahead, 5, routerlink.Update{Tables: trained}))
	require.Equal(t, trained, apply(behind, 3, routerlink.Update{IsComplete: true}))
	require.Equal(t, trained, apply(behind, 4, routerlink.Update{Tables: plain}))
	require.Equal(t, trained, apply(behind, 5, removal), "it has yet to read a session that the other node has")

	c.removeLink(ahead)
	require.Equal(t, trained, apply(behind, 4, routerlink.Update{IsComplete: true}))
	require.Empty(t, apply(behind, 6, routerlink.Update{IsComplete: true}))
}
