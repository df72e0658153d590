package document

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"
)

// merger applies a JSON Merge Patch (RFC 7396) while it copies the row, so it allocates nothing for a member.
type merger struct {
	patch memberTable
	work  *Work
}

var emptyObject = Value("{}")

// applyMerge replaces text[start:end] with its result. Requoting a name never lengthens it, so the output does not grow.
func applyMerge(text []byte, start, end int, patch Value, work *Work) ([]byte, error) {
	capacity := len(text) + len(patch)
	if err := work.ChargeBytes(capacity + capacity/2); err != nil {
		return nil, err
	}
	var buffer smallMemberSlots
	m := merger{newMemberTable(patch, estimateMemberCount(patch), buffer[:]), work}
	m.patch.addAllMembers()
	output, err := m.appendMerged(append(make([]byte, 0, capacity), text[:start]...), text[start:end], 0)
	if err != nil {
		return nil, err
	}
	if output = append(output, text[end:]...); len(output) < capacity/2 {
		output = bytes.Clone(output) // The caller keeps the result, and counts only its length.
	}
	return output, nil
}

// appendMerged appends target, changed by the object that begins at patchStart.
func (m *merger) appendMerged(output []byte, target Value, patchStart int) (_ []byte, err error) {
	if target.GetKind() != KindObject {
		target = emptyObject
	}
	patch := m.patch.text
	if err := m.work.Spend(skipValue(patch, patchStart) - patchStart + len(target)); err != nil {
		return nil, err
	}
	output = append(output, '{')
	outputStart, start, childCount := len(output), 1, 0
	for ; ; childCount++ {
		name, valueStart := findChild(target, start, true)
		if valueStart < 0 {
			break
		}
		valueEnd := skipValue(target, valueStart)
		end, nextStart := findSourceEnd(target, valueEnd)
		slot := m.patch.findSlot(patchStart, name.DecodeString())
		if slot.nameStart == 0 {
			output = append(appendSeparator(output, outputStart), target[start:end]...)
		} else if slot.takeMember(); patch[m.patch.findValue(slot)] != 'n' {
			output = append(appendSeparator(output, outputStart), target[start:valueStart]...)
			if output, err = m.appendValue(output, target[valueStart:valueEnd], m.patch.findValue(slot)); err != nil {
				return nil, err
			}
			output = append(output, target[valueEnd:end]...)
		}
		start = nextStart
	}
	if err := m.work.Spend(childWork * childCount); err != nil {
		return nil, err
	}
	output, err = m.appendNewMembers(output, outputStart, patchStart)
	return append(output, target[start:]...), err
}

// appendNewMembers appends the members of the object at patchStart that its target lacks.
func (m *merger) appendNewMembers(output []byte, outputStart, patchStart int) (_ []byte, err error) {
	patch := m.patch.text
	for offset := patchStart + 1; err == nil; {
		quoted, valueStart := findChild(patch, offset, true)
		if valueStart < 0 {
			break
		}
		offset = skipValue(patch, valueStart)
		if name := quoted.DecodeString(); patch[valueStart] != 'n' && m.patch.findSlot(patchStart, name).nameStart > 0 {
			output, _ = jsontext.AppendQuote(appendSeparator(output, outputStart), name) // It fails only on invalid UTF-8.
			output, err = m.appendValue(append(output, ':'), Null, valueStart)
		}
	}
	return output, err
}

func (m *merger) appendValue(output []byte, target Value, patchStart int) ([]byte, error) {
	if patch := m.patch.text; patch[patchStart] != '{' {
		return append(output, patch[patchStart:skipValue(patch, patchStart)]...), nil
	}
	return m.appendMerged(output, target, patchStart)
}

// appendSeparator appends a comma, unless the container whose children begin at start is still empty.
func appendSeparator(output []byte, start int) []byte {
	if len(output) > start {
		return append(output, ',')
	}
	return output
}

// findSourceEnd takes the end of a child's value. It returns the end of the white space that belongs to that child, which is
// none for the last one, and the offset after the separator.
func findSourceEnd(text []byte, valueEnd int) (end, nextStart int) {
	if end = skipSpace(text, valueEnd); text[end] == ',' {
		return end, end + 1
	}
	return valueEnd, valueEnd
}
