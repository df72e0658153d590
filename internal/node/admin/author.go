package admin

import (
	"context"
	"errors"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This node's users may be outdated. So each request to the leader and each probe of a member takes the call's
// api.Author along, and a denial by either ends the call, also where the operation could do without their answer.

var errAuthorRevoked = api.Errorf(api.CodeNoAuth,
	"the user was dropped, or lost its password or admin right, as a member with a later control state reports")

// Execute records the leader's denial.
func (c *call) Execute(ctx context.Context, request *api.Request) (api.Response, error) {
	response, err := c.Cluster.Execute(ctx, request)
	failure, isReply := errors.AsType[*api.Error](err)
	if isReply && (failure.Code == api.CodeNoAuth || failure.Code == api.CodeNoPerm) {
		c.denial.Store(failure)
	}
	return response, err
}

// ProbeNode records the denial of a member whose control state is later than this node's.
func (c *call) ProbeNode(ctx context.Context, member *metadata.Member) (Health, error) {
	version := c.GetState().Version
	health, err := c.Cluster.ProbeNode(ctx, member)
	if health.DenialVersion > version {
		c.denial.Store(errAuthorRevoked)
	}
	return health, err
}

// checkAuthor returns an error if this node or another has denied the call's access since it began.
func (c *call) checkAuthor() error {
	denial := c.denial.Load()
	if denial == nil {
		denial = auth.CheckAuthor(c.GetState(), auth.GetAuthor(c.ctx))
	}
	if denial != nil {
		return denial
	}
	return nil
}

// checkResult withholds a result that may show data from after a revocation. A change keeps its own, which alone is
// true of it.
func (c *call) checkResult(name string) error {
	if c.hasProposed || (slices.Contains(directActions, name) && name != api.AdminBackupBegin) {
		return nil
	}
	return c.checkAuthor()
}
