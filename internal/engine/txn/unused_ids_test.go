package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

var (
	listName     = metadata.FormatLostWriteTableName(1)
	lostPosition = api.Position{Epoch: 1, Index: 1}
)

// forgetfulStore remembers no request ID.
type forgetfulStore struct{ storage.Store }

func (forgetfulStore) GetRequest(storage.RequestQuery) (storage.RequestRecord, error) {
	return storage.RequestRecord{}, nil
}

func (s forgetfulStore) GetRequestHorizon() storage.RequestHorizon {
	return storage.RequestHorizon{ForgottenIndex: s.GetApplied().Index}
}

// setList gives the cluster a list of lost writes, with its fence or its loss record.
func (f *fixture) setList(isInDoubt bool) {
	state := *f.sequencer.state
	state.ClusterVersion = api.ClusterVersion4
	state.NextTable = 3
	state.Tables = []metadata.Table{state.Tables[0], {ID: 2, Name: listName, DefaultScope: "ALL CLUSTER"}}
	state.Fences = nil
	if isInDoubt {
		state.Fences = []metadata.Fence{{Epoch: 1, LogCheck: new(metadata.LogCheck)}}
	} else {
		state.Losses = []metadata.Loss{{Epoch: 1, Tables: []api.TableID{1}, Gateways: make([]metadata.Gateway, 1)}}
	}
	f.sequencer.SetState(&state, func(*metadata.Fence) api.NodeSet { return 0 })
}

func (f *fixture) reportID() {
	key := metadata.EncodeLostIDKey(metadata.LostKindID, testID, "")
	put := api.Operation{Table: []byte(listName), Key: key, Value: lostwrite.EncodeIndex(lostPosition.Index)}
	require.Nil(f.t, f.write(put).Error)
}

func TestForgottenIDIsResubmittedOnlyIfItsClientHasNotUsedIt(t *testing.T) {
	add, failingAdd := newOperation(api.OpAdd, "k", ""), newOperation(api.OpAdd, "k", "")
	failingAdd.Max = 0
	newResend := func(operation api.Operation) *api.Request {
		return &api.Request{ID: testID, Origin: 1, Fingerprint: 1, Operations: []api.Operation{operation}}
	}
	for name, test := range map[string]struct {
		use *api.Request
	}{
		"unused":     {},
		"committed":  {use: newResend(add)},
		"conflicted": {use: newResend(failingAdd)},
		"cancelled":  {use: &api.Request{Kind: api.KindCancel, ID: testID}},
	} {
		for _, stage := range []string{"fenced", "use unapplied", "use applied", "forgotten"} {
			f := newFixture(t)
			reportAt := func(current string) {
				if current == stage {
					f.reportID()
				}
			}
			f.setList(true)
			reportAt("fenced")
			f.setList(false)
			f.applyAll()
			if test.use != nil {
				f.commitBatch(f.open(*test.use, f.prepare(*test.use)))
			}
			reportAt("use unapplied")
			f.write(newOperation(api.OpPut, "other", ""))
			f.applyAll()
			reportAt("use applied")
			f.sequencer.store = forgetfulStore{f.store}
			reportAt("forgotten")

			outcome := f.commitBatch(f.prefetch(api.Request{Kind: api.KindOutcome, ID: testID})).Outcome
			mark := api.Operation{
				Condition: api.IfAbsent, Table: []byte(listName),
				Key: metadata.EncodeLostIDKey(metadata.LostKindResubmission, testID, ""),
			}
			err := f.commitBatch(f.prefetch(api.Request{
				ID: testID, Fingerprint: 1, Since: lostPosition, Operations: []api.Operation{add, mark},
			})).Error
			if name == "unused" && stage != "forgotten" {
				require.Equal(t, api.OutcomeLost, outcome, stage)
				require.Nil(t, err)
			} else {
				require.Equal(t, api.OutcomeNotFound, outcome, "%s, %s", name, stage)
				require.Equal(t, api.ErrorStaleSince, err.Reason)
			}
		}
	}
}

