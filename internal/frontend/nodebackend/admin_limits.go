package nodebackend

import (
	"context"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/background"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/metadata/auth"
)

const (
	// adminSlotCount bounds the operations of each queue, and so the descriptors with which they probe members.
	adminSlotCount = 8
	// reportInterval bounds the rate of reports, each of which takes time from the write leader or compiles a scope.
	reportInterval    = 20 * time.Millisecond
	adminQueueTimeout = 10 * time.Second
)

var errAdminOverload = api.NewOverloadError(
	"the operation waited %v behind other ADMIN operations", adminQueueTimeout)

// reportOperations are open to every user.
var reportOperations = []string{
	api.AdminStatus, api.AdminTableList, api.AdminScopeList, api.AdminScopeExplain, api.AdminScopeAdvise, api.AdminHistory,
	api.AdminUpgradeStatus, api.AdminPlan,
}

// adminQueues keeps reports from delaying a change, and a slow change from delaying the reports that explain it.
type adminQueues struct{ reports, changes fairshare.Queue }

func newAdminQueues() *adminQueues {
	return &adminQueues{
		reports: fairshare.Queue{SlotCount: adminSlotCount, MinHoldTime: reportInterval},
		changes: fairshare.Queue{SlotCount: adminSlotCount},
	}
}

// admitAdmin precedes all work for an operation.
func (b *Backend) admitAdmin(
	ctx context.Context, a service.Access, name string, argumentBytes int,
) (release func(), err error) {
	if limit := a.GetMaxAdminBytes(); argumentBytes > limit {
		return nil, service.NewArgumentSizeError(argumentBytes, limit)
	}
	queue := &b.adminQueues.changes
	if slices.Contains(reportOperations, name) || a.GetHighestRight() < auth.Admin {
		queue = &b.adminQueues.reports
	}
	waitContext, cancel := context.WithTimeout(ctx, adminQueueTimeout)
	defer cancel()
	release, err = queue.Acquire(waitContext, a.GetOwner())
	switch {
	case err == nil:
		background.Yield()
		return release, nil
	case ctx.Err() != nil:
		return nil, service.ErrConnectionClosing
	default:
		return nil, errAdminOverload
	}
}
