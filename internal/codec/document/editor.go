package document

import (
	"unsafe"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tervola/quorate/internal/api"
)

// A JSON Patch splits only the containers on its paths, each once, and gives a node only to the children that it addresses.
// Everything else stays a slice of the original text. So 1,000 operations on a large document cost about as much as one,
// which splicing the text for each operation would not achieve.

const (
	// childWork accounts for finding one child of a container.
	childWork = 16
	// startBytes is an element of container.starts, with the rounding of the allocator.
	startBytes = 5
	// containerBytes is a container with its first segments. nodeBytes is a node, and its part of the growth of segments.
	containerBytes = int(unsafe.Sizeof(container{}) + 4*unsafe.Sizeof(segment{}))
	nodeBytes      = int(unsafe.Sizeof(node{}) + 8*unsafe.Sizeof(segment{}))
)

// node is a value in a document that is being edited.
type node struct {
	// source is everything between two separators: white space, the name and colon of a member, and the original value.
	source               []byte
	valueStart, valueEnd int32
	// The current value is container if it has been split, and text is then nil.
	text      Value
	container *container
	// addedName is the name of a member that the patch has added.
	addedName string
}

// editor changes one document. Its methods return a *Failure, ErrWorkLimit or ErrMemoryLimit.
type editor struct {
	root *node
	work *Work
}

func newNode(source []byte, valueStart int) *node {
	end := findTextEnd(source)
	return &node{source: source, valueStart: int32(valueStart), valueEnd: int32(end), text: source[valueStart:end]}
}

// findTextEnd returns the start of the white space that ends text.
func findTextEnd(text []byte) int {
	end := len(text)
	for isSpace(text[end-1]) {
		end--
	}
	return end
}

func (n *node) setText(text Value) { n.text, n.container = text, nil }

// split returns the children of n, or nil if it is no container.
func (e *editor) split(n *node) (*container, error) {
	if n.text == nil || n.text.GetKind() < KindArray {
		return n.container, nil
	}
	if err := e.work.Spend(len(n.text)); err != nil {
		return nil, err
	}
	c, err := newContainer(n.text, e.work.Meter)
	if err != nil {
		return nil, err
	}
	n.container, n.text = c, nil
	return n.container, e.work.Spend(childWork * int(n.container.childCount))
}

// findSegment returns the offset of the segment whose node token selects, or -1.
func (e *editor) findSegment(c *container, token string) (offset int, err error) {
	if c.isObject() && c.members == nil && c.searchCount >= maxLinearSearches {
		if err := e.work.ChargeBytes(containerBytes + 9*countMemberSlots(len(c.starts))); err != nil {
			return -1, err
		}
		c.buildMemberTable()
	}
	if err := e.work.ChargeBytes(nodeBytes); err != nil {
		return -1, err
	}
	if c.isObject() {
		return c.findMember(token), nil
	}
	if index := parseIndex(token); 0 <= index && index < int(c.childCount) {
		return c.findElement(index), nil
	}
	return -1, nil
}

// findNode returns nil if pointer selects nothing.
func (e *editor) findNode(pointer jsontext.Pointer) (*node, error) {
	n := e.root
	for token := range pointer.Tokens() {
		c, err := e.split(n)
		if c == nil || err != nil {
			return nil, err
		}
		offset, err := e.findSegment(c, token)
		if offset < 0 {
			return nil, err
		}
		n = c.segments[offset].node
	}
	return n, nil
}

// requireNode is findNode for a value that must exist.
func (e *editor) requireNode(pointer jsontext.Pointer) (*node, error) {
	n, err := e.findNode(pointer)
	if n == nil && err == nil {
		err = errMissingTarget
	}
	return n, err
}

// requireParent returns the container of what pointer, which is not empty, selects, and the result of findSegment there.
func (e *editor) requireParent(pointer jsontext.Pointer) (c *container, token string, offset int, err error) {
	n, err := e.findNode(pointer.Parent())
	if n != nil {
		c, err = e.split(n)
	}
	if c == nil && err == nil {
		err = errMissingParent
	}
	if token = pointer.LastToken(); err == nil {
		offset, err = e.findSegment(c, token)
	}
	return c, token, offset, err
}

