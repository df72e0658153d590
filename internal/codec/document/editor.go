package document

import (
	"bytes"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// A patch splits only the containers on its paths into their children, each once. Everything else stays a slice of the
// original text. So 1,000 operations on a large document cost about as much as one, which splicing the text for each
// operation would not achieve.

const (
	// maxLinearSearches of an object take about as long as indexing its members.
	maxLinearSearches = 8
	// nodeWork accounts for allocating one node, and for writing it out.
	nodeWork = 16
)

// node is a value in a document that is being edited.
type node struct {
	// source is everything between two separators: white space, the name and colon of a member, and the value. It is
	// nil in a removed member.
	source               []byte
	valueStart, valueEnd int32
	// replacement, unless nil, takes the position of that value.
	replacement *replacement
}

// replacement is either text, or a container that has been split.
type replacement struct {
	text     Value
	isObject bool
	children []node
	// trailingSpace precedes the closing bracket.
	trailingSpace []byte
	// offsets maps the name of each member to its offset in children, once searchCount exceeds maxLinearSearches.
	offsets     map[string]int
	searchCount int
}

// editor changes one document. Its methods return a *Failure or ErrWorkLimit.
type editor struct {
	root node
	work *Work
}

// getUnsplitText returns nil for a container that has been split.
func (n *node) getUnsplitText() Value {
	if n.replacement != nil {
		return n.replacement.text
	}
	return n.source[n.valueStart:n.valueEnd]
}

func (n *node) setText(text Value) { n.replacement = &replacement{text: text} }

func (n *node) getName() []byte {
	start := skipSpace(n.source, 0)
	return Value(n.source[start:skipString(n.source, start)]).DecodeString()
}

// split returns the children of n, or nil if it is no container.
func (e *editor) split(n *node) (*replacement, error) {
	text := n.getUnsplitText()
	if text == nil {
		return n.replacement, nil
	}
	if text.GetKind() < KindArray {
		return nil, nil
	}
	if err := e.work.Spend(len(text)); err != nil {
		return nil, err
	}
	container := &replacement{isObject: text[0] == '{'}
	// Commas in strings and nested values make this an overestimate, and it saves the first reallocations.
	container.children = make([]node, 0, min(bytes.Count(text, []byte(","))+2, 24))
	for start := 1; ; {
		_, valueStart := findChild(text, start, container.isObject)
		if valueStart < 0 {
			container.trailingSpace = text[start : len(text)-1]
			break
		}
		valueEnd := skipValue(text, valueStart)
		end := skipSpace(text, valueEnd)
		child := node{source: text[start:end], valueStart: int32(valueStart - start), valueEnd: int32(valueEnd - start)}
		start = end + 1
		if text[end] != ',' {
			child.source, start = child.source[:child.valueEnd], valueEnd
		}
		container.children = append(container.children, child)
	}
	n.replacement = container
	if err := e.work.Spend(nodeWork * len(container.children)); err != nil {
		return nil, err
	}
	return container, nil
}

// findOffset returns the offset in children that token selects, or -1.
func (c *replacement) findOffset(token string) int {
	if !c.isObject {
		if index := parseIndex(token); index < len(c.children) {
			return index
		}
		return -1
	}
	c.searchCount++
	if c.searchCount <= maxLinearSearches {
		return slices.IndexFunc(c.children, func(child node) bool { return child.source != nil && string(child.getName()) == token })
	}
	if c.offsets == nil {
		c.offsets = make(map[string]int, len(c.children))
		for i := range c.children {
			if c.children[i].source != nil {
				c.offsets[string(c.children[i].getName())] = i
			}
		}
	}
	if offset, isFound := c.offsets[token]; isFound {
		return offset
	}
	return -1
}

// appendMember adds a member, whose value the caller may replace.
func (c *replacement) appendMember(name string, value Value) *node {
	source := append(appendQuoted(nil, name), ':')
	if c.offsets != nil {
		c.offsets[name] = len(c.children)
	}
	c.children = append(c.children, node{source: source, valueStart: int32(len(source)), valueEnd: int32(len(source))})
	member := &c.children[len(c.children)-1]
	member.setText(value)
	return member
}

func (c *replacement) removeMember(name string, offset int) {
	c.children[offset] = node{}
	delete(c.offsets, name)
}

// findNode returns nil if pointer selects nothing. The result is valid until the next addition or removal.
func (e *editor) findNode(pointer Pointer) (*node, error) {
	n := &e.root
	for _, token := range pointer {
		container, err := e.split(n)
		if container == nil {
			return nil, err
		}
		offset := container.findOffset(token)
		if offset < 0 {
			return nil, nil
		}
		n = &container.children[offset]
	}
	return n, nil
}

// requireNode is findNode for a value that must exist.
func (e *editor) requireNode(pointer Pointer) (*node, error) {
	n, err := e.findNode(pointer)
	if n == nil && err == nil {
		err = errMissingTarget
	}
	return n, err
}

// requireParent returns the container of what pointer, which is not empty, selects.
func (e *editor) requireParent(pointer Pointer) (container *replacement, token string, err error) {
	n, err := e.findNode(pointer[:len(pointer)-1])
	if n != nil {
		container, err = e.split(n)
	}
	if container == nil && err == nil {
		err = errMissingParent
	}
	return container, pointer[len(pointer)-1], err
}

func (e *editor) addValue(pointer Pointer, value Value) error {
	if len(pointer) == 0 {
		e.root.setText(value)
		return nil
	}
	container, token, err := e.requireParent(pointer)
	if err != nil {
		return err
	}
	if container.isObject {
		if offset := container.findOffset(token); offset >= 0 {
			container.children[offset].setText(value)
		} else {
			container.appendMember(token, value)
		}
		return nil
	}
	index := parseIndex(token)
	if token == "-" {
		index = len(container.children)
	}
	if index < 0 || index > len(container.children) {
		return errArrayIndex
	}
	container.children = slices.Insert(container.children, index, node{source: value, valueEnd: int32(len(value))})
	return e.work.Spend(len(container.children) - index)
}

// removeValue needs a pointer that is not empty.
func (e *editor) removeValue(pointer Pointer) error {
	container, token, err := e.requireParent(pointer)
	if err != nil {
		return err
	}
	offset := container.findOffset(token)
	switch {
	case offset < 0:
		return errMissingTarget
	case container.isObject:
		container.removeMember(token, offset)
		return nil
	}
	container.children = slices.Delete(container.children, offset, offset+1)
	return e.work.Spend(len(container.children) - offset)
}

// mergeObject applies patch, which is a KindObject, as RFC 7396 defines.
func (e *editor) mergeObject(n *node, patch Value) error {
	if err := e.work.Spend(len(patch)); err != nil {
		return err
	}
	if text := n.getUnsplitText(); text.GetKind() != KindObject {
		n.setText(Value("{}"))
	}
	container, err := e.split(n)
	if err != nil {
		return err
	}
	for name, value := range patch.Members() {
		offset := container.findOffset(string(name))
		var member *node
		switch {
		case value.GetKind() == KindNull && offset >= 0:
			container.removeMember(string(name), offset)
			continue
		case value.GetKind() == KindNull:
			continue
		case offset >= 0:
			member = &container.children[offset]
		default:
			member = container.appendMember(string(name), Null)
		}
		if value.GetKind() != KindObject {
			member.setText(value)
		} else if err := e.mergeObject(member, value); err != nil {
			return err
		}
	}
	return nil
}

// getText returns the current text of n.
func (e *editor) getText(n *node) (Value, error) {
	text := n.getUnsplitText()
	if text == nil {
		text = n.appendValue(nil)
	}
	if err := e.work.Spend(len(text)); err != nil {
		return nil, err
	}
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

// appendSource appends n with its name and white space. It may stop once output exceeds api.MaxValueBytes.
func (n *node) appendSource(output []byte) []byte {
	if n.replacement == nil {
		return append(output, n.source...)
	}
	return append(n.appendValue(append(output, n.source[:n.valueStart]...)), n.source[n.valueEnd:]...)
}

func (n *node) appendValue(output []byte) []byte {
	if text := n.getUnsplitText(); text != nil {
		return append(output, text...)
	}
	container, brackets := n.replacement, "[]"
	if container.isObject {
		brackets = "{}"
	}
	output = append(output, brackets[0])
	start := len(output)
	for i := 0; i < len(container.children) && len(output) <= api.MaxValueBytes; i++ {
		if child := &container.children[i]; child.source != nil {
			if len(output) > start {
				output = append(output, ',')
			}
			output = child.appendSource(output)
		}
	}
	return append(append(output, container.trailingSpace...), brackets[1])
}
