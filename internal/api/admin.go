package api

import "time"

// Operations of the ADMIN command, each with its JSON argument and result.
const (
	AdminStatus       = "status"            // none -> ClusterStatus
	AdminTableList    = "table.list"        // none -> []TableSettings
	AdminTableCreate  = "table.create"      // TableSettings -> CatalogChange
	AdminTableAlter   = "table.alter"       // TableChange -> CatalogChange
	AdminTableDrop    = "table.drop"        // NameArgument -> CatalogChange
	AdminScopeList    = "scope.list"        // none -> []ScopeDefinition
	AdminScopeCreate  = "scope.create"      // ScopeDefinition -> CatalogChange
	AdminScopeAlter   = "scope.alter"       // ScopeChange -> CatalogChange
	AdminScopeDrop    = "scope.drop"        // NameArgument -> CatalogChange
	AdminScopeDegrade = "scope.degrade"     // ScopeDefinition -> CatalogChange
	AdminScopeRestore = "scope.restore"     // NameArgument -> CatalogChange
	AdminScopeExplain = "scope.explain"     // ExplainArgument -> scope.Explanation
	AdminPlan         = "plan"              // PlanArgument -> Plan
	AdminUserList     = "user.list"         // none -> []UserDefinition
	AdminUserCreate   = "user.create"       // UserDefinition -> CatalogChange
	AdminUserAlter    = "user.alter"        // UserDefinition -> CatalogChange
	AdminUserDrop     = "user.drop"         // NameArgument -> CatalogChange
	AdminConsumerList = "consumer.list"     // none -> []Consumer
	AdminConsumerDrop = "consumer.drop"     // NameArgument -> CatalogChange
	AdminNodeAdd      = "node.add"          // NodeAddition -> CatalogChange
	AdminNodeRemove   = "node.remove"       // NodeChange -> CatalogChange
	AdminNodePromote  = "node.promote"      // NodeChange -> CatalogChange
	AdminNodeDemote   = "node.demote"       // NodeChange -> CatalogChange
	AdminDeclareLost  = "node.declare-lost" // DeclareLostArgument -> LossDeclaration
	AdminSwitchover   = "switchover"        // NodeChange -> Leadership
	AdminBackupBegin  = "backup.begin"      // backup.BeginRequest -> backup.Description
	AdminBackupRead   = "backup.read"       // backup.ChunkRequest -> bytes and their CRC-32, not JSON
	AdminBackupEnd    = "backup.end"        // backup.ChunkRequest -> empty object
	AdminArchiveRead  = "archive.read"      // archive.ReadRequest -> catalogs and frames, not JSON
	AdminVerify       = "verify"            // VerifyArgument -> Verification
	AdminSlowWrites   = "slow-writes"       // none -> SlowWrites
	AdminScopeAdvise  = "scope.advise"      // AdviceArgument -> ScopeAdvice
	AdminSlowRequests = "slow-requests"     // none -> SlowRequests
	AdminClientList   = "client.list"       // none -> ClientList
	AdminHistory      = "history"           // HistoryArgument -> History

	AdminLossAcknowledge = "loss.acknowledge" // EpochArgument -> CatalogChange
	AdminUpgradeStatus   = "upgrade.status"   // none -> UpgradeStatus
	AdminUpgradeFinalize = "upgrade.finalize" // FinalizeArgument -> UpgradeStatus
	AdminLossWrites      = "loss.writes"      // lostlist.Query -> lostlist.List
	AdminLossResubmit    = "loss.resubmit"    // lostlist.ResubmitQuery -> lostlist.Resubmission
)

// EpochArgument names the loss records of one epoch.
type EpochArgument struct {
	Epoch uint64 `json:"epoch"`
	// DeleteWrites also deletes the list of the lost writes.
	DeleteWrites bool `json:"delete_writes,omitempty"`
}

// NameArgument names a table, scope, user or node.
type NameArgument struct {
	Name string `json:"name"`
}

// NodeChange names a node. Without Confirm, an operation that would stop writes is refused.
type NodeChange struct {
	Name    string `json:"name"`
	Confirm bool   `json:"confirm,omitempty"`
}

// NodeAddition defines a new member. Confirm allows one under which writes would stop.
type NodeAddition struct {
	NodeDefinition
	Confirm bool `json:"confirm,omitempty"`
}

// ScopeChange redefines a scope. Confirm allows a change that would stop writes.
type ScopeChange struct {
	Name    string `json:"name"`
	Text    string `json:"text"`
	Confirm bool   `json:"confirm,omitempty"`
}

// TableChange alters a table. Confirm allows a change that would stop writes.
type TableChange struct {
	TableSettings
	Confirm bool `json:"confirm,omitempty"`
}

// ExplainArgument holds a scope's name or text.
type ExplainArgument struct {
	Scope string `json:"scope"`
}

// CatalogChange is the result of a change that the control group has committed.
type CatalogChange struct {
	// LeaderApplied is false if no write leader confirmed the change in time. Each leader applies it
	// when it next hears from the control group.
	LeaderApplied bool `json:"leader_applied"`
}