func (e *editor) addValue(pointer jsontext.Pointer, value Value) error {
	if pointer == "" {
		e.root.setText(value)
		return nil
	}
	c, token, offset, err := e.requireParent(pointer)
	if err == nil {
		err = e.work.ChargeBytes(nodeBytes)
	}
	switch {
	case err != nil:
		return err
	case !c.isObject():
		return e.insertElement(c, token, offset, value)
	case offset >= 0:
		c.segments[offset].node.setText(value)
	default:
		source := append(appendQuoted(make([]byte, 0, len(token)+len(`"":`)), token), ':')
		end := int32(len(source))
		c.insertChild(len(c.segments), &node{source: source, valueStart: end, valueEnd: end, text: value, addedName: token})
	}
	return nil
}

// insertElement takes the result of findSegment for token.
func (e *editor) insertElement(c *container, token string, offset int, value Value) error {
	index := parseIndex(token)
	if token == "-" || index == int(c.childCount) {
		index, offset = int(c.childCount), len(c.segments)
	}
	if offset < 0 {
		return errArrayIndex
	}
	c.insertChild(offset, &node{text: value})
	return e.work.Spend(int(c.childCount) - index)
}

// removeValue needs a pointer that is not empty.
func (e *editor) removeValue(pointer jsontext.Pointer) error {
	c, token, offset, err := e.requireParent(pointer)
	switch {
	case err != nil:
		return err
	case offset < 0:
		return errMissingTarget
	}
	if c.removeChild(offset); c.isObject() {
		return nil
	}
	return e.work.Spend(int(c.childCount) - parseIndex(token))
}

// getText returns the current text of n.
func (e *editor) getText(n *node) (Value, error) {
	if n.text == nil {
		return e.buildText(n.countValueBytes(), n.appendValue)
	}
	if err := e.work.Spend(len(n.text)); err != nil {
		return nil, err
	}
	return n.text, checkResult(n.text)
}

// buildText returns the byteCount bytes that appendText appends.
func (e *editor) buildText(byteCount int, appendText func([]byte) []byte) ([]byte, error) {
	if err := e.work.Spend(min(byteCount, api.MaxValueBytes)); err != nil {
		return nil, err
	}
	if byteCount > api.MaxValueBytes {
		return nil, errResultSize
	}
	if err := e.work.ChargeBytes(byteCount + byteCount/8); err != nil { // The allocator rounds up by at most an eighth.
		return nil, err
	}
	text := appendText(make([]byte, 0, byteCount))
	return text, checkResult(text)
}

// checkResult keeps every result, and every part that an operation copies or tests, within the limits of Parse and of a row.
func checkResult(text []byte) error {
	switch {
	case len(text) > api.MaxValueBytes:
		return errResultSize
	case exceedsMaxDepth(text):
		return errResultDepth
	default:
		return nil
	}
}

func (n *node) countSourceBytes() int {
	return len(n.source) - int(n.valueEnd-n.valueStart) + n.countValueBytes()
}

func (n *node) countValueBytes() int {
	c := n.container
	if c == nil {
		return len(n.text)
	}
	byteCount := max(len(c.segments), 1) + len(c.getEnding()) // The opening bracket, and the commas.
	for _, s := range c.segments {
		if s.node != nil {
			byteCount += s.node.countSourceBytes()
		} else {
			byteCount += len(c.getSource(s.first, s.end))
		}
	}
	return byteCount
}

// appendSource appends n with its name and white space.
func (n *node) appendSource(output []byte) []byte {
	return append(n.appendValue(append(output, n.source[:n.valueStart]...)), n.source[n.valueEnd:]...)
}

func (n *node) appendValue(output []byte) []byte {
	c := n.container
	if c == nil {
		return append(output, n.text...)
	}
	output = append(output, c.text[0])
	start := len(output)
	for _, s := range c.segments {
		if output = appendSeparator(output, start); s.node != nil {
			output = s.node.appendSource(output)
		} else {
			output = append(output, c.getSource(s.first, s.end)...)
		}
	}
	return append(output, c.getEnding()...)
}
