package bench

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
)

type requestKind uint8

const (
	kindPut requestKind = iota
	kindTrack
	kindBook
	kindCancel
	// An amendment is one operation of two requests: kindAmendRead, then kindAmendWrite.
	kindAmendRead
	kindAmendWrite
	kindGet
	kindPatch
	kindQuery
)

// isRead reports whether an operation of kind k only reads.
func (k requestKind) isRead() bool { return k == kindGet || k == kindQuery }

// Key prefixes. The benchmark touches no key that does not start with "bench:".
const (
	putKeyPrefix      = "bench:key:"
	extraKeyPrefix    = "bench:extra:"
	bookingKeyPrefix  = "bench:booking:"
	shipmentKeyPrefix = "bench:shipment:"
	sailingKeyPrefix  = "bench:sailing:"
)

// request determines a command. It has no pointers, and a resend encodes it again to the same bytes.
type request struct {
	kind requestKind
	// withStages makes a write ask for its stage times. isSent says that the operation has a firstSendTime.
	withStages, isSent bool
	// sendCount counts the sends of this request, but not of its operation's earlier one.
	sendCount int32
	// gatewayIndex is the gateway of the operation's connection when the operation started.
	gatewayIndex int32
	// intendedTime is when the operation was due, relative to time zero.
	intendedTime                time.Duration
	firstSendTime, lastSendTime time.Duration
	keyID                       uint64
	// document is the value to write. Its seed is unique and also serves as the request ID.
	document document
	// version is a write's condition. For a read, it is the oldest version that may be returned.
	version api.Position
}

// schema encodes requests for one set of tables and one scope.
type schema struct {
	bookings, sailings, events string
	scope                      string
	hasUUIDKeys                bool
	// ttl and extraPutCount are those of Settings.
	ttl           time.Duration
	extraPutCount int
	// appendValue appends the value that a document determines.
	appendValue func(document, []byte) []byte
}

func newSchema(settings *Settings) *schema {
	prefix := settings.TablePrefix
	if settings.Workload == WorkloadDocuments {
		prefix += documentTablePrefix
	}
	s := &schema{
		bookings: prefix + "bookings", sailings: prefix + "sailings", events: prefix + "events",
		scope: settings.Scope, hasUUIDKeys: settings.UUIDKeys, ttl: settings.TTL, appendValue: document.appendJSON,
		extraPutCount: settings.ExtraPutCount,
	}
	if settings.Incompressible {
		s.appendValue = document.appendRandom
	}
	return s
}

func (s *schema) appendRequest(buffer []byte, r *request) []byte {
	flagCount := 0
	if r.withStages {
		flagCount = 1
	}
	switch r.kind {
	case kindPut, kindTrack:
		if s.extraPutCount > 0 {
			return s.appendPutTransaction(resp.AppendArrayHeader(buffer, 9+4*s.extraPutCount+flagCount), r)
		}
		if s.ttl == 0 {
			return s.appendOptions(s.appendPut(resp.AppendArrayHeader(buffer, 8+flagCount), r), r)
		}
		buffer = s.appendPut(resp.AppendArrayHeader(buffer, 10+flagCount), r)
		buffer = resp.AppendBulkInteger(resp.AppendBulk(buffer, "TTL"), int64(s.ttl/time.Second))
		return s.appendOptions(buffer, r)
	case kindAmendWrite:
		buffer = s.appendPut(resp.AppendArrayHeader(buffer, 10+flagCount), r)
		return s.appendOptions(appendIfVersion(buffer, r.version), r)
	case kindPatch:
		return s.appendOptions(s.appendPatch(resp.AppendArrayHeader(buffer, 8+flagCount), r), r)
	case kindQuery:
		return s.appendQuery(buffer, r)
	case kindBook:
		buffer = s.appendCapacityChange(resp.AppendArrayHeader(buffer, 16+flagCount), r, -r.document.quantity)
		buffer = resp.AppendBulk(resp.AppendBulk(buffer, "MIN"), "0")
		return resp.AppendBulk(s.appendPut(buffer, r), "IFABSENT")
	case kindCancel:
		buffer = s.appendCapacityChange(resp.AppendArrayHeader(buffer, 14+flagCount), r, r.document.quantity)
		return appendIfVersion(s.appendTarget(buffer, "DELETE", r), r.version)
	default:
		return s.appendGet(buffer, r)
	}
}

// appendPutTransaction appends 9 arguments, and 4 for each extra put. No check reads the extra keys.
func (s *schema) appendPutTransaction(buffer []byte, r *request) []byte {
	buffer = s.appendPut(s.appendOptions(resp.AppendBulk(buffer, "TXN"), r), r)
	for offset := range uint64(s.extraPutCount) {
		var key [32]byte
		buffer = resp.AppendBulk(resp.AppendBulk(buffer, "PUT"), s.bookings)
		buffer = resp.AppendBulk(buffer, appendHex(append(key[:0], extraKeyPrefix...), r.keyID+offset))
		buffer = resp.AppendBulk(buffer, "confirmed")
	}
	return buffer
}

