package respserver

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/gateway"
)

// A command's weight estimates the memory of its request and reply. A connection is not read while its
// unanswered commands weigh maxPipelineWeight: that is 1,024 small writes, 128 GETs or 4 pages.
const (
	maxPipelineWeight = 8 << 20
	minCommandWeight  = 8 << 10
	getWeight         = 64 << 10
	pageWeight        = 2 << 20
	// maxPooledStorageBytes bounds the buffer that a pooled command keeps.
	maxPooledStorageBytes = 8 << 10
)

// command is one element of a pipeline. Whoever sets ready gives up the command: flush may recycle it.
type command struct {
	connection *connection
	next       *command
	ready      atomic.Bool
	protocol   resp.Protocol
	weight     int
	// If forwarded is set, storage holds call's arguments. Otherwise it holds the encoded reply.
	forwarded bool
	storage   []byte
	// isRefusal says that storage holds the overload replies of consecutive commands.
	isRefusal bool
	// parts, if set, is a large encoded reply in place of storage. Nothing modifies the bytes of its elements.
	parts [][]byte
	// withTTL is RANGE's option, which affects only the encoding of the reply.
	withTTL bool
	// revocation replaces the reply of a forwarded read. Only the loop sets it, under the connection's flushMutex.
	revocation *api.Error
	// loginReview is the connection's at the start of the command.
	loginReview *service.LoginReview
	// chargedBytes is this command's share of service.OutputBudget.
	chargedBytes int64
	call         gateway.Call
	operations   [2]api.Operation
}

var commandPool sync.Pool

func allocateCommand() *command {
	cmd, _ := commandPool.Get().(*command)
	if cmd == nil {
		cmd = &command{}
		cmd.call.Done = cmd.completeCall
	}
	return cmd
}

func newCommand(c *connection) *command { return allocateCommand().initialize(c) }

func (cmd *command) initialize(c *connection) *command {
	cmd.connection = c
	cmd.protocol = c.protocol
	cmd.loginReview = c.loginReview
	cmd.weight = minCommandWeight
	return cmd
}

func (cmd *command) recycle() {
	storage, done := cmd.storage[:0], cmd.call.Done
	if cap(storage) > maxPooledStorageBytes {
		storage = nil
	}
	*cmd = command{}
	cmd.storage = storage
	cmd.call.Done = done
	commandPool.Put(cmd)
}

// copyArguments points arguments at a copy in cmd.storage, so that the read buffer can be reused.
func (cmd *command) copyArguments(arguments [][]byte) {
	size := 0
	for _, argument := range arguments {
		size += len(argument)
	}
	storage := slices.Grow(cmd.storage, size)
	for i, argument := range arguments {
		storage = append(storage, argument...)
		arguments[i] = slices.Clip(storage[len(storage)-len(argument):])
	}
	cmd.storage = storage
}

// setReply completes a command that is answered on this node, with err or else with at least one part.
func (cmd *command) setReply(err error, parts ...[]byte) {
	switch {
	case err != nil:
		cmd.storage = appendError(cmd.storage[:0], err)
	case len(parts) == 1 && len(parts[0]) < writeSizeBytes:
		cmd.storage = parts[0]
	default:
		cmd.parts = slices.Clone(parts) // The clone keeps the argument of a small reply off the heap.
	}
	cmd.ready.Store(true)
}

// commandList is a FIFO queue linked through command.next.
type commandList struct {
	first, last *command
	weight      int
}

func (l *commandList) appendList(other commandList) {
	if l.first == nil {
		l.first = other.first
	} else {
		l.last.next = other.first
	}
	l.last = other.last
	l.weight += other.weight
}

// pipeline holds a connection's unanswered commands in order of arrival.
type pipeline struct {
	// weight mirrors commands.weight for readers that do not hold mutex.
	weight atomic.Int64

	mutex    sync.Mutex
	shrunk   sync.Cond
	commands commandList
	// releaseCount changes whenever replies have been written.
	releaseCount int
	// aborted is set under mutex.
	aborted atomic.Bool
}

func (p *pipeline) pushCommands(commands commandList) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.commands.appendList(commands)
	p.weight.Store(int64(p.commands.weight))
}

func (p *pipeline) isFirstReady() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.commands.first != nil && p.commands.first.ready.Load()
}

// popReady removes the longest prefix of ready commands. Their weight remains until releaseWeight.
func (p *pipeline) popReady() *command {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	first := p.commands.first
	if first == nil || !first.ready.Load() {
		return nil
	}
	last := first
	for last.next != nil && last.next.ready.Load() {
		last = last.next
	}
	p.commands.first = last.next
	last.next = nil
	if p.commands.first == nil {
		p.commands.last = nil
	}
	return first
}

func (p *pipeline) releaseWeight(weight int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.commands.weight -= weight
	p.releaseCount++
	p.weight.Store(int64(p.commands.weight))
	p.shrunk.Broadcast()
}

// waitForWeight blocks until the unanswered commands weigh at most maxWeight, or abort is called.
func (p *pipeline) waitForWeight(maxWeight int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.commands.weight > maxWeight && !p.aborted.Load() {
		p.shrunk.Wait()
	}
}

func (p *pipeline) abort() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.aborted.Store(true)
	p.shrunk.Broadcast()
}
