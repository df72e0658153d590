package lostwrites

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

const afterIndex = 100

var lostTable = []byte(metadata.FormatLostWriteTableName(1))

var writeRights = map[string]string{"t": "write"}

// modelRow is a row, or a tombstone if value is nil.
type modelRow struct {
	value   []byte
	version api.Position
	// replacedAt is the version of the last put or delete.
	replacedAt api.Position
}

// modelCluster is a Cluster that remembers only the request IDs in outcomes. Its rows are by table name and key, joined.
type modelCluster struct {
	state *metadata.State
	rows  map[string]modelRow
	last  api.Position
	// beforeResubmit may change the rows between a resubmission's reads and its transaction.
	beforeResubmit func()
	// resubmitError, if set, is the reply to each resubmission.
	resubmitError error
	// results holds the sums of the last transaction, and of the next reported write.
	results       []int64
	pipelineCount int
	// outcomes holds the replies to resends. unusedIDs holds the IDs that a list flags.
	outcomes  map[api.RequestID]api.Response
	unusedIDs map[api.RequestID]bool
}

func newModelCluster() *modelCluster {
	state := &metadata.State{
		ClusterVersion: api.ClusterVersion6, Epoch: 2,
		Tables: []metadata.Table{{ID: 1, Name: "t"}, {ID: 2, Name: string(lostTable)}},
		Losses: []metadata.Loss{{Epoch: 1, AfterIndex: afterIndex, Tables: []api.TableID{1}, IsListed: true}},
	}
	return &modelCluster{
		state: state, rows: map[string]modelRow{}, last: api.Position{Epoch: 1}, beforeResubmit: func() {},
		outcomes: map[api.RequestID]api.Response{}, unusedIDs: map[api.RequestID]bool{},
	}
}

func (c *modelCluster) GetState() *metadata.State { return c.state }

func (c *modelCluster) ReadTombstone(_ api.TableID, key []byte) (storage.Tombstone, error) {
	return storage.Tombstone{Version: c.rows["t"+string(key)].replacedAt}, nil
}

func (c *modelCluster) GetAppliedIndex() uint64 { return c.last.Index }

func (c *modelCluster) Execute(_ context.Context, request *api.Request) (response api.Response, _ error) {
	table := string(request.Table)
	if row := c.rows[table+string(request.Key)]; request.Kind == api.KindGet && row.value != nil {
		return api.Response{Found: true, Value: row.value, Version: row.version}, nil
	}
	if receipt := c.outcomes[request.ID].Receipt; request.Kind == api.KindOutcome && receipt.Position.Epoch != 0 {
		return api.Response{Outcome: api.OutcomeCommitted, Version: receipt.Position}, nil
	}
	if request.Kind != api.KindRange {
		return response, nil
	}
	for _, name := range slices.Sorted(maps.Keys(c.rows)) {
		if name < table+string(request.Key) || name >= table+string(request.End) {
			continue
		}
		key := []byte(name[len(table):])
		if len(response.Rows) == request.Limit {
			response.Next = key
			break
		}
		response.Rows = append(response.Rows, api.Row{Key: key, Value: c.rows[name].value, Version: c.rows[name].version})
	}
	return response, nil
}

func (c *modelCluster) Resubmit(_ context.Context, requests []api.Request) (responses []api.Response) {
	c.pipelineCount++
	for i := range requests {
		response, err := c.resubmitWrite(&requests[i])
		if err != nil && !errors.As(err, &response.Error) {
			response.Error = api.Errorf(api.CodeUnknown, "%v", err)
		}
		responses = append(responses, response)
	}
	return responses
}

func (c *modelCluster) resubmitWrite(request *api.Request) (api.Response, error) {
	c.beforeResubmit()
	if c.resubmitError != nil {
		return api.Response{}, c.resubmitError
	}
	if outcome, isKnown := c.outcomes[request.ID]; isKnown {
		return outcome, nil
	}
	if request.Since != (api.Position{}) && !c.unusedIDs[request.ID] {
		return api.Response{}, api.Errorf(api.CodeUnknown, "forgotten").WithReason(api.ErrorStaleSince)
	}
	err := c.commit(request.Operations...)
	if err == nil {
		c.outcomes[request.ID] = api.Response{Receipt: api.Receipt{Position: c.last}}
	}
	return c.outcomes[request.ID], err
}