// appendGet appends a GET of the key that r reads or writes.
func (s *schema) appendGet(buffer []byte, r *request) []byte {
	return s.appendTarget(resp.AppendArrayHeader(buffer, 3), "GET", r)
}

// appendCapacityChange appends 9 arguments: TXN, its options and an ADD.
func (s *schema) appendCapacityChange(buffer []byte, r *request, delta int32) []byte {
	buffer = s.appendOptions(resp.AppendBulk(buffer, "TXN"), r)
	return s.appendSailingOperation(buffer, "ADD", r.document.sailing, int64(delta))
}

// appendSailingOperation appends 4 arguments.
func (s *schema) appendSailingOperation(buffer []byte, verb string, sailing int32, operand int64) []byte {
	var key [32]byte
	buffer = resp.AppendBulk(resp.AppendBulk(buffer, verb), s.sailings)
	buffer = resp.AppendBulk(buffer, appendDigits(append(key[:0], sailingKeyPrefix...), uint64(sailing), sailingDigits))
	return resp.AppendBulkInteger(buffer, operand)
}

// appendPut appends 4 arguments.
func (s *schema) appendPut(buffer []byte, r *request) []byte {
	buffer = strconv.AppendInt(append(s.appendTarget(buffer, "PUT", r), '$'), int64(r.document.size), 10)
	return append(s.appendValue(r.document, append(buffer, "\r\n"...)), "\r\n"...)
}

// appendTarget appends 3 arguments: verb, the table and the key.
func (s *schema) appendTarget(buffer []byte, verb string, r *request) []byte {
	table := s.bookings
	if r.kind == kindTrack {
		table = s.events
	}
	var key [64]byte
	return resp.AppendBulk(resp.AppendBulk(resp.AppendBulk(buffer, verb), table), s.appendKey(key[:0], r))
}

// appendOptions appends 4 arguments, and WITHSTAGES if r has it.
func (s *schema) appendOptions(buffer []byte, r *request) []byte {
	var id [32]byte
	if r.withStages {
		buffer = resp.AppendBulk(buffer, "WITHSTAGES")
	}
	buffer = resp.AppendBulk(resp.AppendBulk(buffer, "SCOPE"), s.scope)
	return resp.AppendBulk(resp.AppendBulk(buffer, "ID"), appendHex(appendHex(id[:0], r.document.seed), r.keyID))
}

// markSent precedes each send of r.
func (r *request) markSent(now time.Duration) {
	if !r.isSent {
		r.firstSendTime = now
		r.isSent = true
	}
	r.lastSendTime = now
	r.sendCount++
}

func appendIfVersion(buffer []byte, version api.Position) []byte {
	var text [48]byte
	return resp.AppendBulk(resp.AppendBulk(buffer, "IFVERSION"), version.AppendTo(text[:0]))
}

func (s *schema) appendKey(buffer []byte, r *request) []byte {
	prefix := bookingKeyPrefix
	switch r.kind {
	case kindPut:
		prefix = putKeyPrefix
	case kindTrack:
		prefix = shipmentKeyPrefix
	default:
	}
	if s.hasUUIDKeys {
		return appendUUID(append(buffer, prefix...), r.keyID)
	}
	return appendHex(append(buffer, prefix...), hashKeyID(r.keyID))
}

// appendUUID appends a 128-bit hash of keyID in the text form of a UUID.
func appendUUID(buffer []byte, keyID uint64) []byte {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], keyID)
	hash := xxh3.Hash128(encoded[:]).Bytes()
	buffer = hex.AppendEncode(buffer, hash[:4])
	for _, group := range [...][]byte{hash[4:6], hash[6:8], hash[8:10], hash[10:]} {
		buffer = hex.AppendEncode(append(buffer, '-'), group)
	}
	return buffer
}

// mayHaveExpired reports whether the TTL of the write r can have ended by now, which is relative to time zero.
func (s *schema) mayHaveExpired(r *request, now time.Duration) bool {
	isUnconditional := r.kind == kindPut || r.kind == kindTrack
	return isUnconditional && s.ttl > 0 && now >= r.intendedTime+s.ttl
}

// hashKeyID is a bijection that spreads consecutive IDs evenly over the key space, so that the store
// gains nothing from sequential inserts.
func hashKeyID(keyID uint64) uint64 { return keyID * 0x9e3779b97f4a7c15 }

func appendHex(buffer []byte, number uint64) []byte {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], number)
	return hex.AppendEncode(buffer, encoded[:])
}
