package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/base/dial"
	"github.com/tervola/quorate/internal/base/dial/dnstest"
)

func TestSeedsAndMembersAreResolvedBeforeTheirFirstDial(t *testing.T) {
	answer := dnstest.Answer{IPs: []string{"127.0.0.1"}}
	seed, member := dnstest.NewName(answer), dnstest.NewName(answer)
	book := addressBook{seeds: []string{seed.ReplaceHost(":1")}, ctx: t.Context()}
	book.setMembers([]string{member.ReplaceHost(":1")})
	for _, name := range []*dnstest.Name{seed, member} {
		require.Eventually(t, func() bool { return name.GetReplyCount() > 0 }, 30*time.Second, time.Millisecond)
		name.SetAnswer(dnstest.Answer{})
		require.NoError(t, dial.AwaitAnyAddress(t.Context(), []string{name.ReplaceHost(":1")}, time.Time{}))
	}
}