func (c *modelCluster) commit(operations ...api.Operation) error {
	c.last.Index++
	c.results = nil
	changed := map[string]modelRow{}
	for i, operation := range operations {
		name := string(operation.Table) + string(operation.Key)
		row, isChanged := changed[name]
		if !isChanged {
			row = c.rows[name]
		}
		isFound, isSame := row.value != nil, row.version == operation.Version
		holds := []bool{true, !isFound, isFound && isSame, isFound, !isFound && isSame,
			isFound && row.replacedAt == operation.Version}
		if !holds[operation.Condition] {
			return api.NewConflictError(api.Conflict{Operation: i + 1, Reason: api.ConflictVersion}, name)
		}
		counter, _ := strconv.ParseInt(string(row.value), 10, 64)
		values := [][]byte{operation.Value, nil, strconv.AppendInt(nil, counter+operation.Delta, 10)}
		values = append(values, nil, slices.Concat(row.value, operation.Value)) // A patch appends its text.
		if operation.Kind == api.OpAdd {
			c.results = append(c.results, counter+operation.Delta)
		}
		if operation.Kind == api.OpPut || operation.Kind == api.OpDelete || operation.Kind == api.OpPatch {
			row.replacedAt = c.last
		}
		if operation.Kind != api.OpCheck {
			changed[name] = modelRow{values[operation.Kind], c.last, row.replacedAt}
		}
	}
	maps.Copy(c.rows, changed)
	return nil
}

func (c *modelCluster) reportWrite(index uint64, user string, isGenerated bool, operations ...api.Operation) {
	id := fmt.Append(nil, index, user)
	c.unusedIDs[api.HashRequestID(id)] = isGenerated
	c.reportRecord(api.Position{Epoch: 1, Index: index}, user, &lostwrite.Record{
		ID: api.HashRequestID(id), IDText: id, IsGenerated: isGenerated, Fingerprint: 1, Operations: operations,
		Results: c.results,
	})
}

func (c *modelCluster) reportRecord(position api.Position, user string, record *lostwrite.Record) {
	for _, put := range lostwrite.AppendRows(nil, position.Index, user, record) {
		c.rows[metadata.FormatLostWriteTableName(position.Epoch)+string(put.Key)] = modelRow{value: put.Value}
	}
}

func (c *modelCluster) listValues() (values [keyCount]string) {
	for key := range values {
		values[key] = string(c.rows[fmt.Sprint("t", key)].value)
	}
	return values
}

func (c *modelCluster) resubmitAll(t *testing.T) []lostlist.Result { return c.resubmitEpoch(t, 1) }

func (c *modelCluster) resubmitEpoch(t *testing.T, epoch uint64) []lostlist.Result {
	page, err := ResubmitWrites(t.Context(), c, lostlist.ResubmitQuery{Query: lostlist.Query{Epoch: epoch}})
	require.NoError(t, err)
	for query := (lostlist.Query{Epoch: epoch}); page.Next != ""; {
		query.Cursor = page.Next
		earlier := page.Results
		page, err = ResubmitWrites(t.Context(), c, lostlist.ResubmitQuery{Query: query})
		require.NoError(t, err)
		page.Results = append(earlier, page.Results...)
	}
	return page.Results
}

const keyCount = 6

// A put's value is a multiple of valueStep, which no sum of ADDs reaches.
const valueStep = 1000

func newOperation(kind api.OperationKind, key, value int) api.Operation {
	operation := api.Operation{Kind: kind, Table: []byte("t"), Key: fmt.Append(nil, key)}
	if kind == api.OpPut {
		operation.Value = fmt.Append(nil, value*valueStep)
	}
	if kind == api.OpAdd {
		operation.Delta = 1
		operation.Min = math.MinInt64
		operation.Max = math.MaxInt64
	}
	return operation
}

