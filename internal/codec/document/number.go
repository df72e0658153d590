package document

import (
	"bytes"
	"cmp"
	"fmt"
	"math/big"
	"strconv"
)

const (
	// MaxExponent limits the magnitude of the exponent that follows a number's "e".
	MaxExponent = 999_999_999
	// MaxSumDigits limits the digits on each side of the decimal point, in a sum and in its terms.
	MaxSumDigits = 1000
	// saturatedExponent replaces an exponent beyond MaxExponent. No number of digits can offset the difference.
	saturatedExponent = 1 << 50
)

var (
	errExponent  = fmt.Errorf("the exponent of the number exceeds the limit of %d", MaxExponent)
	errSumDigits = fmt.Errorf("the number has more than %d digits before or after its decimal point", MaxSumDigits)
)

// Decimal is the exact value of a number: 0.Digits × 10^Exponent. Equal numbers have equal fields, and zero is the zero value.
type Decimal struct {
	IsNegative bool
	// Digits holds the characters '0' to '9', and neither starts nor ends with '0'. It may share the memory of a Value.
	Digits   []byte
	Exponent int64
}

// ParseDecimal returns the value of a KindNumber, in linear time. If the exponent exceeds MaxExponent, it returns an
// error together with a Decimal that still compares correctly with every number within the limit.
func (v Value) ParseDecimal() (Decimal, error) {
	integer, fraction, exponent := splitNumber(v)
	digits := integer
	if len(fraction) > 0 {
		digits = append(integer[:len(integer):len(integer)], fraction...)
	}
	significant := bytes.TrimLeft(digits, "0")
	if len(significant) == 0 {
		return Decimal{}, nil
	}
	decimal := Decimal{
		IsNegative: v[0] == '-', Digits: bytes.TrimRight(significant, "0"),
		Exponent: exponent + int64(len(significant)-len(fraction)),
	}
	if max(exponent, -exponent) > MaxExponent {
		return decimal, errExponent
	}
	return decimal, nil
}

// splitNumber returns the digits before and after the decimal point, and the exponent.
func splitNumber(number Value) (integer, fraction []byte, exponent int64) {
	mantissa := bytes.TrimPrefix(number, []byte("-"))
	if offset := bytes.IndexAny(mantissa, "eE"); offset >= 0 {
		exponent, _ = strconv.ParseInt(string(mantissa[offset+1:]), 10, 64) // Out of range, it returns the nearest int64.
		if exponent > MaxExponent {
			exponent = saturatedExponent
		} else if exponent < -MaxExponent {
			exponent = -saturatedExponent
		}
		mantissa = mantissa[:offset]
	}
	integer, fraction, _ = bytes.Cut(mantissa, []byte("."))
	return integer, fraction, exponent
}

// GetSign returns -1, 0 or 1.
func (d Decimal) GetSign() int {
	if d.IsNegative {
		return -1
	}
	return min(len(d.Digits), 1)
}

// Compare returns -1, 0 or 1 if d is less than, equal to or greater than other.
func (d Decimal) Compare(other Decimal) int {
	if d.GetSign() != other.GetSign() {
		return cmp.Compare(d.GetSign(), other.GetSign())
	}
	return d.GetSign() * cmp.Or(cmp.Compare(d.Exponent, other.Exponent), bytes.Compare(d.Digits, other.Digits))
}

// Sum adds numbers exactly. It keeps as many decimals as its most precise term, so 1.10 plus 1 is 2.10. The zero value is 0.
type Sum struct {
	// The sum is unscaled × 10^-scale.
	unscaled big.Int
	scale    int64
}

// Add adds a KindNumber. It returns an error, and changes nothing, if number exceeds MaxSumDigits.
func (s *Sum) Add(number Value) error {
	decimal, err := number.ParseDecimal()
	_, fraction, exponent := splitNumber(number)
	scale := max(int64(len(fraction))-exponent, s.scale)
	if err != nil || decimal.Exponent > MaxSumDigits || scale > MaxSumDigits {
		return errSumDigits
	}
	shiftLeft(&s.unscaled, scale-s.scale)
	s.scale = scale
	if len(decimal.Digits) == 0 {
		return nil
	}
	var term big.Int
	term.SetString(string(decimal.Digits), 10)
	shiftLeft(&term, decimal.Exponent-int64(len(decimal.Digits))+scale)
	if decimal.IsNegative {
		term.Neg(&term)
	}
	s.unscaled.Add(&s.unscaled, &term)
	return nil
}

// addNumbers is a Sum of two terms, which needs no big.Int for two integers of usual size.
func addNumbers(a, b Value) (Value, error) {
	const maxInt64Digits = 18
	if len(a) <= maxInt64Digits && len(b) <= maxInt64Digits && !bytes.ContainsAny(a, ".eE") && !bytes.ContainsAny(b, ".eE") {
		left, _ := strconv.ParseInt(string(a), 10, 64)
		right, _ := strconv.ParseInt(string(b), 10, 64)
		return strconv.AppendInt(make([]byte, 0, maxInt64Digits+2), left+right, 10), nil
	}
	var sum Sum
	if err := cmp.Or(sum.Add(a), sum.Add(b)); err != nil {
		return nil, err
	}
	return sum.GetValue(), nil
}

// shiftLeft multiplies number by 10^digitCount.
func shiftLeft(number *big.Int, digitCount int64) {
	if digitCount > 0 {
		number.Mul(number, new(big.Int).Exp(big.NewInt(10), big.NewInt(digitCount), nil))
	}
}

// GetValue returns the sum as a number without an exponent.
func (s *Sum) GetValue() Value {
	digits, isNegative := bytes.CutPrefix(s.unscaled.Append(nil, 10), []byte("-"))
	var text []byte
	if isNegative {
		text = append(text, '-')
	}
	text = append(text, bytes.Repeat([]byte("0"), max(int(s.scale)+1-len(digits), 0))...)
	text = append(text, digits...)
	if s.scale == 0 {
		return text
	}
	point := len(text) - int(s.scale)
	return append(append(text[:point:point], '.'), text[point:]...)
}
