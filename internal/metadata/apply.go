package metadata

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// errIgnored marks a stale or repeated protocol command.
var errIgnored = errors.New("the command is stale")

// retryableError is a refusal that ends by itself, so the proposer repeats the command until its timeout.
type retryableError struct{ error }

// Proposal is the JSON payload of a Raft entry. Exactly one pointer is set. Applying one twice is harmless.
type Proposal struct {
	Operator      *OperatorCommand   `json:",omitempty"`
	Leader        *LeaderCommand     `json:",omitempty"`
	BeginEpoch    *BeginEpoch        `json:",omitempty"`
	SkipEpochs    *SkipEpochs        `json:",omitempty"`
	SetLeader     *SetLeader         `json:",omitempty"`
	ConfirmQuorum *ConfirmQuorum     `json:",omitempty"`
	Join          *JoinRequest       `json:",omitempty"`
	Promote       *MemberIncarnation `json:",omitempty"`
	Delete        *MemberIncarnation `json:",omitempty"`
	// ConfirmAddition clears Member.AwaitsVoters.
	ConfirmAddition *MemberIncarnation `json:",omitempty"`
	// Holders may accompany Promote.
	Holders MembershipHolders `json:",omitzero"`
}

// CommandID orders the operator commands of one member.
type CommandID struct{ Run, Sequence uint64 }

func (id CommandID) compare(other CommandID) int {
	return cmp.Or(cmp.Compare(id.Run, other.Run), cmp.Compare(id.Sequence, other.Sequence))
}

type OperatorCommand struct {
	Node    api.NodeID
	ID      CommandID
	Command Command
}

// commandResult is the outcome of a member's last operator command. A member submits one at a time.
type commandResult struct {
	Node      api.NodeID
	ID        CommandID
	Error     string `json:",omitempty"`
	Retryable bool   `json:",omitempty"`
}

// ReplicatedState is the Raft state machine: State, and the results that deduplicate operator commands.
// It is immutable.
type ReplicatedState struct {
	State   *State
	Results []commandResult `json:",omitempty"`
}

// ChangesVoters reports whether the proposal may change the Raft configuration.
func (p *Proposal) ChangesVoters() bool {
	if p.Operator != nil {
		return p.Operator.Command.DeclareLost != "" || p.Operator.Command.BarMember != ""
	}
	return p.Join != nil || p.Promote != nil || p.Delete != nil
}

// EncodeJSON encodes one of this package's types, for which encoding cannot fail.
func EncodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

func (r ReplicatedState) FindResult(node api.NodeID) *commandResult {
	return FindElement(r.Results, func(result *commandResult) bool { return result.Node == node })
}

// ApplyProposal returns the state after p. A refused proposal leaves the State pointer unchanged.
func (r ReplicatedState) ApplyProposal(p *Proposal) ReplicatedState {
	operator := p.Operator
	if operator != nil {
		if last := r.FindResult(operator.Node); last != nil && operator.ID.compare(last.ID) <= 0 {
			return r
		}
	}
	next := r.State.clone()
	err := next.applyProposal(p)
	if err == nil {
		next.Version++
		next.GrantUpdateCount++
		if p.Leader == nil || (p.Leader.SetGrants == nil && p.Leader.SetGateways == nil && p.Leader.SetSentScopes == nil) {
			next.GrantUpdateCount = 0
		}
		if operator != nil {
			next.countCatalogChange(r.State)
		}
		r.State = next
	}
	if operator != nil {
		result := commandResult{Node: operator.Node, ID: operator.ID}
		if err != nil {
			result.Error, result.Retryable = err.Error(), errors.As(err, &retryableError{})
		}
		others := slices.DeleteFunc(slices.Clone(r.Results), func(old commandResult) bool {
			return old.Node == operator.Node
		})
		r.Results = slices.Insert(others, 0, result)
	}
	return r
}

// clone copies the state and its slices. Slices and maps within their elements stay shared and immutable.
func (s *State) clone() *State {
	next := *s
	next.Members = slices.Clone(s.Members)
	next.Tables = slices.Clone(s.Tables)
	next.Scopes = slices.Clone(s.Scopes)
	next.Users = slices.Clone(s.Users)
	next.History = slices.Clone(s.History)
	next.Grants = slices.Clone(s.Grants)
	next.Fences = slices.Clone(s.Fences)
	next.Losses = slices.Clone(s.Losses)
	return &next
}

