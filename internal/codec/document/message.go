package document

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/strictjson"
)

// ConditionMessage is an api.FieldCondition in the HTTP API and in the list of lost writes.
type ConditionMessage struct {
	Pointer    *string        `json:"pointer"`
	Comparison string         `json:"comparison"`
	Value      strictjson.Raw `json:"value,omitempty"`
	Now        bool           `json:"now,omitempty"`
}

// NewConditionMessages converts the conditions of a valid operation.
func NewConditionMessages(conditions []api.FieldCondition) (messages []ConditionMessage) {
	for _, condition := range conditions {
		messages = append(messages, ConditionMessage{
			Pointer: new(string(condition.Pointer)), Comparison: strings.ToLower(condition.Comparison.String()),
			Value: ToRaw(condition.Operand), Now: condition.IsNow,
		})
	}
	return messages
}

// ToRaw returns text, or nil if that would make the message around it invalid. Only a faulty router can send such text.
func ToRaw(text []byte) strictjson.Raw {
	value, _ := Parse(text)
	return strictjson.Raw(value)
}

// ToCondition is the inverse of NewConditionMessages. It leaves the pointer and the value to CheckOperation.
func (m *ConditionMessage) ToCondition() (api.FieldCondition, error) {
	comparison, err := ParseComparison(m.Comparison)
	switch {
	case m.Pointer == nil:
		return api.FieldCondition{}, errors.New(`pointer is required, such as "/status"`)
	case m.Now == (m.Value != nil):
		return api.FieldCondition{}, errors.New(`exactly one of value and "now": true is required`)
	}
	return api.FieldCondition{Pointer: []byte(*m.Pointer), Comparison: comparison, Operand: m.Value, IsNow: m.Now}, err
}

// ParseComparison parses the name of a comparison in any letter case.
func ParseComparison(name string) (api.Comparison, error) {
	for comparison := range api.ComparisonCount {
		if strings.EqualFold(name, comparison.String()) {
			return comparison, nil
		}
	}
	return 0, fmt.Errorf("invalid comparison %.32q: expected EQ, NE, LT, LE, GT or GE", name)
}