// loseRandomWrites returns the cluster after a loss, and the values that it would have had without.
func loseRandomWrites(random *rand.Rand) (c *modelCluster, expected [keyCount]string) {
	c, reference := newModelCluster(), newModelCluster()
	for key := range keyCount / 2 {
		_ = c.commit(newOperation(api.OpPut, key, 1))
	}
	reference.rows = maps.Clone(c.rows)
	reference.last.Index = afterIndex
	for value := range 12 {
		var operations []api.Operation
		for range 1 + random.IntN(3) {
			operation := newOperation(api.OperationKind(random.IntN(4)), random.IntN(keyCount), 2+value)
			if operation.Kind == api.OpCheck || random.IntN(3) == 0 {
				operation.Condition = api.Condition(1 + random.IntN(3))
			}
			if operation.Condition == api.IfVersion {
				operation.Version = reference.rows["t"+string(operation.Key)].version
			}
			operations = append(operations, operation)
		}
		if reference.commit(operations...) == nil {
			c.results = reference.results
			c.reportWrite(reference.last.Index, "", true, operations...)
		}
	}
	c.last = api.Position{Epoch: 2, Index: afterIndex}
	return c, reference.listValues()
}

func TestResubmissionWithoutNewerWritesRestoresTheLostState(t *testing.T) {
	for seed := range uint64(300) {
		c, expected := loseRandomWrites(rand.New(rand.NewPCG(seed, 0)))
		for _, state := range []string{lostlist.ResultResubmitted, lostlist.ResultCommitted} {
			for _, result := range c.resubmitAll(t) {
				require.Equal(t, state, result.State, "seed %d: %+v", seed, result)
			}
			require.Equal(t, expected, c.listValues(), "seed %d", seed)
		}
	}
}

func TestResubmissionOverwritesNoNewerWrite(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			c, _ := loseRandomWrites(random)
			newerValues := map[int]string{}
			writeNewer := func() {
				key := random.IntN(keyCount)
				operation := newOperation(api.OperationKind(random.IntN(2)), key, 100+len(newerValues))
				require.NoError(t, c.commit(operation))
				newerValues[key] = string(operation.Value)
			}
			writeNewer()
			c.beforeResubmit = func() {
				if len(newerValues) < 3 && random.IntN(3) == 0 {
					writeNewer()
				}
			}
			c.resubmitAll(t)
			for key, newer := range newerValues {
				expected, _ := strconv.Atoi(newer)
				actual, _ := strconv.Atoi(c.listValues()[key])
				require.Equal(t, expected, actual, "key %d", key)
				require.Equal(t, newer == "", c.listValues()[key] == "", "key %d", key)
			}
		})
	}
}

func TestAddIsSkippedIfItsClientMayHaveRepeatedIt(t *testing.T) {
	c := newModelCluster()
	c.last = api.Position{Epoch: 2}
	c.reportWrite(afterIndex+1, "", false, newOperation(api.OpAdd, 0, 0))
	c.reportWrite(afterIndex+2, "", false, newOperation(api.OpAdd, 1, 0))
	c.unusedIDs[api.HashRequestID(fmt.Append(nil, afterIndex+2, ""))] = true
	require.NoError(t, c.commit(newOperation(api.OpAdd, 0, 0)))
	results := c.resubmitAll(t)
	require.Contains(t, results[0].Reason, "its client may have repeated it")
	require.Equal(t, lostlist.ResultResubmitted, results[1].State)
	require.Equal(t, [keyCount]string{"1", "1"}, c.listValues())
}

func TestLossFromClusterVersion3AddsToNoChangedCounter(t *testing.T) {
	c := newModelCluster()
	c.state.ClusterVersion = api.ClusterVersion4 - 1
	c.last = api.Position{Epoch: 2}
	for key := range 2 {
		index := afterIndex + 1 + uint64(key)
		c.reportWrite(index, "", false, newOperation(api.OpAdd, key, 0))
		c.unusedIDs[api.HashRequestID(fmt.Append(nil, index, ""))] = true
	}
	put := newOperation(api.OpPut, 0, 5)
	c.rows[string(put.Table)+string(put.Key)] = modelRow{value: put.Value, version: api.Position{Epoch: 2, Index: 1}}
	finalize := &metadata.Proposal{Operator: &metadata.OperatorCommand{
		Command: metadata.Command{FinalizeUpgrade: api.ClusterVersion4},
	}}
	c.state = metadata.ReplicatedState{State: c.state}.ApplyProposal(finalize).State
	require.Contains(t, c.resubmitAll(t)[0].Reason, "may have a newer put")
	require.Equal(t, [keyCount]string{string(put.Value), "1"}, c.listValues())
}

