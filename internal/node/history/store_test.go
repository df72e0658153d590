package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tervola/quorate/internal/api"
)

var testTime = time.Date(2027, 1, 9, 12, 0, 0, 0, time.UTC)

func newTestStore(now *time.Time) *Store { return NewStore("a1", func() time.Time { return *now }) }

func listBodies(s *Store) (bodies []string) {
	records, _ := s.listAfter(0)
	for _, record := range records {
		bodies = append(bodies, fmt.Sprintf("%.20s", record.Body))
	}
	return bodies
}

func copyMessage(t require.TestingT, message *Message) (decoded *Message) {
	encoded, err := json.Marshal(message)
	require.NoError(t, err)
	require.Less(t, len(encoded), 2*maxMessageBytes)
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	return decoded
}

func TestNodesConvergeDespiteLostRepliesAndEmptyRestarts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stores := []*Store{newTestStore(&testTime), newTestStore(&testTime), newTestStore(&testTime)}
		var peerVersions [3][3]Versions
		exchangeRecords := func(caller, peer int, losesReply bool) {
			peerVersions[caller][peer], _ = stores[caller].Exchange(peerVersions[caller][peer],
				func(request *Message) (*Message, error) {
					reply := stores[peer].Answer(copyMessage(t, request))
					if losesReply {
						return nil, errors.New("timeout")
					}
					return copyMessage(t, reply), nil
				})
		}
		// Node 0 never restarts, so the others must end with the latest record of each of its keys.
		expected := map[string]string{}
		for step := range rapid.IntRange(1, 25).Draw(t, "steps") {
			node := rapid.IntRange(0, 2).Draw(t, "node")
			switch action := rapid.IntRange(0, 4).Draw(t, "action"); {
			case action <= 1:
				key := fmt.Sprint(rapid.IntRange(0, 5).Draw(t, "key"))
				body := fmt.Sprint(step, strings.Repeat(" ", rapid.SampledFrom([]int{0, 0, 100 << 10}).Draw(t, "size")))
				stores[node].Add(Record{Kind: KindAdvice, Key: key, UnixMillis: testTime.UnixMilli()}, body)
				if node == 0 {
					expected[key] = fmt.Sprintf("%.20s", `"`+body+`"`)
				}
			case action == 2 && node != 0:
				stores[node] = newTestStore(&testTime)
				peerVersions[node] = [3]Versions{}
			default:
				exchangeRecords(node, (node+1+step%2)%3, rapid.Bool().Draw(t, "loses reply"))
			}
		}
		exchangeRecords(0, 1, false)
		exchangeRecords(2, 1, false)
		exchangeRecords(0, 1, false)
		require.ElementsMatch(t, listBodies(stores[0]), listBodies(stores[1]))
		require.ElementsMatch(t, listBodies(stores[0]), listBodies(stores[2]))
		for _, body := range expected {
			require.Contains(t, listBodies(stores[2]), body)
		}
	})
}

func TestRecordsExpireByKindAndSize(t *testing.T) {
	now := testTime
	s := newTestStore(&now)
	s.Add(Record{Kind: KindSample, UnixMillis: now.UnixMilli()}, "sample")
	s.Add(Record{Kind: KindAdvice, UnixMillis: now.UnixMilli()}, "advice")
	s.Add(Record{Kind: KindAdvice, UnixMillis: now.AddDate(1, 0, 0).UnixMilli()}, "future")
	for i := range 3 {
		s.Add(Record{Kind: KindEvent, UnixMillis: now.UnixMilli() + int64(i)}, fmt.Sprint(i, strings.Repeat("e", 400<<10)))
	}
	now = now.Add(61 * time.Minute)
	s.RemoveExpired()
	assert.Equal(t, []string{`"advice"`, `"1eeeeeeeeeeeeeeeeee`, `"2eeeeeeeeeeeeeeeeee`}, listBodies(s))
}

func TestFlappingInlineScopeDisplacesNoOtherEvent(t *testing.T) {
	s := newTestStore(&testTime)
	s.AddEvent(api.ClusterEvent{Message: "failover", UnixMillis: testTime.UnixMilli() - 2})
	s.AddEvent(DescribeTransition(1, api.ScopeEvent{Scope: "strict", UnixMicros: testTime.UnixMicro() - 1000}))
	for i := range int64(1000) {
		s.AddEvent(DescribeTransition(1, api.ScopeEvent{
			Scope: strings.Repeat("ANY 1 (a) AND ", 140), UnixMicros: testTime.UnixMicro() + i,
		}))
	}
	s.RemoveExpired()
	events := s.GetPage("").Events
	assert.Less(t, len(events), 100)
	assert.Equal(t, "failover", events[0].Message)
	assert.Equal(t, "strict", events[1].Transition.Scope)
}

func TestCursorContinuesOnlyOnItsOwnProcess(t *testing.T) {
	s, other := newTestStore(&testTime), newTestStore(&testTime)
	s.AddEvent(api.ClusterEvent{ID: "leader 2", Message: "late", UnixMillis: 2})
	other.AddEvent(api.ClusterEvent{ID: "leader 2", Message: "early", UnixMillis: 1})
	s.Merge(other.records)
	first := s.GetPage("")
	require.Len(t, first.Events, 1)
	assert.Equal(t, "early", first.Events[0].Message)

	s.Add(Record{Kind: KindSample}, api.Sample{})
	next := s.GetPage(first.Cursor)
	assert.False(t, next.IsComplete)
	assert.Len(t, next.Samples, 1)
	assert.Empty(t, next.Events)
	assert.True(t, other.GetPage(next.Cursor).IsComplete)
}

func TestFilesSurviveDamageAndBelongToOneCluster(t *testing.T) {
	now, directory := testTime, filepath.Join(t.TempDir(), "history")
	loadFiles := func(clusterID string) *Files {
		files := &Files{Store: newTestStore(&now), Directory: directory, ClusterID: clusterID}
		require.NoError(t, files.Load())
		return files
	}
	saveRecords := func(files *Files, bodies ...string) {
		for _, body := range bodies {
			files.Store.Add(Record{Kind: KindAdvice, Key: body[:1], UnixMillis: now.UnixMilli()}, body)
			require.NoError(t, files.Save())
		}
	}
	saveRecords(loadFiles("first"), "a1", "a2", "flipped", "torn")
	paths, _ := filepath.Glob(filepath.Join(directory, "*"))
	require.Len(t, paths, 1)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], []byte(strings.Replace(string(data[:len(data)-3]), "flipped", "flopped", 1)),
		0o600))
	saveRecords(loadFiles("first"), "b")
	assert.ElementsMatch(t, []string{`"a2"`, `"b"`}, listBodies(loadFiles("first").Store))
	assert.Empty(t, listBodies(loadFiles("second").Store))

	now = now.Add(8 * time.Hour)
	require.NoError(t, loadFiles("first").Save())
	assert.NoFileExists(t, paths[0])
}

func FuzzDecodeLines(f *testing.F) {
	f.Add([]byte("\n00000000{}\na3a6bf43{}\n25cbfc4fnull"))
	f.Fuzz(func(t *testing.T, data []byte) {
		s := newTestStore(&testTime)
		s.Merge(decodeLines(data))
		_, err := json.Marshal(s.GetPage(""))
		require.NoError(t, err)
	})
}
