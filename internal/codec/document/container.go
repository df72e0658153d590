package document

import (
	"bytes"
	"slices"
)

// maxLinearSearches of an object take about as long as building its memberTable.
const maxLinearSearches = 8

// container is an array or an object on a patch's path. Its original children stay in its text, and only those that the
// patch addresses have a node.
type container struct {
	text Value
	// starts has the offset in text of each original child's source, and then one more than the end of the last.
	starts []int32
	// segments has the current children in order. Each operation adds at most two.
	segments   []segment
	childCount int32
	// members has the original members, once searchCount exceeds maxLinearSearches.
	searchCount int32
	members     *memberTable
}

// segment is one node, or else the original children from first to before end.
type segment struct {
	node *node
	// With a node, first and end describe the original child that it stands for. They are equal in an added one.
	first, end int32
}

// newContainer returns ErrMemoryLimit, or a container without any node.
func newContainer(text Value, meter *Meter) (*container, error) {
	// Commas in strings and nested values make this an overestimate, and it saves the first reallocations.
	capacity := min(bytes.Count(text, []byte(","))+2, 32)
	if err := meter.ChargeBytes(containerBytes + startBytes*capacity); err != nil {
		return nil, err
	}
	c := &container{text: text, starts: make([]int32, 0, capacity), segments: make([]segment, 0, 3)}
	start, end := 1, 1
	for _, valueStart := findChild(text, start, c.isObject()); valueStart >= 0; _, valueStart = findChild(text, start, c.isObject()) {
		if len(c.starts)+1 == cap(c.starts) {
			capacity = min(4*cap(c.starts), len(text)/len("0,")+1)
			if err := meter.ChargeBytes(startBytes * capacity); err != nil {
				return nil, err
			}
			c.starts = append(make([]int32, 0, capacity), c.starts...)
		}
		c.starts = append(c.starts, int32(start))
		end, start = findSourceEnd(text, skipValue(text, valueStart))
	}
	if c.childCount = int32(len(c.starts)); c.childCount > 0 {
		c.segments = append(c.segments, segment{end: c.childCount})
	}
	c.starts = append(c.starts, int32(end+1))
	return c, nil
}

func (c *container) isObject() bool { return c.text[0] == '{' }

// getSource returns the original children from first to before end, with the commas between them.
func (c *container) getSource(first, end int32) []byte {
	return c.text[c.starts[first] : c.starts[end]-1]
}

// getEnding returns the closing bracket, and the white space before it.
func (c *container) getEnding() []byte { return c.text[c.starts[len(c.starts)-1]-1:] }

// findElement returns the offset of a segment whose node is the element at index, which must exist.
func (c *container) findElement(index int) (offset int) {
	for remainder := int32(index); ; offset++ {
		s := &c.segments[offset]
		count := s.end - s.first
		if s.node != nil {
			count = 1
		}
		if remainder < count {
			return c.isolateChild(offset, s.first+remainder)
		}
		remainder -= count
	}
}

// findMember returns the offset of a segment whose node is the member with name, or -1.
func (c *container) findMember(name string) (offset int) {
	original := c.findOriginalMember(name)
	for offset, s := range c.segments {
		if (s.first <= original && original < s.end) || (s.first == s.end && s.node.addedName == name) {
			return c.isolateChild(offset, original)
		}
	}
	return -1
}

// findOriginalMember returns an offset in starts, or -1. The member may have been removed.
func (c *container) findOriginalMember(name string) int32 {
	if c.members != nil {
		nextOffset, _ := slices.BinarySearch(c.starts, c.members.findSlot(0, []byte(name)).nameStart+1)
		return int32(nextOffset - 1)
	}
	c.searchCount++
	for i, start := range c.starts[:len(c.starts)-1] {
		if string(decodeName(c.text, skipSpace(c.text, int(start)))) == name {
			return int32(i)
		}
	}
	return -1
}

func (c *container) buildMemberTable() {
	c.members = new(newMemberTable(c.text, len(c.starts), nil))
	for _, start := range c.starts[:len(c.starts)-1] {
		nameStart := skipSpace(c.text, int(start))
		c.members.findSlot(0, decodeName(c.text, nameStart)).nameStart = int32(nameStart)
	}
}

// isolateChild gives a node to an original child of the segment at offset, unless that has one, and returns its new offset.
func (c *container) isolateChild(offset int, original int32) int {
	s := c.segments[offset]
	if s.node != nil {
		return offset
	}
	source := c.getSource(original, original+1)
	_, valueStart := findChild(source, 0, c.isObject())
	child := newNode(source, valueStart)
	c.segments[offset] = segment{child, original, original + 1}
	if original+1 < s.end {
		c.segments = slices.Insert(c.segments, offset+1, segment{first: original + 1, end: s.end})
	}
	if s.first < original {
		c.segments = slices.Insert(c.segments, offset, segment{first: s.first, end: original})
		offset++
	}
	return offset
}

func (c *container) insertChild(offset int, child *node) {
	c.segments = slices.Insert(c.segments, offset, segment{node: child})
	c.childCount++
}

func (c *container) removeChild(offset int) {
	c.segments = slices.Delete(c.segments, offset, offset+1)
	c.childCount--
}
