package document

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// Condition is a parsed api.FieldCondition.
type Condition struct {
	Pointer    Pointer
	Comparison api.Comparison
	// Operand is nil for NOW.
	Operand Value
}

// ParseCondition returns a Condition that shares the memory of source.
func ParseCondition(source *api.FieldCondition) (condition Condition, err error) {
	condition.Comparison = source.Comparison
	if condition.Pointer, err = ParsePointer(string(source.Pointer)); err != nil || source.IsNow {
		return condition, err
	}
	condition.Operand, err = ParseOperand(source.Operand)
	if err != nil && !errors.Is(err, errExponent) {
		err = fmt.Errorf(`the operand %.64q is not valid JSON (a string needs its double quotes): %w`, source.Operand, err)
	}
	return condition, err
}

// Matches reports whether field satisfies a condition that has an Operand. Values of different types, and unequal
// arrays and objects, have no order.
func (c *Condition) Matches(field Value) bool {
	if c.Comparison == api.Equal || c.Comparison == api.NotEqual {
		return IsEqual(field, c.Operand) == (c.Comparison == api.Equal)
	}
	left, right := field.GetKind(), c.Operand.GetKind()
	isOrdered := (left == right && left < KindArray) || (left.isBoolean() && right.isBoolean())
	return isOrdered && c.Comparison.Accepts(Compare(field, c.Operand))
}

func (k Kind) isBoolean() bool { return k == KindFalse || k == KindTrue }

// Instant is a field that is compared with NOW. The zero value is a field that is no time.
type Instant struct {
	isTime bool
	// The time is unixMillis, or less than 1 ms later if hasFraction is set.
	hasFraction bool
	unixMillis  int64
}

// ParseInstant reads a number as Unix milliseconds, and a string as an RFC 3339 time.
func (v Value) ParseInstant() Instant {
	switch v.GetKind() {
	case KindNumber:
		decimal, _ := v.ParseDecimal() // A saturated exponent has the right order.
		return decimal.toInstant()
	case KindString:
		if parsed, err := parseRFC3339(string(v.DecodeString())); err == nil {
			return Instant{isTime: true, hasFraction: parsed.Nanosecond()%1e6 != 0, unixMillis: parsed.UnixMilli()}
		}
	}
	return Instant{}
}

// parseRFC3339 also accepts what package time does not: a lowercase "t" and "z", and a leap second, which has the Unix time
// of the second after it.
func parseRFC3339(text string) (time.Time, error) {
	const secondsOffset = len("2006-01-02T15:04:")
	text = strings.ToUpper(text)
	rest, isLeapSecond := strings.CutPrefix(text[min(secondsOffset, len(text)):], "60")
	if !isLeapSecond {
		return time.Parse(time.RFC3339, text)
	}
	parsed, err := time.Parse(time.RFC3339, text[:secondsOffset]+"59"+rest)
	return parsed.Add(time.Second), err
}

func (d Decimal) toInstant() Instant {
	const maxDigits = 18
	instant := Instant{isTime: true, hasFraction: int64(len(d.Digits)) > d.Exponent}
	if d.Exponent > maxDigits {
		instant.unixMillis = math.MaxInt64
	} else if d.Exponent > 0 {
		padded := string(d.Digits[:min(len(d.Digits), maxDigits)]) + strings.Repeat("0", maxDigits)
		instant.unixMillis, _ = strconv.ParseInt(padded[:d.Exponent], 10, 64)
	}
	if d.IsNegative {
		instant.unixMillis = -instant.unixMillis
		if instant.hasFraction {
			instant.unixMillis--
		}
	}
	return instant
}

// Matches reports whether "i comparison nowMillis" holds. A field that is no time satisfies only NotEqual.
func (i Instant) Matches(comparison api.Comparison, nowMillis int64) bool {
	if !i.isTime {
		return comparison == api.NotEqual
	}
	order := cmp.Compare(i.unixMillis, nowMillis)
	if order == 0 && i.hasFraction {
		order = 1
	}
	return comparison.Accepts(order)
}

// IsWithin reports whether i is a time in [earliestMillis, latestMillis], so that Matches may differ within that interval.
func (i Instant) IsWithin(earliestMillis, latestMillis int64) bool {
	return i.isTime && earliestMillis <= i.unixMillis && i.unixMillis <= latestMillis
}

// CheckOperation returns why the patch or a field condition of operation is malformed, or nil. A panic is such an error
// too, because a client that loses its node sends the operation to the next one.
func CheckOperation(operation *api.Operation) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("an internal error has ended the check of the patch and the IF conditions; please report this bug: %v", cause)
		}
	}()
	for i := range operation.FieldConditions {
		if _, err := ParseCondition(&operation.FieldConditions[i]); err != nil {
			return fmt.Errorf("IF: %w", err)
		}
	}
	if operation.Kind != api.OpPatch {
		return nil
	}
	_, err = ParsePatch(operation.Value)
	return err
}
