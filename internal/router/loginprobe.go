package router

import "context"

// probeLogin is probeLeader for a client's login. The logins of a pool share their probes: after a stall thousands of
// clients log in at once, and a probe for each would add to the leader's load, and exceed the number that a node
// accepts of one link.
func (n *nodeConnection) probeLogin(ctx context.Context) error {
	return n.loginProbes.AwaitCall(ctx, func() error {
		ctx, cancel := context.WithTimeout(n.ctx, verifyTimeout)
		defer cancel()
		return n.probeLeader(ctx)
	})
}
