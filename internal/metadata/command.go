package metadata

import (
	"time"

	"github.com/tervola/quorate/internal/api"
)

// DefaultGrantThreshold and DefaultScopeName are the settings of a table created without options.
const (
	DefaultGrantThreshold = 10 * time.Millisecond
	DefaultScopeName      = "strict"
)

// Command is an operator's change to State. Exactly one operation is set. It is JSON-serializable.
type Command struct {
	Author *Author `json:",omitempty"`
	// SetsIsBarred accompanies DeclareLost and BarMember. A command of release 0.2.0 lacks it, and leaves
	// Predecessor.IsBarred unset, as on the members that applied it then.
	SetsIsBarred bool `json:",omitempty"`

	// CreateTable ignores ID. An empty DefaultScope means DefaultScopeName; GrantThreshold has no default.
	CreateTable *Table      `json:",omitempty"`
	AlterTable  *AlterTable `json:",omitempty"`
	// DropSequence accompanies CreateTable. It is GetDropSequence of the state for which the
	// table's ReplacesAfter was chosen.
	DropSequence int `json:",omitempty"`
	// DropTable also revokes every right on the table. LegacyDropTable, the command of release 0.1.0, does not:
	// a member may still hold it unapplied, and must reach the same state as those that applied it then.
	DropTable       string        `json:"DropTableAndRights,omitempty"`
	LegacyDropTable string        `json:"DropTable,omitempty"`
	CreateIndex     *IndexCommand `json:",omitempty"`
	DropIndex       *IndexCommand `json:",omitempty"`
	// AddDictionary comes from a gateway, not from an operator.
	AddDictionary *AddDictionary `json:",omitempty"`
	// CreateConsumerTable comes from the node that serves the first named consumer.
	CreateConsumerTable bool `json:",omitempty"`

	// CreateScope and AlterScope use Name and Text.
	CreateScope *NamedScope `json:",omitempty"`
	AlterScope  *NamedScope `json:",omitempty"`
	DropScope   string      `json:",omitempty"`
	// DegradeScope uses Name and OperatorStep, where 0 means one step beyond the present override.
	DegradeScope *NamedScope `json:",omitempty"`
	RestoreScope string      `json:",omitempty"`

	// CreateUser needs a UserIdentity if WasUserDropped: the KeySalt of the dropped user, and a position after its drop.
	CreateUser *User `json:",omitempty"`
	// AlterUser keeps the password if PasswordHash is empty. It merges Rights; an empty right revokes.
	AlterUser *User `json:",omitempty"`
	// PasswordChange accompanies AlterUser.
	PasswordChange PasswordChange `json:",omitempty"`
	DropUser       string         `json:",omitempty"`
	// ResetPassword comes from a node's disk. It uses an administrator's Name and a new
	// PasswordHash. It takes effect once, so an old image of that disk cannot undo a later change.
	ResetPassword *User `json:",omitempty"`

	// SetTokenKey comes from the node that serves the first login of a router. It needs cluster version 5. From
	// version 6 on, each process sends SetSigningKey instead, whose ID is ignored.
	SetTokenKey   string      `json:",omitempty"`
	SetSigningKey *SigningKey `json:",omitempty"`

	// AddMember uses Name, Group, Role and the addresses.
	AddMember *Member `json:",omitempty"`
	// RemoveMember marks the member as Leaving. It is deleted from State.Members shortly afterwards.
	RemoveMember string `json:",omitempty"`
	// PromoteMember makes a read replica a voting one, and DemoteMember does the reverse. See readreplica.go.
	PromoteMember string `json:",omitempty"`
	DemoteMember  string `json:",omitempty"`
	// DeclareLost gives up the member's incarnation that fences await. Without such a fence it does nothing.
	DeclareLost string `json:",omitempty"`
	// BarMember gives it up without a fence. Node.Propose substitutes it for the DeclareLost of an awaited member.
	BarMember string `json:",omitempty"`
	// AcknowledgeLosses is the epoch of the loss records.
	AcknowledgeLosses uint64 `json:",omitempty"`
	// DeferLossWarning replaces it while that epoch's list awaits a report. It needs api.ClusterVersion6.
	DeferLossWarning *DeferLossWarning `json:",omitempty"`
	// FinalizeUpgrade is the next cluster version.
	FinalizeUpgrade int `json:",omitempty"`
	// DeleteLostWrites is AcknowledgeLosses that also drops the epoch's lost-write table.
	DeleteLostWrites uint64 `json:",omitempty"`
	// RecordDivergence comes from a node that has set aside committed entries, and holds the last position of each of
	// their epochs.
	RecordDivergence []api.Position `json:",omitempty"`
}

// AlterTable changes the settings of table Name that are not nil.
type AlterTable struct {
	Name             string
	DefaultScope     *string         `json:",omitempty"`
	MinimumRule      *string         `json:",omitempty"`
	GrantThreshold   *time.Duration  `json:",omitempty"`
	DeclareLostAfter *time.Duration  `json:",omitempty"`
	WriteWhileFenced *bool           `json:",omitempty"`
	DictionaryMode   *DictionaryMode `json:",omitempty"`
}
