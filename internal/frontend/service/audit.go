package service

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/audit"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file decides which actions reach the audit log. It serves every protocol, on nodes and on routers.

var (
	// changeOperations get a line each, with their argument.
	changeOperations = slices.Concat(ControlOperations, []string{
		api.AdminIndexCreate, api.AdminIndexDrop, api.AdminConsumerDrop, api.AdminSwitchover, api.AdminLossResubmit,
		api.AdminBackupBegin, api.AdminBackupEnd,
	})
	backupOperations = []string{api.AdminBackupBegin, api.AdminBackupRead, api.AdminBackupEnd, api.AdminArchiveRead}
	// routineOperations are recorded only if they are denied. They continue a backup, or need no right and read no row.
	routineOperations = []string{
		api.AdminBackupRead, api.AdminStatus, api.AdminHistory, api.AdminUpgradeStatus, api.AdminPlan, api.AdminTableList,
		api.AdminTableSizes, api.AdminIndexList, api.AdminConsumerList, api.AdminScopeList, api.AdminScopeExplain,
		api.AdminScopeAdvise,
	}
)

func isDenial(err error) bool { return HasCode(err, api.CodeNoPerm) || HasCode(err, api.CodeNoAuth) }

// AuditDenial completes and records a command if err is a NOPERM or a NOAUTH.
func (s *Service) AuditDenial(record audit.Record, err error) {
	if isDenial(err) {
		record.Event = audit.EventDenial
		s.config.Audit.Add(record.WithResult(err))
	}
}

// IsExport reports whether request scans a snapshot, which is all that a server sees of `quorate export`.
func IsExport(request *api.Request) bool {
	return request.Kind == api.KindRange && request.Consistency == api.AtSnapshot
}

// AuditRequest records a data request that err denies, or with a nil err an export. client has the user and address.
// The record omits the snapshot's ID, with which one reader could use up the quota of distinct exports.
func (s *Service) AuditRequest(client audit.Record, request *api.Request, err error) {
	client.Operation, client.Table = "read", string(request.Table)
	if HasEffect(request) {
		client.Operation = "write"
	}
	if err != nil {
		s.AuditDenial(client, err)
		return
	}
	client.Event = audit.EventExport
	s.config.Audit.Add(client.WithResult(nil))
}

// AuditLogin completes and records a login with the result err. A router knows only the users that have logged in there.
func (s *Service) AuditLogin(record audit.Record, err error) {
	if state := s.GetState(); err != nil && (state == nil || state.FindUser(record.User) == nil) {
		record.User = audit.UnknownUser
	}
	record.Event = audit.EventLogin
	s.config.Audit.Add(record.WithResult(err))
}

func (a Access) newAuditRecord(operation string) audit.Record {
	return audit.Record{User: a.identity.Name, Address: a.Address, Operation: operation}
}

func (a Access) auditOperation(operation string, body []byte, err error) {
	record := a.newAuditRecord(audit.RedactOperation(operation))
	isChange := slices.Contains(changeOperations, record.Operation)
	if isChange && len(body) <= a.GetMaxAdminBytes() {
		record.Argument = audit.RedactArgument(body)
	}
	if isDenial(err) || slices.Contains(routineOperations, record.Operation) {
		a.service.AuditDenial(record, err)
		return
	}
	// Any reader may drop its own consumer, which must not displace the administrators' changes. Only a node knows the rights.
	if isNode := a.service.config.Propose != nil; record.Operation == api.AdminConsumerDrop {
		isChange = isNode && auth.GetHighestRight(a.state, a.identity.Name) == auth.Admin
	}
	record.Event, record.IsChange = audit.EventAdmin, isChange && (err == nil || HasCode(err, api.CodeUnknown))
	if slices.Contains(backupOperations, record.Operation) {
		record.Event = audit.EventBackup
	}
	a.service.config.Audit.Add(record.WithResult(err))
}