func TestLastReplacedConditionPassesOverAddsOnly(t *testing.T) {
	add := newOperation(api.OpAdd, "k", "")
	newGuardedAdd := func(version api.Position) api.Request {
		guarded := add
		guarded.Condition = api.IfLastReplaced
		guarded.Version = version
		return api.Request{Operations: []api.Operation{guarded}}
	}
	for _, replacement := range [][]api.Operation{
		{newOperation(api.OpPut, "k", "43")}, {newOperation(api.OpDelete, "k", "")},
		{newOperation(api.OpDelete, "k", ""), add},
	} {
		for _, isApplied := range []bool{false, true} {
			f := newFixture(t)
			f.setList(false)
			f.write(add)
			require.Nil(t, f.commitBatch(f.prefetch(newGuardedAdd(api.Position{}))).Error)
			replacedAt := f.write(replacement...).Receipt.Position
			f.write(add)
			if isApplied {
				f.applyAll()
			}
			require.Equal(t, api.CodeConflict, f.commitBatch(f.prefetch(newGuardedAdd(api.Position{}))).Error.Code)
			require.Nil(t, f.commitBatch(f.prefetch(newGuardedAdd(replacedAt))).Error)
		}
	}
}

// resubmitAdd returns the error of the resubmission of a write under testID.
func (f *fixture) resubmitAdd() *api.Error {
	mark := api.Operation{
		Condition: api.IfAbsent, Table: []byte(listName), Key: metadata.EncodeLostIDKey(metadata.LostKindResubmission, testID, ""),
	}
	return f.commitBatch(f.prefetch(api.Request{
		ID: testID, Fingerprint: 1, Since: lostPosition, Operations: []api.Operation{newOperation(api.OpAdd, "k", ""), mark},
	})).Error
}

// F902 and F925: one of two data nodes has lost a write to a table that its fence does not cover.
func TestFenceFlagsOnlyTheIDsWhoseResendsItRefuses(t *testing.T) {
	for name, test := range map[string]struct {
		resendScope string
		fencedTable api.TableID
	}{
		"committed": {"majority", 9}, "cancelled": {"invalid", 9}, "fenced": {fencedTable: 1},
	} {
		f := newFinalErrorFixture(t)
		f.setList(true)
		state := *f.sequencer.state
		state.ClusterVersion = api.ClusterVersion6
		state.Fences = []metadata.Fence{{
			Epoch: 1, Grants: []metadata.Grant{{Tables: []api.TableID{test.fencedTable}}},
			LogCheck: &metadata.LogCheck{Tables: []api.TableID{1}},
		}}
		f.sequencer.SetState(&state, func(*metadata.Fence) api.NodeSet { return 0 })
		if test.resendScope != "" {
			f.commitBatch(f.prefetch(api.Request{
				ID: testID, Origin: 1, Fingerprint: 1, Scope: []byte(test.resendScope), Since: lostPosition,
				Operations: []api.Operation{newOperation(api.OpAdd, "k", "")},
			}))
		}
		f.applyAll()
		f.sequencer.store = forgetfulStore{f.store}
		record := lostwrite.Record{ID: testID, Fingerprint: 1, Operations: []api.Operation{newOperation(api.OpAdd, "k", "")}}
		rows := lostwrite.AppendRows(nil, lostPosition.Index, "", &record)
		for i := range rows {
			rows[i].Table = []byte(listName)
		}
		require.Nil(t, f.write(rows...).Error)
		f.setList(false)
		f.applyAll()
		if err := f.resubmitAdd(); test.resendScope == "" {
			require.Nil(t, err, name)
		} else {
			require.NotNil(t, err, name)
			require.Equal(t, api.ErrorStaleSince, err.Reason, name)
		}
	}
}

// F1050: a leader that was only cut off reports its writes again, long after the mirror.
func TestLateSecondReportKeepsTheFlagOfAnUnusedID(t *testing.T) {
	f := newFixture(t)
	f.setList(true)
	f.reportID()
	f.setList(false)
	f.applyAll()
	f.sequencer.store = forgetfulStore{f.store}
	f.reportID()
	require.Nil(t, f.resubmitAdd())
}
