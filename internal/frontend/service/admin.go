package service

import (
	"context"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// Only a user's rights on many tables make an argument large, and only an administrator may send those.
const (
	MaxAdministratorArgumentBytes = 1 << 20
	maxArgumentBytes              = 32 << 10
)

// An ADMIN operation runs in a control state that the write leader has just confirmed, unless one of these lists has it.
var (
	// LocalOperations do not ask for that. They describe an outage, continue a backup, or ask the leader themselves.
	LocalOperations = []string{
		api.AdminStatus, api.AdminUpgradeStatus, api.AdminHistory,
		api.AdminBackupRead, api.AdminBackupEnd, api.AdminArchiveRead,
	}
	// ControlOperations also run without an answer, because they may restore a leader. The control group checks their
	// author.
	ControlOperations = []string{
		api.AdminTableCreate, api.AdminTableAlter, api.AdminTableDrop,
		api.AdminScopeCreate, api.AdminScopeAlter, api.AdminScopeDrop, api.AdminScopeDegrade, api.AdminScopeRestore,
		api.AdminUserCreate, api.AdminUserAlter, api.AdminUserDrop,
		api.AdminNodeAdd, api.AdminNodeRemove, api.AdminNodePromote, api.AdminNodeDemote,
		api.AdminDeclareLost, api.AdminLossAcknowledge, api.AdminUpgradeFinalize,
	}
	// DiagnosticOperations also run without an answer, within Config.AccessTimeout. They do not report the catalog.
	DiagnosticOperations = []string{api.AdminPlan, api.AdminSlowWrites, api.AdminSlowRequests, api.AdminClientList}
)

// StartupOperations run on a node that waits for its disk check; see SetStartupWait.
var StartupOperations = []string{api.AdminStatus, api.AdminDeclareLost, api.AdminHistory, api.AdminUpgradeStatus}

// RunAdmin runs an administrative operation. body and the result are JSON.
func (a Access) RunAdmin(ctx context.Context, operation string, body []byte) ([]byte, error) {
	result, err := a.service.backend.RunAdmin(ctx, a, operation, body)
	a.auditOperation(operation, body, err)
	return result, err
}

// GetMaxAdminBytes returns the size of the largest argument that RunAdmin accepts from this user.
func (a Access) GetMaxAdminBytes() int {
	if auth.Authorize(a.state, a.identity.Name, auth.Admin, auth.AllTables) == nil {
		return MaxAdministratorArgumentBytes
	}
	return maxArgumentBytes
}

// NewArgumentSizeError rejects an argument of RunAdmin that has size bytes.
func NewArgumentSizeError(size, limit int) error {
	return fmt.Errorf("ADMIN argument has %d bytes; the limit for this user is %d", size, limit)
}
