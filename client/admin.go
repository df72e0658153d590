package client

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/scope"
)

// Arguments and results of the administrative calls. docs/reference/cli.md describes their fields.
type (
	// Status describes the leader, the nodes, the scopes, the grants and the fences.
	Status = api.ClusterStatus
	// NodeStatus is an element of Status.Nodes.
	NodeStatus = api.NodeStatus
	// ShortTimeout is an element of ScopeStatus.ShortTimeouts.
	ShortTimeout = api.ShortTimeout
	// ScopeStatus is an element of Status.Scopes.
	ScopeStatus = api.ScopeStatus
	// ScopeEvent is an element of Status.Events.
	ScopeEvent = api.ScopeEvent
	// GrantStatus is an element of Status.Grants.
	GrantStatus = api.GrantStatus
	// FenceStatus is an element of Status.Fences.
	FenceStatus = api.FenceStatus
	// TableSettings describes a table. In an argument, a nil field keeps the default or the present value.
	TableSettings = api.TableSettings
	// Duration is a time.Duration in TableSettings.
	Duration = api.Duration
	// ScopeDefinition describes a named scope.
	ScopeDefinition = api.ScopeDefinition
	// ScopeExplanation says what each step of a scope guarantees.
	ScopeExplanation = scope.Explanation
	// User holds a name, a password and a map from table name, or "*", to read, write, admin or none.
	User = api.UserDefinition
	// PasswordUse is User.OldPassword.
	PasswordUse = api.PasswordUse
	// Node describes a node to add.
	Node = api.NodeDefinition
	// CatalogChange says whether the write leader has applied a committed change.
	CatalogChange = api.CatalogChange
	// LossDeclaration lists the fences that await a node.
	LossDeclaration = api.LossDeclaration
	// Leadership names an epoch's write leader.
	Leadership = api.Leadership
	// Verification compares the replicas. Its Result is identical, different, index_mismatch or incomplete.
	Verification = api.Verification
	// SlowWrites lists the slowest recent writes of one node's clients.
	SlowWrites = api.SlowWrites
	// SlowWrite is an element of SlowWrites.Writes.
	SlowWrite = api.SlowWrite
	// StageTime is an element of SlowWrite.Stages.
	StageTime = api.StageTime
)

const (
	// adminTimeout is how long a node may take for an administrative change.
	adminTimeout = 30 * time.Second
	// maxVerifyRounds bounds the restarts of VerifyReplicas for replicas that were rebuilt or restarted meanwhile.
	maxVerifyRounds = 3
)

// Confirmation says whether to run a change that would stop writes, given the nodes that are down or behind. Without
// Confirmed, such a change fails with ErrRefused and the reason.
type Confirmation bool

// Confirmed is the CLI's --yes.
const Confirmed Confirmation = true

func runAdmin[Result any](
	ctx context.Context, c *Client, command *command, operation string, argument any,
) (Result, error) {
	err := command.appendAdmin(operation, argument)
	if err != nil {
		return *new(Result), err
	}
	return runAndDecode(ctx, c, command, func(d *decoder, reply resp.Value) (result Result) {
		d.err = json.Unmarshal(reply.Bytes, &result)
		return result
	})
}

func runAdminQuery[Result any](ctx context.Context, c *Client, operation string, argument any) (Result, error) {
	c.selectNode(ctx)
	return runAdmin[Result](ctx, c, &command{}, operation, argument)
}

// runAdminChange never resends an unanswered change, because it has no request ID.
func runAdminChange[Result any](ctx context.Context, c *Client, operation string, argument any) (Result, error) {
	c.selectNode(ctx)
	return runAdmin[Result](ctx, c, &command{hasEffect: true, replyTimeout: adminTimeout}, operation, argument)
}

// ListSlowWrites returns the stage times of the slowest recent writes on the node that answers.
func (c *Client) ListSlowWrites(ctx context.Context) (SlowWrites, error) {
	return runAdmin[SlowWrites](ctx, c, &command{}, api.AdminSlowWrites, nil)
}

// ListTables returns the settings of every table.
func (c *Client) ListTables(ctx context.Context) ([]TableSettings, error) {
	return runAdminQuery[[]TableSettings](ctx, c, api.AdminTableList, nil)
}