func newVersionedPut(key int, lostIndex uint64) api.Operation {
	operation := newOperation(api.OpPut, key, 5)
	operation.Condition = api.IfVersion
	operation.Version = api.Position{Epoch: 1, Index: lostIndex}
	return operation
}

func TestLostVersionDoesNotMatchACounterThatHasChanged(t *testing.T) {
	c, check := newModelCluster(), newVersionedPut(0, afterIndex+1)
	c.last = api.Position{Epoch: 2}
	check.Kind = api.OpCheck
	check.Value = nil
	c.results = []int64{1}
	c.reportWrite(afterIndex+1, "", true, newOperation(api.OpAdd, 0, 0))
	c.reportWrite(afterIndex+2, "", true, check, newOperation(api.OpPut, 1, 1))
	require.NoError(t, c.commit(newOperation(api.OpAdd, 0, 0)))
	require.Contains(t, c.resubmitAll(t)[1].Reason, "condition")
	require.Equal(t, [keyCount]string{"2"}, c.listValues())
}

func TestLostVersionMatchesOnlyTheSameSum(t *testing.T) {
	for name, test := range map[string]struct {
		lostSum            int64
		hasSkippedAdd      bool
		expectedState      string
		expectedOtherValue string
	}{
		"no earlier ADD": {1, false, lostlist.ResultResubmitted, "1000"},
		"unlisted ADD":   {2, false, lostlist.ResultSkipped, ""},
		"skipped ADD":    {2, true, lostlist.ResultSkipped, ""},
	} {
		c, check := newModelCluster(), newVersionedPut(0, afterIndex+2)
		c.last = api.Position{Epoch: 2}
		check.Kind = api.OpCheck
		check.Value = nil
		require.NoError(t, c.commit(newOperation(api.OpPut, 2, 9)))
		c.results = []int64{1}
		if test.hasSkippedAdd {
			c.reportWrite(afterIndex+1, "", true, newOperation(api.OpAdd, 0, 0), newOperation(api.OpPut, 2, 1))
		}
		c.results = []int64{test.lostSum}
		c.reportWrite(afterIndex+2, "", true, newOperation(api.OpAdd, 0, 0))
		c.reportWrite(afterIndex+3, "", true, check, newOperation(api.OpPut, 1, 1))
		c.reportWrite(afterIndex+4, "", true, newOperation(api.OpPut, 0, 7))
		results := c.resubmitAll(t)
		require.Equal(t, test.expectedState, results[len(results)-2].State, name)
		require.Equal(t, [keyCount]string{"7000", test.expectedOtherValue, "9000"}, c.listValues(), name)
	}
}

func TestErrorIsUnknownOnceAWriteMayHaveCommitted(t *testing.T) {
	refusal := api.NewNoLeaderError("none is elected")
	for _, test := range []struct {
		cause        error
		commitCount  int
		expectedCode api.Code
	}{{refusal, 0, api.CodeRefused}, {refusal, 1, api.CodeUnknown}, {context.Canceled, 0, api.CodeUnknown}} {
		c := newModelCluster()
		c.last = api.Position{Epoch: 2}
		c.reportWrite(afterIndex+1, "", true, newOperation(api.OpPut, 0, 1))
		c.reportWrite(afterIndex+2, "", true, newOperation(api.OpPut, 1, 1))
		c.beforeResubmit = func() {
			if c.last.Index == uint64(test.commitCount) {
				c.resubmitError = test.cause
			}
		}
		_, err := ResubmitWrites(t.Context(), c, lostlist.ResubmitQuery{Query: lostlist.Query{Epoch: 1}})
		var reply *api.Error
		require.ErrorAs(t, err, &reply)
		require.Equal(t, test.expectedCode, reply.Code, err)
		require.Equal(t, api.GetErrorReason(test.cause), reply.Reason)
	}
}

