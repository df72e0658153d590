package bench

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/klauspost/compress/s2"
)

// Value sizes in bytes.
const (
	minValueSize   = 300
	meanValueSize  = 1024
	maxValueSize   = 4096
	largeValueSize = 100 << 10
	// largeValuePeriod is the mean number of values per value of largeValueSize.
	largeValuePeriod = 10000
)

// Every value starts with sailingField, sailingDigits digits, quantityField and one digit.
const (
	sailingField  = `{"sailing":"`
	sailingDigits = 6
	quantityField = `","teu":`
	maxQuantity   = 4
)

var (
	portCodes = strings.Fields(
		"FIHEL FIKTK FIRAU SEGOT DEHAM DEBRV NLRTM BEANR PLGDN EETLL GBFXT ESVLC CNSHA SGSIN USNYC KRPUS")
	statuses    = strings.Fields("requested confirmed gated_in loaded departed transshipped discharged delivered")
	equipment   = strings.Fields("22G1 42G1 45G1 22R1 45R1 22T1 42U1 42P1")
	commodities = strings.Fields(
		"paperboard timber pulp machinery steel chemicals furniture electronics textiles grain dairy tyres glass plywood batteries fertilizer")
)

// document determines a JSON value, so that a resend or a check can regenerate the same bytes.
type document struct {
	seed uint64
	size int32 // At least minValueSize.
	reservation
	indexedFields
}

// reservation is the capacity that a booking holds.
type reservation struct {
	sailing  int32
	quantity int32 // 0 to maxQuantity.
}

func drawValueSize(random *rand.Rand) int32 {
	if random.IntN(largeValuePeriod) == 0 {
		return largeValueSize
	}
	return int32(min(minValueSize+random.ExpFloat64()*(meanValueSize-minValueSize), maxValueSize))
}

// appendJSON appends exactly d.size bytes: fixed field names with random numbers and words.
func (d document) appendJSON(buffer []byte) []byte {
	const maxContainerSize, remarksField, ending = 200, `],"remarks":"`, `"}`
	end := len(buffer) + int(d.size)
	var random rand.PCG
	random.Seed(d.seed, d.seed)
	appendNumber := func(prefix string, digitCount int) {
		buffer = appendDigits(append(buffer, prefix...), random.Uint64(), digitCount)
	}
	appendWord := func(prefix string, words []string) {
		buffer = append(append(buffer, prefix...), words[random.Uint64()>>32*uint64(len(words))>>32]...)
	}
	buffer = d.appendReservation(buffer)
	if d.customerNumber == 0 {
		appendNumber(`,"reference":"TF`, 12)
		appendNumber(customerField, customerDigits)
	} else {
		buffer = appendDigits(append(buffer, `,"reference":"TF`...), hashKeyID(d.reference), referenceDigits)
		buffer = appendDigits(append(buffer, customerField...), uint64(d.customerNumber), customerDigits)
	}
	appendWord(statusField, statuses)
	appendWord(`","origin":"`, portCodes)
	appendWord(`","destination":"`, portCodes)
	appendNumber(`","updated_at":17`, 11)
	buffer = append(buffer, `,"containers":[`...)
	for separator := ""; end-len(buffer) >= maxContainerSize+len(remarksField)+len(ending); separator = "," {
		buffer = append(buffer, separator...)
		appendNumber(`{"number":"TFRU`, 7)
		appendWord(`","equipment":"`, equipment)
		appendWord(`","commodity":"`, commodities)
		appendNumber(`","hs_code":"`, 6)
		appendNumber(`","seal":"`, 9)
		appendWord(`","location":"`, portCodes)
		appendNumber(`","gross_weight_kg":1`, 4)
		appendNumber(`,"price_cents":2`, 5)
		buffer = append(buffer, '}')
	}
	buffer = append(buffer, remarksField...)
	for len(buffer) < end {
		appendWord(" ", commodities)
		appendNumber(" ", 3)
	}
	return append(buffer[:end-len(ending)], ending...)
}

// appendRandom appends exactly d.size bytes, which are random after the reservation.
func (d document) appendRandom(buffer []byte) []byte {
	end := len(buffer) + int(d.size)
	var random rand.PCG
	random.Seed(d.seed, d.seed)
	buffer = d.appendReservation(buffer)
	for len(buffer) < end {
		buffer = binary.LittleEndian.AppendUint64(buffer, random.Uint64())
	}
	return buffer[:end]
}

func (r reservation) appendReservation(buffer []byte) []byte {
	buffer = appendDigits(append(buffer, sailingField...), uint64(r.sailing), sailingDigits)
	return appendDigits(append(buffer, quantityField...), uint64(r.quantity), 1)
}

// appendDigits appends the last digitCount decimal digits of number, at most 20.
func appendDigits(buffer []byte, number uint64, digitCount int) []byte {
	var digits [20]byte
	for i := digitCount - 1; i >= 0; i-- {
		digits[i] = '0' + byte(number%10)
		number /= 10
	}
	return append(buffer, digits[:digitCount]...)
}

// parseReservation reads the leading fields of a value that appendJSON produced.
func parseReservation(value []byte) (parsed reservation, ok bool) {
	rest, hasSailing := bytes.CutPrefix(value, []byte(sailingField))
	sailingText, rest, _ := bytes.Cut(rest, []byte(quantityField))
	if !hasSailing || len(sailingText) != sailingDigits || len(rest) == 0 || rest[0]-'0' > maxQuantity {
		return reservation{}, false
	}
	sailing, err := strconv.ParseUint(string(sailingText), 10, 31)
	return reservation{int32(sailing), int32(rest[0] - '0')}, err == nil
}

// measureCompressionRatio returns the ratio that s2 reaches on batches of 16 values of the mean size.
func (s *schema) measureCompressionRatio() float64 {
	const batchCount, batchLength = 16, 16
	var batch []byte
	compressedSize := 0
	for seed := range uint64(batchCount * batchLength) {
		batch = s.appendValue(document{seed: seed, size: meanValueSize}, batch)
		if len(batch) == batchLength*meanValueSize {
			compressedSize += len(s2.Encode(nil, batch))
			batch = batch[:0]
		}
	}
	return batchCount * batchLength * meanValueSize / float64(compressedSize)
}