// CreateTable creates an empty table.
func (c *Client) CreateTable(ctx context.Context, settings TableSettings) (CatalogChange, error) {
	return runAdminChange[CatalogChange](ctx, c, api.AdminTableCreate, settings)
}

// AlterTable changes the settings that are not nil.
func (c *Client) AlterTable(
	ctx context.Context, settings TableSettings, confirm ...Confirmation,
) (CatalogChange, error) {
	change := api.TableChange{TableSettings: settings, Confirm: slices.Contains(confirm, Confirmed)}
	return runAdminChange[CatalogChange](ctx, c, api.AdminTableAlter, change)
}

// DropTable deletes a table and its rows.
func (c *Client) DropTable(ctx context.Context, name string) (CatalogChange, error) {
	return runAdminChange[CatalogChange](ctx, c, api.AdminTableDrop, api.NameArgument{Name: name})
}

// ListScopes returns the named scopes, the built-in ones included.
func (c *Client) ListScopes(ctx context.Context) ([]ScopeDefinition, error) {
	return runAdminQuery[[]ScopeDefinition](ctx, c, api.AdminScopeList, nil)
}

// ExplainScope says what a scope guarantees on the cluster's present topology.
func (c *Client) ExplainScope(ctx context.Context, nameOrText string) (ScopeExplanation, error) {
	return runAdminQuery[ScopeExplanation](ctx, c, api.AdminScopeExplain, api.ExplainArgument{Scope: nameOrText})
}

// CreateScope gives a name to scope text.
func (c *Client) CreateScope(ctx context.Context, name, text string) (CatalogChange, error) {
	return runAdminChange[CatalogChange](ctx, c, api.AdminScopeCreate, ScopeDefinition{Name: name, Text: text})
}

// AlterScope redefines a scope. Writes in progress keep the definition that admitted them.
func (c *Client) AlterScope(ctx context.Context, name, text string, confirm ...Confirmation) (CatalogChange, error) {
	change := api.ScopeChange{Name: name, Text: text, Confirm: slices.Contains(confirm, Confirmed)}
	return runAdminChange[CatalogChange](ctx, c, api.AdminScopeAlter, change)
}

// DropScope deletes a scope that is no table's default.
func (c *Client) DropScope(ctx context.Context, name string) (CatalogChange, error) {
	return runAdminChange[CatalogChange](ctx, c, api.AdminScopeDrop, api.NameArgument{Name: name})
}

// DegradeScope brings step, counting from 1, into force until RestoreScope. Step 0 selects the next step.
func (c *Client) DegradeScope(ctx context.Context, name string, step int) (CatalogChange, error) {
	return runAdminChange[CatalogChange](ctx, c, api.AdminScopeDegrade, ScopeDefinition{Name: name, OperatorStep: step})
}

// RestoreScope ends the override of DegradeScope.
func (c *Client) RestoreScope(ctx context.Context, name string) (CatalogChange, error) {
	return runAdminChange[CatalogChange](ctx, c, api.AdminScopeRestore, api.NameArgument{Name: name})
}

// ListUsers returns the users and their rights.
func (c *Client) ListUsers(ctx context.Context) ([]User, error) {
	return runAdminQuery[[]User](ctx, c, api.AdminUserList, nil)
}

// CreateUser creates a user. The first user ends anonymous access, and must have the admin right on "*".
func (c *Client) CreateUser(ctx context.Context, user User) (CatalogChange, error) {
	return runAdminChange[CatalogChange](ctx, c, api.AdminUserCreate, user)
}

// AlterUser changes the listed rights, and the password unless it is empty.
func (c *Client) AlterUser(ctx context.Context, user User) (CatalogChange, error) {
	return runAdminChange[CatalogChange](ctx, c, api.AdminUserAlter, user)
}

// DropUser deletes a user other than the last administrator.
func (c *Client) DropUser(ctx context.Context, name string) (CatalogChange, error) {
	return runAdminChange[CatalogChange](ctx, c, api.AdminUserDrop, api.NameArgument{Name: name})
}

// AddNode starts adding a member. Its NodeStatus.Membership is joining until it has caught up.
func (c *Client) AddNode(ctx context.Context, node Node, confirm ...Confirmation) (CatalogChange, error) {
	addition := api.NodeAddition{NodeDefinition: node, Confirm: slices.Contains(confirm, Confirmed)}
	return runAdminChange[CatalogChange](ctx, c, api.AdminNodeAdd, addition)
}

