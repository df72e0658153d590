package client

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnansweredIDsAreNeverForgotten(t *testing.T) {
	const idCount = 200_000
	var unanswered unansweredIDs
	refusal := &Error{Code: ErrRefused}
	for i := range idCount {
		unanswered.addID(strconv.Itoa(i))
	}
	var matchCount, falseMatchCount int
	for i := range idCount {
		if unanswered.mayContradict(strconv.Itoa(i), refusal) {
			matchCount++
		}
		if unanswered.mayContradict(strconv.Itoa(idCount+i), refusal) {
			falseMatchCount++
		}
	}
	require.Equal(t, idCount, matchCount)
	require.Less(t, falseMatchCount, idCount/1000)
}
