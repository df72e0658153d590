package storedvalue

import (
	"bytes"
	"strconv"
)

// maxCounterDigits is the length of an int64 without its sign and leading zeros.
const maxCounterDigits = 19

// ParseCounter parses a stored form as a decimal int64. Unlike strconv, it copies no long value.
func ParseCounter(stored []byte) (counter int64, isCounter bool) {
	if len(stored) <= maxCounterDigits {
		counter, err := strconv.ParseInt(string(stored), 10, 64)
		return counter, err == nil
	}
	sign, digits := "", stored
	if stored[0] == '-' || stored[0] == '+' {
		sign = string(stored[:1])
		digits = stored[1:]
	}
	for len(digits) > maxCounterDigits && digits[0] == '0' {
		digits = digits[1:]
	}
	if len(digits) > maxCounterDigits || bytes.ContainsAny(digits, "+-") {
		return 0, false
	}
	counter, err := strconv.ParseInt(sign+string(digits), 10, 64)
	return counter, err == nil
}