// RemoveNode starts removing a member. It leaves Status.Nodes once no grant or fence needs it.
func (c *Client) RemoveNode(ctx context.Context, name string, confirm ...Confirmation) (CatalogChange, error) {
	change := api.NodeChange{Name: name, Confirm: slices.Contains(confirm, Confirmed)}
	return runAdminChange[CatalogChange](ctx, c, api.AdminNodeRemove, change)
}

// PromoteNode starts making a read replica a voting node. Its Membership in Status.Nodes is "joining" until rules
// count it.
func (c *Client) PromoteNode(ctx context.Context, name string, confirm ...Confirmation) (CatalogChange, error) {
	change := api.NodeChange{Name: name, Confirm: slices.Contains(confirm, Confirmed)}
	return runAdminChange[CatalogChange](ctx, c, api.AdminNodePromote, change)
}

// DemoteNode starts making a voting data node a read replica. Its Role in Status.Nodes changes once no grant or fence
// needs it.
func (c *Client) DemoteNode(ctx context.Context, name string, confirm ...Confirmation) (CatalogChange, error) {
	change := api.NodeChange{Name: name, Confirm: slices.Contains(confirm, Confirmed)}
	return runAdminChange[CatalogChange](ctx, c, api.AdminNodeDemote, change)
}

// PreviewLoss returns what DeclareLost would give up, and changes nothing.
func (c *Client) PreviewLoss(ctx context.Context, name string) (LossDeclaration, error) {
	c.selectNode(ctx)
	// Without a leader the node takes longer than the default ReplyTimeout.
	query := &command{replyTimeout: adminTimeout}
	return runAdmin[LossDeclaration](ctx, c, query, api.AdminDeclareLost, api.DeclareLostArgument{Name: name})
}

// DeclareLost permanently gives up the acknowledged writes that only that node holds. It does nothing
// unless a fence awaits the node, or a failover or a disk check waits for it.
func (c *Client) DeclareLost(ctx context.Context, name string) (LossDeclaration, error) {
	return runAdminChange[LossDeclaration](ctx, c, api.AdminDeclareLost, api.DeclareLostArgument{
		Name: name, Confirm: true,
	})
}

// AcknowledgeLosses ends the warning about the loss records of epoch. ListLosses still returns them.
func (c *Client) AcknowledgeLosses(ctx context.Context, epoch uint64) (CatalogChange, error) {
	return runAdminChange[CatalogChange](ctx, c, api.AdminLossAcknowledge, api.EpochArgument{Epoch: epoch})
}

// SwitchLeader returns once the named node serves as the write leader.
func (c *Client) SwitchLeader(ctx context.Context, name string, confirm ...Confirmation) (Leadership, error) {
	change := api.NodeChange{Name: name, Confirm: slices.Contains(confirm, Confirmed)}
	return runAdminChange[Leadership](ctx, c, api.AdminSwitchover, change)
}

// CancelVerification ends every comparison of VerifyReplicas that is in progress on a reachable replica.
func (c *Client) CancelVerification(ctx context.Context) (Verification, error) {
	c.selectNode(ctx)
	query := &command{replyTimeout: adminTimeout}
	return runAdmin[Verification](ctx, c, query, api.AdminVerify, api.VerifyArgument{Cancel: true})
}

// VerifyReplicas compares the rows of every replica at one position. Each replica reads all of its data.
// reportProgress, unless nil, receives the pending result every few seconds.
func (c *Client) VerifyReplicas(ctx context.Context, reportProgress func(Verification)) (Verification, error) {
	isMissing := func(digest api.ReplicaDigest) bool { return digest.State == api.DigestMissing }
	var argument api.VerifyArgument
	c.selectNode(ctx)
	for round := 1; ; {
		result, err := runAdmin[Verification](ctx, c, &command{replyTimeout: adminTimeout}, api.AdminVerify, argument)
		switch {
		case result.Result == api.VerifyPending:
			argument.Position = result.Position
			if reportProgress != nil {
				reportProgress(result)
			}
		case result.Result == api.VerifyIncomplete && round < maxVerifyRounds && slices.ContainsFunc(result.Nodes, isMissing):
			argument.Position = Position{}
			round++
		default:
			return result, err
		}
	}
}
