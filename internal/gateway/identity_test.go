package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
)

// A counter or a shared prefix would let one UNKNOWN reply reveal the IDs of other clients' writes.
func TestGeneratedIDsShareNothingWithTheirNeighbours(t *testing.T) {
	seenParts := map[string]bool{}
	for _, key := range [][16]byte{{1}, {2}} {
		generator := newIDGenerator(key)
		for range 100 {
			call := &Call{Request: newPut("k", 1)}
			generator.assignID(call)
			text := generator.getText(call)
			require.Equal(t, api.HashRequestID(text), call.Request.ID)
			for start := 0; start+12 <= len(text); start++ {
				part := string(text[start : start+12])
				require.False(t, seenParts[part], part)
				seenParts[part] = true
			}
		}
	}
}

func newContact(index, staleIndex uint64) forward.Contact {
	return forward.Contact{Position: api.Position{Epoch: 1, Index: index}, StaleIndex: staleIndex}
}

func TestGapIsReportedBeforeTheNewContactIsUsed(t *testing.T) {
	var f *fixture
	var contactsAtGap []uint64
	f = newFixture(t, Config{OnContactGap: func() { contactsAtGap = append(contactsAtGap, f.gateway.contact.Index) }})
	require.False(t, f.gateway.GetStats().HasContact)
	for _, contact := range []forward.Contact{newContact(100, 0), newContact(200, 100), {}, newContact(900, 201)} {
		f.reportContact(contact)
	}
	require.True(t, f.gateway.GetStats().HasContact)
	require.Equal(t, []uint64{200}, contactsAtGap)
	f.submitRequest(nil, newPut("k", 1))
	require.Equal(t, uint64(900), f.receiveRequests()[0].Contact.Index)
}

func TestRepliesThatAccumulatedDuringAPauseHideNoGap(t *testing.T) {
	gapCount := 0
	f := newFixture(t, Config{OnContactGap: func() { gapCount++ }})
	f.reportContact(newContact(100, 0))
	for index := uint64(200); index < 1000; index += 100 {
		f.contact = newContact(index, index-100)
		f.sendResponses()
	}
	f.reportContact(newContact(1000, 900))
	require.Equal(t, 1, gapCount)
}

func TestIdleGatewayProbesFourTimesASecond(t *testing.T) {
	f := newFixture(t, Config{})
	f.receiveRequests()
	first := f.receivedSequence
	f.runConnected(10 * time.Second)
	require.Equal(t, uint64(40), f.receivedSequence-first)
}

// The Go client renews its SINCE only if the error shows that no attempt had an effect.
func TestStaleSinceIsTheReasonOnlyWithoutAnUnansweredAttempt(t *testing.T) {
	f := newFixture(t, Config{})
	resent := f.submitRequest(nil, newPut("a", 1))
	f.receiveRequests()
	f.setLeader(2)
	first := f.submitRequest(nil, newPut("b", 1))
	f.answerRequests(f.receiveRequests(), api.Errorf(api.CodeUnknown, "1:1 is old").WithReason(api.ErrorStaleSince))
	for call, expected := range map[*Call]bool{first: true, resent: false} {
		f.requireCode(call, api.CodeUnknown)
		require.Equal(t, expected, call.Response.Error.Reason == api.ErrorStaleSince, call.Response.Error)
	}
}
