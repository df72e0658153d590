package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// Values of Record.Event.
const (
	EventLogin  = "login"
	EventDenial = "denial"
	EventAdmin  = "admin"
	EventBackup = "backup"
	EventExport = "export"
)

// Values of Record.Result, besides the names of the error codes.
const (
	ResultOK = "ok"
	// ResultSuppressed marks the count of the records that exceeded a quota.
	ResultSuppressed = "suppressed"
)

// UnknownUser replaces a name that is no known user's, because it may be a password that was typed in the wrong field.
const UnknownUser = "(unknown)"

// A line holds at most that many bytes of a name, of any other text, and of the argument of a change.
const maxNameBytes, maxTextBytes, maxChangeArgumentBytes = 128, 512, 8192

// Record is one action of a client. It has no field for a password, a key or a value.
type Record struct {
	Event string `json:"event"`
	// User is empty for an anonymous client. In a failed login it may be UnknownUser.
	User    string     `json:"user"`
	Address netip.Addr `json:"address"`
	// ViaRouter says that the action arrived on a router's link. Address is then the router's.
	ViaRouter bool   `json:"via_router,omitempty"`
	Operation string `json:"operation,omitempty"`
	Table     string `json:"table,omitempty"`
	// Argument is a result of RedactArgument.
	Argument string `json:"argument,omitempty"`
	Result   string `json:"result"`
	// Detail is the message of a NOPERM.
	Detail string `json:"detail,omitempty"`
	// IsChange marks an administrative action that has, or may have, taken effect. It is never merged with another.
	IsChange bool `json:"-"`
}

// line is the stored form of Count equal records.
type line struct {
	Time time.Time `json:"time"`
	Record
	Count uint64 `json:"count"`
}

// WithResult returns r with the outcome err. Only the message of a NOPERM is kept, because others may quote the input.
func (r Record) WithResult(err error) Record {
	failure, isReply := errors.AsType[*api.Error](err)
	switch {
	case err == nil:
		r.Result = ResultOK
	case !isReply:
		r.Result = api.CodeErr.String()
	case failure.Code == api.CodeNoPerm:
		r.Result, r.Detail = failure.Code.String(), failure.Message
	default:
		r.Result = failure.Code.String()
	}
	return r
}

func (r *Record) truncateFields() {
	maxArgumentBytes := maxTextBytes
	if r.IsChange {
		maxArgumentBytes = maxChangeArgumentBytes
	}
	r.User, r.Operation = truncateText(r.User, maxNameBytes), truncateText(r.Operation, maxNameBytes)
	r.Table, r.Detail = truncateText(r.Table, maxTextBytes), truncateText(r.Detail, maxTextBytes)
	r.Argument = truncateText(r.Argument, maxArgumentBytes)
}

func truncateText(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return text
	}
	return text[:maxBytes] + "..."
}

// publicFields lists what is known to hold no secret, so that a new or misspelled field is redacted.
var publicFields = []string{
	"name", "table", "text", "rights", "drop_old_password", "confirm", "operator_step", "default_scope", "minimum_rule",
	"grant_threshold", "write_while_fenced", "declare_lost_after", "dictionary", "fields", "unique", "group", "witness",
	"read_replica", "peer_address", "client_address", "http_address", "epoch", "delete_writes",
}

const redactedText = "(redacted)"

var (
	operationPattern = regexp.MustCompile(`^[a-z.-]*$`)
	// rightsPattern matches the only object in a valid argument, which maps tables to rights.
	rightsPattern = regexp.MustCompile(`(?i)^\{\s*("[^"\\]*"\s*:\s*"(read|write|admin|none)"\s*,?\s*)*\}$`)
)

// RedactOperation returns name in lower case, or "(redacted)" if it cannot be an ADMIN operation. A client may have joined
// the operation and its argument, or swapped them.
func RedactOperation(name string) string {
	if name = strings.ToLower(name); operationPattern.MatchString(name) {
		return name
	}
	return redactedText
}

// hasUnknownMembers reports whether value may hold a field that a misplaced bracket has moved into it.
func hasUnknownMembers(value json.RawMessage) bool {
	if value[0] == '[' {
		return json.Unmarshal(value, new([]string)) != nil
	}
	return value[0] == '{' && !rightsPattern.Match(value)
}

// RedactArgument returns the JSON argument of an ADMIN operation, in which each field outside publicFields, or with
// unknown members, has the value "(redacted)". It returns "" unless body is a JSON object.
func RedactArgument(body []byte) string {
	decoder := json.NewDecoder(bytes.NewReader(body))
	if token, _ := decoder.Token(); token != json.Delim('{') {
		return ""
	}
	var members []string
	for decoder.More() {
		var value json.RawMessage
		name, err := decoder.Token()
		if err != nil || decoder.Decode(&value) != nil {
			return ""
		}
		if !slices.Contains(publicFields, strings.ToLower(fmt.Sprint(name))) || hasUnknownMembers(value) {
			value = json.RawMessage(strconv.Quote(redactedText))
		}
		member, _ := json.Marshal(map[string]json.RawMessage{fmt.Sprint(name): value}) // It was decoded from JSON.
		members = append(members, string(member[1:len(member)-1]))
	}
	return "{" + strings.Join(members, ",") + "}"
}