// applyProposal modifies an unpublished clone, which the caller discards after an error.
func (s *State) applyProposal(p *Proposal) error {
	switch {
	case p.Operator != nil:
		return s.applyCommand(&p.Operator.Command)
	case p.Leader != nil:
		return s.applyLeaderCommand(p.Leader)
	case p.BeginEpoch != nil:
		return s.beginEpoch(p.BeginEpoch)
	case p.SkipEpochs != nil:
		return s.skipEpochs(p.SkipEpochs)
	case p.SetLeader != nil:
		return s.setLeader(p.SetLeader)
	case p.ConfirmQuorum != nil:
		return s.confirmQuorum(p.ConfirmQuorum)
	case p.Join != nil:
		return s.joinMember(p.Join)
	case p.Promote != nil:
		s.recordHolders(p.Holders)
		return s.promoteMember(p.Promote)
	case p.ConfirmAddition != nil:
		return s.confirmAddition(p.ConfirmAddition)
	case p.Delete != nil:
		return s.deleteMember(p.Delete)
	}
	return errIgnored
}

func (s *State) applyCommand(c *Command) error {
	operations, fieldCount := *c, 0
	operations.Author = nil
	operations.SetsIsBarred = false
	operations.PasswordChange = 0
	operations.DropSequence = 0
	for _, field := range reflect.ValueOf(operations).Fields() {
		if !field.IsZero() {
			fieldCount++
		}
	}
	switch {
	case fieldCount != 1:
		return fmt.Errorf("the command has %d operations with a name or definition, expected 1", fieldCount)
	case !s.isAuthorized(c.Author):
		return errAuthorRevoked
	case c.AddDictionary != nil:
		return s.addDictionary(c.AddDictionary)
	case c.CreateConsumerTable:
		return s.createConsumerTable()
	case c.CreateTable != nil:
		if s.mayHaveMissedDrop(c.CreateTable.Name, c.DropSequence) {
			return ErrMissedDrop
		}
		return s.createTable(*c.CreateTable)
	case c.AlterTable != nil:
		return s.alterTable(c.AlterTable)
	case c.DropTable != "":
		s.revokeRights(c.DropTable)
		return s.dropTable(c.DropTable)
	case c.LegacyDropTable != "":
		return s.dropTable(c.LegacyDropTable)
	case c.CreateIndex != nil:
		return s.createIndex(c.CreateIndex)
	case c.DropIndex != nil:
		return s.dropIndex(c.DropIndex)
	case c.CreateScope != nil:
		return s.createScope(c.CreateScope)
	case c.AlterScope != nil:
		return s.alterScope(c.AlterScope)
	case c.DropScope != "":
		return s.dropScope(c.DropScope)
	case c.DegradeScope != nil:
		return s.degradeScope(c.DegradeScope)
	case c.RestoreScope != "":
		return s.restoreScope(c.RestoreScope)
	case c.CreateUser != nil:
		return s.createUser(c.CreateUser)
	case c.AlterUser != nil:
		return s.alterUser(c.AlterUser, c.PasswordChange)
	case c.ResetPassword != nil:
		return s.resetPassword(c.ResetPassword)
	case c.SetTokenKey != "":
		return s.setTokenKey(c.SetTokenKey)
	case c.SetSigningKey != nil:
		return s.setSigningKey(*c.SetSigningKey)
	case c.DropUser != "":
		return s.dropUser(c.DropUser)
	case c.AddMember != nil:
		return s.addMember(c.AddMember)
	case c.RemoveMember != "":
		return s.removeMember(c.RemoveMember)
	case c.PromoteMember != "":
		return s.beginPromotion(c.PromoteMember)
	case c.DemoteMember != "":
		return s.beginDemotion(c.DemoteMember)
	case c.AcknowledgeLosses != 0:
		return s.acknowledgeLosses(c.AcknowledgeLosses)
	case c.DeferLossWarning != nil:
		return s.deferLossWarning(c.DeferLossWarning)
	case c.FinalizeUpgrade != 0:
		return s.finalizeUpgrade(c.FinalizeUpgrade)
	case c.DeleteLostWrites != 0:
		return s.deleteLostWrites(c.DeleteLostWrites)
	case len(c.RecordDivergence) > 0:
		return s.recordDivergence(c.RecordDivergence)
	case c.BarMember != "":
		return s.barMember(c.BarMember, c.SetsIsBarred)
	default:
		return s.declareLost(c.DeclareLost, c.SetsIsBarred)
	}
}