// A router can report any record of its own user.
func TestRecordsOfOneUserDoNotStopThoseOfAnother(t *testing.T) {
	c, oversized := newModelCluster(), newOperation(api.OpPut, 2, 1)
	c.last = api.Position{Epoch: 2}
	c.state.Users = []metadata.User{{Name: "bob", Rights: writeRights}}
	oversized.Value = bytes.Repeat([]byte{api.StoredFormMarker}, api.MaxValueBytes+1)
	c.reportWrite(afterIndex+1, "", true, newOperation(api.OpPut, 0, 1))
	c.reportWrite(afterIndex+1, "bob", true, newOperation(api.OpPut, 1, 1))
	c.reportWrite(afterIndex+2, "bob", true, oversized)
	c.reportWrite(afterIndex+3, "", true, newVersionedPut(0, afterIndex+1))
	results := c.resubmitAll(t)
	require.Equal(t, "its record is invalid", results[2].Reason)
	require.Equal(t, [keyCount]string{"5000", "1000"}, c.listValues())
}

func TestPagesHoldEachLostWriteOfTheUserOnce(t *testing.T) {
	const writeCount = maxPageWriteCount + 10
	c, operation := newModelCluster(), newOperation(api.OpPut, 0, 1)
	c.state.Users = []metadata.User{{Name: "alice", Rights: writeRights}, {Name: "bob", Rights: writeRights}}
	for index := range uint64(afterIndex + writeCount) {
		c.reportWrite(index+1, "alice", true, operation)
		c.reportWrite(index+1, "alice", false, operation) // Another gateway's record.
		c.reportWrite(index+1, "bob", true, operation)
	}
	c.reportWrite(math.MaxUint64, "bob", true) // It has no operation.
	for user, isComplete := range map[string]bool{"alice": true, "bob": false} {
		var list lostlist.List
		lastIndex := uint64(afterIndex)
		for isFirst := true; isFirst || list.Next != ""; isFirst = false {
			var err error
			list, err = ListWrites(t.Context(), c, user, lostlist.Query{Epoch: 1, Cursor: list.Next})
			require.NoError(t, err)
			for _, write := range list.Writes {
				lastIndex++
				require.Equal(t, user, write.User)
				require.Equal(t, lastIndex, write.Position.Index)
			}
		}
		require.EqualValues(t, afterIndex+writeCount, lastIndex)
		require.Equal(t, isComplete, list.Complete)
	}
	for _, query := range []lostlist.Query{{Epoch: 2}, {}, {Epoch: 1, Cursor: "x"}, {Epoch: 1, Cursor: "5"}} {
		_, err := ListWrites(t.Context(), c, "alice", query)
		require.Error(t, err, query)
	}
}

func TestWritesToDistinctKeysShareAPipelineInTheirOrder(t *testing.T) {
	const writeCount = 100
	c := newModelCluster()
	c.last = api.Position{Epoch: 2}
	for i := range writeCount {
		c.reportWrite(afterIndex+1+uint64(i), "", true, newOperation(api.OpPut, i%(writeCount/2), i))
	}
	results := c.resubmitAll(t)
	require.Len(t, results, writeCount)
	for i, result := range results {
		require.EqualValues(t, i+1, result.NewPosition.Index)
	}
	require.Equal(t, 2, c.pipelineCount)
}

func TestReceiptWithoutARecordIsListedForItsUser(t *testing.T) {
	c := newModelCluster()
	c.state.Users = []metadata.User{{Name: "alice"}, {Name: "bob", Rights: writeRights}, {Name: "carol"}}
	c.reportWrite(afterIndex+2, "bob", true, newOperation(api.OpPut, 0, 1))
	for user, offsets := range map[string][]uint64{"alice": {0, 1, 2, 3}, "carol": {2}} {
		for _, offset := range offsets {
			put := lostwrite.NewReceiptRow(afterIndex+offset, user)
			c.rows[string(lostTable)+string(put.Key)] = modelRow{value: put.Value}
		}
	}
	for user, expectedCount := range map[string]int{"alice": 2, "bob": 0, "carol": 0} {
		list, err := ListWrites(t.Context(), c, user, lostlist.Query{Epoch: 1})
		require.NoError(t, err)
		require.Empty(t, list.Gaps, user)
		require.Len(t, slices.DeleteFunc(list.Writes, func(w lostlist.Write) bool { return !w.Abridged }), expectedCount, user)
	}
}
