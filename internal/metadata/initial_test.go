package metadata

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// What NewRecoveredState does with each field of State. See journal/recovered-state.md.
var (
	// carriedFields describe the data, and keep their values.
	carriedFields = strings.Fields(`Tables NextTable DroppedTables LastDictionary Scopes Users PasswordResets UpgradeEpoch
		DroppedUsers FormerLeaders Losses`)
	// continuedFields follow from the old values. Each has a test of its own.
	continuedFields = strings.Fields(`CatalogChangeCount Epoch History EarlierSkipEpochs`)
	// resetFields are those of a new cluster. They describe members, processes and secrets, or the caller sets them, or it
	// has turned them into Losses.
	resetFields = strings.Fields(`Version GrantUpdateCount ClusterID ClusterVersion TokenKey SigningKeys
		Members NextSlot RemovedNames RemovedAddresses MembershipVersion PendingQuorumVersion Departing Demoted
		RecentDrops DroppedTimeouts SentScopes ScopeUses
		Leader LeaderRun Resigned Successor Stalled SealedLogs EarlierLogs Skips
		Grants GrantSequence Gateways GatewaySequence FirstGatewayEpoch
		ReplacedClusterID ExaminedEpoch InheritedLog
		Fences LossChecks PendingLosses LiftedMerges`)
)

// fillValue sets value to something other than zero. The elements of a slice or a map stay zero.
func fillValue(value reflect.Value) {
	switch valueType := value.Type(); value.Kind() {
	case reflect.Struct:
		fillValue(value.Field(0))
	case reflect.Slice:
		value.Set(reflect.MakeSlice(valueType, 1, 1))
	case reflect.Map:
		value.Set(reflect.MakeMap(valueType))
		value.SetMapIndex(reflect.Zero(valueType.Key()), reflect.Zero(valueType.Elem()))
	case reflect.Pointer:
		value.Set(reflect.New(valueType.Elem()))
	case reflect.Bool:
		value.SetBool(true)
	default:
		value.Set(reflect.ValueOf(7).Convert(valueType))
	}
}

func TestRecoveryCarriesContinuesOrResetsEveryFieldOfTheState(t *testing.T) {
	members, previous := []Member{{Name: "a1", Group: "a"}}, &State{}
	var names []string
	for field, value := range reflect.ValueOf(previous).Elem().Fields() {
		names = append(names, field.Name)
		fillValue(value)
	}
	require.ElementsMatch(t, names, slices.Concat(carriedFields, continuedFields, resetFields),
		"decide what a restore does with a new field of State, and list it above")

	previous.ClusterVersion, previous.Resigned = api.ClusterVersion5, false
	previous.History = History{{Epoch: 7, FirstIndex: 1, Leader: api.NoNode}}
	recovered, err := NewRecoveredState("new", members, "a1", previous, api.Position{Epoch: 7, Index: 1})
	require.NoError(t, err)
	initial, err := NewState("new", members, nil, nil)
	require.NoError(t, err)
	getField := func(state *State, name string) any { return reflect.ValueOf(*state).FieldByName(name).Interface() }
	for _, name := range carriedFields {
		require.Equal(t, getField(previous, name), getField(recovered, name), name)
	}
	for _, name := range continuedFields {
		require.NotEqual(t, getField(initial, name), getField(recovered, name), name)
	}
	for _, name := range resetFields {
		require.Equal(t, getField(initial, name), getField(recovered, name), name)
	}
}
