package frontend_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/httpapi"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	forkIndex = 100
	// mergedCount exceeds two pages of 10,000 runs.
	mergedCount = 25_000
)

// mergedStore has a copy of every second orphan of epoch 1, from the second one on.
type mergedStore struct{ isBehind atomic.Bool }

func (s *mergedStore) GetApplied() api.Position {
	if s.isBehind.Load() {
		return api.Position{Epoch: 1, Index: forkIndex}
	}
	return api.Position{Epoch: 2, Index: 2 * mergedCount}
}

func (*mergedStore) GetSnapshotExpiry(api.SnapshotID) int64    { return 0 }
func (*mergedStore) ListAborted(_, _ uint64) ([]uint64, error) { return nil, nil }
func (*mergedStore) GetLastMerged(uint64) (uint64, error)      { return forkIndex + 2*mergedCount, nil }
func (*mergedStore) GetMergedIndex(orphan api.Position) (uint64, error) {
	return 1 - orphan.Index%2, nil
}

// startDivergedNode serves the loss record of a diverged node, for tables t and u, and then one of a restore.
func startDivergedNode(t *testing.T, store *mergedStore, fences ...metadata.Fence) *respservertest.Node {
	node := respservertest.Start(t, respservertest.Config{Store: store})
	node.SetState(metadata.State{
		Epoch: 2, History: metadata.History{{Epoch: 1, FirstIndex: 1}, {Epoch: 2, FirstIndex: forkIndex + 1}},
		Tables: []metadata.Table{{ID: 1, Name: "t"}, {ID: 2, Name: "u"}}, Fences: fences,
		Losses: []metadata.Loss{
			{Epoch: 1, AfterIndex: forkIndex, Tables: []api.TableID{1, 2}},
			{Epoch: 7, AfterIndex: 9, LastEpoch: 70, Tables: []api.TableID{1}},
		},
	})
	return node
}

func listExpectedLosses() (losses []client.Loss) {
	for i := range uint64(mergedCount + 1) {
		afterIndex := forkIndex + 2*i
		losses = append(losses, client.Loss{
			Epoch: 1, AfterIndex: afterIndex, LastIndex: afterIndex + 1, Tables: []string{"t", "u"}, State: "lost",
		})
	}
	losses[mergedCount].LastIndex = 0
	return append(losses, client.Loss{
		Epoch: 7, AfterIndex: 9, LastEpoch: 70, ForeignEpochs: [][2]uint64{{71, 1<<53 - 1}}, Tables: []string{"t"},
		State: "lost",
	})
}

func listClientLosses(t *testing.T, node *respservertest.Node) []client.Loss {
	c, err := client.New(client.Options{Addresses: []string{node.Address}})
	require.NoError(t, err)
	defer c.Close()
	losses, err := c.ListLosses(t.Context())
	require.NoError(t, err)
	return losses
}

func TestClientReadsEveryPageOfALossRecord(t *testing.T) {
	require.Equal(t, listExpectedLosses(), listClientLosses(t, startDivergedNode(t, &mergedStore{})))
}

func TestHTTPReplyStatesTheRestOfALossRecordAsPartlyLost(t *testing.T) {
	handler := httpapi.New(httpapi.Config{Service: startDivergedNode(t, &mergedStore{}).Service})
	fetchLosses := func(method, body string) []service.Loss {
		request := httptest.NewRequestWithContext(t.Context(), method, "http://127.0.0.1/v1/losses", strings.NewReader(body))
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, request)
		require.Equal(t, http.StatusOK, recorder.Code, recorder.Body)
		var reply struct{ Losses []service.Loss }
		require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &reply))
		return reply.Losses
	}
	first := fetchLosses(http.MethodGet, "")
	require.Len(t, first, 10_002)
	rest := first[10_000]
	require.Equal(t, service.Loss{
		Epoch: 1, AfterIndex: forkIndex + 20_000, Tables: []string{"t", "u"}, State: "partly_lost", Next: rest.Next,
	}, rest)
	require.EqualValues(t, 70, first[10_001].LastEpoch)
	require.Equal(t, [][2]uint64{{71, 1<<53 - 1}}, first[10_001].ForeignEpochs)

	second := fetchLosses(http.MethodPost, `{"cursor": "`+rest.Next+`"}`)
	require.Len(t, second, 10_001)
	require.Equal(t, rest.AfterIndex, second[0].AfterIndex)
	require.Equal(t, "lost", second[0].State)
}

func TestLossRecordOmitsTheTablesThatAFenceCanStillMerge(t *testing.T) {
	fence := metadata.Fence{Epoch: 1, AfterIndex: forkIndex, Grants: []metadata.Grant{{Tables: []api.TableID{1}}}}
	losses := listClientLosses(t, startDivergedNode(t, &mergedStore{}, fence))
	require.Equal(t, []string{"u"}, losses[0].Tables)
	require.Equal(t, client.Loss{Epoch: 1, AfterIndex: forkIndex, Tables: []string{"t"}, State: "in_doubt"}, losses[len(losses)-1])
}

func TestNodeThatLacksTheCopiesRefusesLosses(t *testing.T) {
	store := &mergedStore{}
	store.isBehind.Store(true)
	reply := respservertest.Dial(t, startDivergedNode(t, store)).RunInline("LOSSES")
	require.Regexp(t, "^-REFUSED this node has not yet applied .*reason=behind", reply)
}

func TestInvalidLossCursorIsRejected(t *testing.T) {
	connection := respservertest.Dial(t, startDivergedNode(t, &mergedStore{}))
	for _, cursor := range []string{"x", "0", "2-1", "-1-1", "0-1x", "0-99999999999999999999"} {
		require.Contains(t, connection.RunInline("LOSSES CURSOR "+cursor), "-ERR invalid cursor", cursor)
	}
	require.Contains(t, connection.RunInline("LOSSES CURSOR"), "LOSSES [CURSOR next]")
}
