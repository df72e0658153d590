package admin

import (
	"slices"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// digestTimeout bounds one operation. Hashing a large store takes longer, so the caller repeats it.
	digestTimeout      = 5 * time.Second
	digestPollInterval = 100 * time.Millisecond
)

func (c *call) verifyReplicas(argument api.VerifyArgument) (api.Verification, error) {
	if argument.Position == (api.Position{}) && !argument.Cancel {
		response, err := c.Execute(c.ctx, &api.Request{Kind: api.KindVerify})
		if err != nil {
			return api.Verification{}, err
		}
		argument.Position = response.Receipt.Position
	}
	replicas := slices.DeleteFunc(slices.Clone(c.GetState().Members), func(member metadata.Member) bool {
		return !member.Role.HasData()
	})
	digests := make([]api.ReplicaDigest, len(replicas))
	var fetches sync.WaitGroup
	for i := range replicas {
		fetches.Go(func() { digests[i] = c.waitForDigest(&replicas[i], argument) })
	}
	fetches.Wait()
	return api.Verification{Position: argument.Position, Result: compareDigests(digests), Nodes: digests}, nil
}

func (c *call) waitForDigest(member *metadata.Member, argument api.VerifyArgument) (digest api.ReplicaDigest) {
	c.waitUntil(digestTimeout, digestPollInterval, func() bool {
		var err error
		if digest, err = c.FetchDigest(c.ctx, member, argument); err != nil {
			digest = api.ReplicaDigest{State: api.DigestUnreachable, Error: err.Error()}
		}
		return digest.State != api.DigestPending && digest.State != api.DigestUnreachable
	})
	digest.Name = member.Name
	return digest
}

func compareDigests(digests []api.ReplicaDigest) string {
	stateCounts, hashes := map[string]int{}, map[string]bool{}
	indexCounts := map[string]int{}
	for _, digest := range digests {
		stateCounts[digest.State]++
		for _, check := range digest.Indexes {
			indexCounts[check.Result]++
		}
		if digest.State == api.DigestReady {
			hashes[digest.Hash] = true
		}
	}
	switch {
	case len(hashes) > 1:
		return api.VerifyDifferent
	case indexCounts[api.IndexDifferent] > 0:
		return api.VerifyIndexMismatch
	case stateCounts[api.DigestCancelled] > 0:
		return api.VerifyCancelled
	case stateCounts[api.DigestPending] > 0:
		return api.VerifyPending
	case stateCounts[api.DigestReady] < len(digests) || indexCounts[api.IndexUnchecked] > 0:
		return api.VerifyIncomplete
	default:
		return api.VerifyIdentical
	}
}
