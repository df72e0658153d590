package monitor

import (
	"fmt"
	"slices"
	"strings"
)

// Options configures a Monitor. The zero value is the production setting.
type Options struct {
	// Policy selects when scopes degrade. PolicyTimeoutOnly gains the most strict commits and is off because every
	// commit then pays the timeout during a fault; choose it if strictness matters more than latency
	// (journal/degrade-policy.md).
	Policy Policy
}

// Policy is a rule for degrading and restoring.
type Policy uint8

// Policies.
const (
	// PolicyPredictive skips a replica that is late or about to be, and holds one that has had a fault.
	PolicyPredictive Policy = iota
	// PolicyTimeoutOnly never degrades a scope; each commit waits for its own timeout.
	PolicyTimeoutOnly
)

var policyNames = []string{"predictive", "timeout"}

func (p Policy) String() string { return policyNames[p] }

// MarshalText implements encoding.TextMarshaler.
func (p Policy) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Policy) UnmarshalText(text []byte) error {
	index := slices.Index(policyNames, strings.ToLower(string(text)))
	if index < 0 {
		return fmt.Errorf("unknown monitor policy %q: expected one of %s", text, strings.Join(policyNames, ", "))
	}
	*p = Policy(index)
	return nil
}
