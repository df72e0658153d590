package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/metadata"
)

// setOwner gives the name "app" to a user with identity.
func (f *fixture) setOwner(identity metadata.UserIdentity, isDropped bool) {
	state := *f.sequencer.state
	state.Users, state.DroppedUsers = []metadata.User{{Name: "app", UserIdentity: identity}}, nil
	if isDropped {
		state.Users, state.DroppedUsers = nil, []metadata.DroppedUser{{Name: "app", UserIdentity: identity}}
	}
	f.sequencer.SetState(&state, func(*metadata.Fence) api.NodeSet { return 0 })
}

func newOwnedAdd() api.Request {
	return api.Request{User: "app", ID: testID, Origin: 1, Fingerprint: 1, Operations: []api.Operation{newOperation(api.OpAdd, "k", "")}}
}

func (f *fixture) fetchOwnerOutcome() *api.Response {
	return f.commitBatch(f.prefetch(api.Request{Kind: api.KindOutcome, ID: testID, Key: []byte("app")}))
}

// F927.
func TestRecreatedUserHasItsOwnRequestIDs(t *testing.T) {
	f := newFixture(t)
	for salt := range uint64(3) {
		f.setOwner(metadata.UserIdentity{KeySalt: salt}, false)
		require.Equal(t, api.OutcomeNotFound, f.fetchOwnerOutcome().Outcome)
		receipt := f.commitBatch(f.prefetch(newOwnedAdd())).Receipt
		require.Equal(t, []int64{int64(salt) + 1}, receipt.Results)
		f.applyAll()
		require.Equal(t, receipt.Position, f.commitBatch(f.prefetch(newOwnedAdd())).Receipt.Position)
		f.setOwner(metadata.UserIdentity{KeySalt: salt}, true)
		require.Equal(t, receipt.Position, f.fetchOwnerOutcome().Version, "an administrator asks about the dropped user")
	}
}

func TestRequestPlannedForAnotherOwnerIsNotExecuted(t *testing.T) {
	f := newFixture(t)
	planned := f.prefetch(newOwnedAdd())
	f.setOwner(metadata.UserIdentity{KeySalt: 1}, false)
	require.Equal(t, errOwnerChanged, f.commitBatch(planned).Error)
}

func TestRecreatedUserHasItsOwnLostWrites(t *testing.T) {
	f := newFixture(t)
	f.setList(false)
	reportWrite := func(index uint64) {
		key := metadata.EncodeLostIDKey(metadata.LostKindID, testID, "app")
		require.Nil(t, f.write(api.Operation{Table: []byte(listName), Key: key, Value: lostwrite.EncodeIndex(index)}).Error)
	}
	f.setOwner(metadata.UserIdentity{}, false)
	reportWrite(lostPosition.Index)
	require.Equal(t, api.OutcomeLost, f.fetchOwnerOutcome().Outcome)

	f.setOwner(metadata.UserIdentity{KeySalt: 1, CreatedAfter: lostPosition}, false)
	require.Equal(t, api.OutcomeNotFound, f.fetchOwnerOutcome().Outcome)
	resubmission := newOwnedAdd()
	resubmission.Origin, resubmission.Since = 0, lostPosition
	resubmission.Operations = append(resubmission.Operations, api.Operation{
		Condition: api.IfAbsent, Table: []byte(listName), Key: metadata.EncodeLostIDKey(metadata.LostKindResubmission, testID, "app"),
	})
	require.Equal(t, errFormerOwner, f.commitBatch(f.prefetch(resubmission)).Error)

	// Both users have lost a write with this ID, and a gateway reports the former one's last.
	reportWrite(lostPosition.Index + 1)
	reportWrite(lostPosition.Index)
	response := f.fetchOwnerOutcome()
	require.Equal(t, api.OutcomeLost, response.Outcome)
	require.Equal(t, lostPosition.Index+1, response.Version.Index)
}

// F1170.
func TestResendByARecreatedUserIsNoNewRequest(t *testing.T) {
	f := newFixture(t)
	f.setOwner(metadata.UserIdentity{}, false)
	add := newOwnedAdd()
	add.Since = f.sequencer.getLastPosition()
	createdAfter := f.commitBatch(f.prefetch(add)).Receipt.Position
	f.applyAll()

	state := *f.sequencer.state
	state.DroppedUsers = []metadata.DroppedUser{{Name: "app"}}
	state.Users = []metadata.User{{Name: "app", UserIdentity: metadata.UserIdentity{KeySalt: 1, CreatedAfter: createdAfter}}}
	f.sequencer.SetState(&state, func(*metadata.Fence) api.NodeSet { return 0 })
	cancel := api.Request{Kind: api.KindCancel, User: "app", ID: testID, Since: add.Since}
	outcome := api.Request{Kind: api.KindOutcome, User: "app", ID: testID, Since: add.Since}
	for _, request := range []api.Request{add, cancel, outcome} {
		err := f.commitBatch(f.prefetch(request)).Error
		require.NotNil(t, err, request.Kind)
		require.Equal(t, api.CodeUnknown, err.Code)
		require.Equal(t, api.ErrorStaleSince, err.Reason)
	}
	add.Since = createdAfter
	require.Equal(t, []int64{2}, f.commitBatch(f.prefetch(add)).Receipt.Results)
}