// Duration is a time.Duration whose JSON form is a string such as "10ms".
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// TableSettings describes a table. In an argument, a nil field keeps the default or the present value.
type TableSettings struct {
	Name string `json:"name"`
	// DefaultScope is the name or text of the scope of writes that give none.
	DefaultScope *string `json:"default_scope,omitempty"`
	// MinimumRule must be implied by every step of a write's scope. The empty string allows any rule.
	MinimumRule *string `json:"minimum_rule,omitempty"`
	// GrantThreshold is how long a weak rule waits for a majority before the leader requests a table grant.
	GrantThreshold *Duration `json:"grant_threshold,omitempty"`
	// WriteWhileFenced admits unconditional writes without a request ID while only ASYNC grants fence the table.
	WriteWhileFenced *bool `json:"write_while_fenced,omitempty"`
	// DeclareLostAfter is how long a fence awaits a missing leader's ASYNC writes. With 0, it awaits an operator.
	DeclareLostAfter *Duration `json:"declare_lost_after,omitempty"`
	// Dictionary is what compression dictionaries may hold: "structure" (no text of any row), "content" or "none".
	Dictionary *string `json:"dictionary,omitempty"`
}

// ScopeDefinition describes a named scope.
type ScopeDefinition struct {
	Name string `json:"name"`
	Text string `json:"text,omitempty"`
	// OperatorStep is the step, counting from 1, that an operator has brought into force. In a result,
	// 0 means no override; in the argument of a degrade, it means the next step.
	OperatorStep int `json:"operator_step,omitempty"`
}

// UserDefinition describes a user. Results have no Password; in a change, an empty one keeps the old.
type UserDefinition struct {
	Name     string `json:"name"`
	Password string `json:"password,omitempty"`
	// AddPassword, in a change, replaces Password if the present one is to stay valid until DropOldPassword.
	AddPassword     string `json:"add_password,omitempty"`
	DropOldPassword bool   `json:"drop_old_password,omitempty"`
	// OldPassword is set in a result while the user has two passwords.
	OldPassword *PasswordUse `json:"old_password,omitempty"`
	// Rights maps a table name, or "*" for every table, to read, write or admin. In a change, none revokes.
	Rights map[string]string `json:"rights"`
}

// NodeDefinition describes a node to add.
type NodeDefinition struct {
	Name          string `json:"name"`
	Group         string `json:"group"`
	Witness       bool   `json:"witness"`
	ReadReplica   bool   `json:"read_replica,omitempty"`
	PeerAddress   string `json:"peer_address"`
	ClientAddress string `json:"client_address"`
	HTTPAddress   string `json:"http_address"`
}

// DeclareLostArgument names a node. Without Confirm, the operation changes nothing.
type DeclareLostArgument struct {
	Name    string `json:"name"`
	Confirm bool   `json:"confirm"`
}

// LossDeclaration says what declaring a node lost gives up.
type LossDeclaration struct {
	Declared bool `json:"declared"`
	// Awaited says that a disk check or a failover is waiting for the node.
	Awaited bool `json:"awaited"`
	// Fences holds the fences that await the node. Their tables' writes above AfterIndex may be lost.
	Fences []FenceStatus `json:"fences"`
}

// Leadership names an epoch's write leader.
type Leadership struct {
	Leader string `json:"leader"`
	Epoch  uint64 `json:"epoch"`
}

// VerifyArgument continues the comparison at Position. The zero position starts a new one.
type VerifyArgument struct {
	Position Position `json:"position"`
	// Cancel instead ends every comparison that is in progress.
	Cancel bool `json:"cancel,omitempty"`
}

// Values of Verification.Result.
const (
	VerifyIdentical = "identical"
	VerifyDifferent = "different"
	// VerifyPending says that a replica is still catching up or hashing.
	VerifyPending = "pending"
	// VerifyIncomplete says that a replica has no digest, and that the others are identical.
	VerifyIncomplete = "incomplete"
	VerifyCancelled  = "cancelled"
)

// Verification compares the replicas' rows at one position.
type Verification struct {
	Position Position        `json:"position"`
	Result   string          `json:"result"`
	Nodes    []ReplicaDigest `json:"nodes"`
}

// Values of ReplicaDigest.State.
const (
	DigestReady       = "ready"
	DigestPending     = "pending"
	DigestUnreachable = "unreachable"
	// DigestMissing says that the node passed the position by a restart or a rebuild, or could not read its rows.
	DigestMissing   = "missing"
	DigestCancelled = "cancelled"
)

// ReplicaDigest summarizes one replica's rows.
type ReplicaDigest struct {
	Name     string `json:"name"`
	State    string `json:"state"`
	RowCount uint64 `json:"row_count"`
	Hash     string `json:"hash"`
	Error    string `json:"error,omitempty"`
	// ProgressPercent estimates the part of the rows that the RowCount of a pending digest covers.
	ProgressPercent int          `json:"progress_percent,omitempty"`
	Indexes         []IndexCheck `json:"indexes,omitempty"`
}
