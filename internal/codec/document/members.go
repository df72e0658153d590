package document

import (
	"bytes"
	"hash/maphash"
	"math/bits"
)

// minMemberBytes is the size of `"":0,`.
const minMemberBytes = 5

// nameSeed keeps a client from choosing names that collide. It affects no result.
var nameSeed = maphash.MakeSeed()

// memberTable finds the members of the objects in one text by name. It is a hash table of offsets with linear probing,
// which takes 10 bytes for each member, where a map of names takes about 100.
type memberTable struct {
	text  []byte
	slots []memberSlot
}

type memberSlot struct {
	key uint32
	// nameStart is 0 in an empty slot, and negative after takeMember.
	nameStart int32
}

// smallMemberSlots suffices for a usual operand or patch, and fits the stack.
type smallMemberSlots [64]memberSlot

func countMemberSlots(memberCount int) int { return memberCount + memberCount/4 + 8 }

// estimateMemberCount returns at least the number of members in text, at any depth.
func estimateMemberCount(text []byte) int {
	return min(bytes.Count(text, []byte(":")), len(text)/minMemberBytes)
}

// newMemberTable returns an empty table for up to memberCount members. It uses buffer, which is zeroed or nil, if they fit.
func newMemberTable(text []byte, memberCount int, buffer []memberSlot) memberTable {
	slotCount := countMemberSlots(memberCount)
	if slotCount > len(buffer) {
		buffer = make([]memberSlot, slotCount)
	}
	return memberTable{text, buffer[:min(len(buffer), 2*slotCount)]}
}

// findSlot returns the slot of the decoded name in the object that begins at objectStart, or the empty slot for it.
func (t *memberTable) findSlot(objectStart int, name []byte) *memberSlot {
	// Each step is invertible, so members with one name and one key belong to one object.
	key := (uint32(maphash.Bytes(nameSeed, name)) + uint32(objectStart)) * 0x9e3779b1
	key = bits.RotateLeft32(key, 15) * 0x85ebca6b
	for offset := int(uint64(key) * uint64(len(t.slots)) >> 32); ; offset++ {
		if offset == len(t.slots) {
			offset = 0
		}
		slot := &t.slots[offset]
		if slot.nameStart == 0 {
			slot.key = key
			return slot
		}
		if slot.key == key && bytes.Equal(decodeName(t.text, int(max(slot.nameStart, -slot.nameStart))), name) {
			return slot
		}
	}
}

// findValue returns the start of the value of the member in slot.
func (t *memberTable) findValue(slot *memberSlot) int {
	_, start := findChild(t.text, int(max(slot.nameStart, -slot.nameStart)), true)
	return start
}

// takeMember marks the member in s as visited.
func (s *memberSlot) takeMember() { s.nameStart = -s.nameStart }

// addAllMembers adds the members at every depth of t.text, which is valid JSON within MaxDepth apart from repeated names. It
// stops at the first repeated name and returns its offset, or else -1.
func (t *memberTable) addAllMembers() (memberCount, repeatedOffset int) {
	var objectStarts [MaxDepth + 1]int32
	for i, depth, text := 0, 0, t.text; i < len(text); i++ {
		switch text[i] {
		case '{':
			depth++
			objectStarts[depth] = int32(i)
		case '}':
			depth--
		case '"':
			start, end := i, skipString(text, i)
			if i = skipSpace(text, end); i == len(text) || text[i] != ':' {
				i--
				continue
			}
			slot := t.findSlot(int(objectStarts[depth]), Value(text[start:end]).DecodeString())
			if slot.nameStart != 0 {
				return memberCount, start
			}
			slot.nameStart = int32(start)
			memberCount++
		}
	}
	return memberCount, -1
}

// decodeName returns the name whose opening quote is at start.
func decodeName(text []byte, start int) []byte {
	return Value(text[start:skipString(text, start)]).DecodeString()
}
