// Package units parses the numbers, sizes and durations of settings and flags. Text with two plausible
// readings is an error.
package units

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

var (
	numberPattern = regexp.MustCompile(`^(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?$`)
	// groupedPattern matches numbers such as 1.500, which is 1500 in many locales.
	groupedPattern  = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}$`)
	sizePattern     = regexp.MustCompile(`^([\d.,]+)\s*(\pL*)$`)
	byteUnitPattern = regexp.MustCompile(`^(?i:b|[kmgtp](b|i|ib))$`)
	bitUnitPattern  = regexp.MustCompile(`^[KMGTP]i?b$`)
)

func checkNumber(text string) error {
	switch {
	case strings.Contains(text, ","):
		return errors.New("a comma is ambiguous; write decimals with a point, and no thousands separator")
	case groupedPattern.MatchString(text):
		return errors.New("the point may be a thousands separator; omit it, or write another number of decimals")
	case !numberPattern.MatchString(text):
		return errors.New("expected a decimal number that is not negative")
	}
	return nil
}

// ParseNumber parses a finite decimal number that is not negative.
func ParseNumber(text string) (float64, error) {
	trimmed := strings.TrimSpace(text)
	err := checkNumber(trimmed)
	if err != nil {
		return 0, fmt.Errorf("invalid number %.32q: %w", text, err)
	}
	number, err := strconv.ParseFloat(trimmed, 64)
	if err != nil {
		return 0, fmt.Errorf("invalid number %.32q: it is out of range", text)
	}
	return number, nil
}

// ParseSize parses a number of bytes, such as "512MiB" or "1.5 GB". Only 0 needs no unit.
func ParseSize(text string) (int64, error) {
	size, err := parseSize(strings.TrimSpace(text))
	if err != nil {
		return 0, fmt.Errorf("invalid size %.32q: %w", text, err)
	}
	return size, nil
}

func parseSize(text string) (int64, error) {
	match := sizePattern.FindStringSubmatch(text)
	if match == nil {
		return 0, errors.New("expected a decimal number with a unit, such as 512MiB or 10MB")
	}
	number, unit := match[1], match[2]
	if err := checkNumber(number); err != nil {
		return 0, err
	}
	switch {
	case text == "0":
		return 0, nil
	case unit == "":
		return 0, errors.New("missing unit, such as B, MB, MiB or GiB")
	case bitUnitPattern.MatchString(unit):
		return 0, fmt.Errorf("unit %s may mean bits; write %sB for bytes", unit, strings.TrimSuffix(unit, "b"))
	case !byteUnitPattern.MatchString(unit):
		return 0, fmt.Errorf("unknown or ambiguous unit %.16q; expected B, kB, MB, GB, TB, KiB, MiB, GiB or TiB", unit)
	case strings.EqualFold(unit, "B") && strings.Contains(number, "."):
		return 0, errors.New("expected a whole number of bytes")
	}
	size, err := humanize.ParseBytes(number + unit)
	if err != nil || size > math.MaxInt64 {
		return 0, errors.New("it is out of range")
	}
	return int64(size), nil
}

// ParseDuration parses a duration that is not negative, such as "500us" or "1m30s". Only 0 needs no unit.
func ParseDuration(text string) (time.Duration, error) {
	trimmed := strings.ToLower(strings.TrimSpace(text))
	duration, err := time.ParseDuration(trimmed)
	var cause string
	switch {
	case strings.Contains(text, ","):
		cause = checkNumber(text).Error()
	case err != nil && numberPattern.MatchString(trimmed):
		cause = "missing unit, such as ms, s, m or h"
	case err != nil:
		cause = "expected a number with the unit us, ms, s, m or h, such as 500ms"
	case duration < 0:
		cause = "it is negative"
	default:
		return duration, nil
	}
	return 0, fmt.Errorf("invalid duration %.32q: %s", text, cause)
}
