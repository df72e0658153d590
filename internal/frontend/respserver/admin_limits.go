package respserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/background"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/metadata/auth"
)

const (
	// Only a user's rights on many tables make an argument large, and only an administrator may send those.
	maxAdministratorArgumentBytes, maxArgumentBytes = 1 << 20, 32 << 10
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

// GetMaxAdminBytes returns the size of the largest argument that RunAdmin accepts from this user.
func (a Access) GetMaxAdminBytes() int {
	if auth.Authorize(a.state, a.identity.Name, auth.Admin, auth.AllTables) == nil {
		return maxAdministratorArgumentBytes
	}
	return maxArgumentBytes
}

// admitAdmin precedes all work for an operation.
func (a Access) admitAdmin(ctx context.Context, name string, argumentBytes int) (release func(), err error) {
	if limit := a.GetMaxAdminBytes(); argumentBytes > limit {
		return nil, newArgumentSizeError(argumentBytes, limit)
	}
	queue := &a.server.adminQueues.changes
	if slices.Contains(reportOperations, name) || a.GetHighestRight() < auth.Admin {
		queue = &a.server.adminQueues.reports
	}
	waitContext, cancel := context.WithTimeout(ctx, adminQueueTimeout)
	defer cancel()
	release, err = queue.Acquire(waitContext, a.GetOwner())
	switch {
	case err == nil:
		background.Yield()
		return release, nil
	case ctx.Err() != nil:
		return nil, errConnectionClosing
	default:
		return nil, errAdminOverload
	}
}

func newArgumentSizeError(size, limit int) error {
	return fmt.Errorf("ADMIN argument has %d bytes; the limit for this user is %d", size, limit)
}
