package respserver

import (
	"cmp"
	"net"
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// maxBacklogBytes lets a client write a long pipeline before it reads any reply.
const maxBacklogBytes = 32 << 20

var (
	// commandLimits exceeds the transaction limits, so that a slightly oversized command gets its error
	// without losing the connection.
	commandLimits = resp.Limits{MaxArguments: 32 << 10, MaxCommandBytes: 2*api.MaxTransactionBytes + 1<<20}
	// readerLimits, for a user without a write right, admits the largest transaction of checks.
	readerLimits    = resp.Limits{MaxArguments: commandLimits.MaxArguments, MaxCommandBytes: 2 << 20}
	anonymousLimits = resp.Limits{MaxArguments: 64, MaxCommandBytes: 2000}
)

var dispatcherPool = sync.Pool{New: func() any { return new(dispatcher) }}

// dispatcher starts the commands of one read, and publishes them together.
type dispatcher struct {
	connection *connection
	readAt     host.Time
	arguments  [][]byte
	parser     argumentParser
	commands   commandList
	calls      []service.Submission
	// hasLocalReply says that commands holds a reply that no completion will flush.
	hasLocalReply bool
	// isClosing says that the current command is the connection's last.
	isClosing bool
	// isForwarded says that the current command has become a call, or has been refused in place of that.
	isForwarded bool
	// spare is the next forwarded command, which has been prefetched, or nil.
	spare *command
	// refused is where refuseCommand parses.
	refused gateway.Call
}

// dispatchInput starts every complete command in input and returns their total size.
func (c *connection) dispatchInput(input []byte) (consumed int, err error) {
	d := dispatcherPool.Get().(*dispatcher)
	d.connection, d.readAt = c, c.service.ReadClock()
	c.activity.readAt.Store(int64(d.readAt))
	for size := 1; size > 0 && consumed < len(input) && err == nil; consumed += size {
		d.waitForCapacity()
		if c.pipeline.aborted.Load() {
			err = net.ErrClosed
			break
		}
		d.isForwarded = false
		size, err = d.dispatchCommand(input[consumed:])
		if size > 0 && err == nil && !d.isForwarded {
			err = d.paceLocalCommand(size)
		}
	}
	d.publishCommands()
	d.connection = nil
	d.isClosing = false
	dispatcherPool.Put(d)
	return consumed, err
}

// loginCheck is the result of checking a connection's login for one command. Each command gets its own, because a user
// may be changed or dropped at any time.
type loginCheck struct {
	// access is valid if err is nil.
	access service.Access
	err    error
	// isOutdated says that the login has ended before it was settled. err is then not to be trusted.
	isOutdated bool
}

// dispatchCommand returns a size of 0 if the command at the start of input is incomplete.
func (d *dispatcher) dispatchCommand(input []byte) (size int, err error) {
	c := d.connection
	var login loginCheck
	login.access, login.err = c.service.GetAccess(c.identity)
	if c.loginReview.IsSettled() {
		c.loginReview = nil
	} else {
		login.isOutdated = c.needsAuthentication()
	}
	if size, err = d.parseArguments(&login, input); err != nil {
		d.publishCommands()
		return 0, c.rejectInput(err)
	}
	if len(d.arguments) == 0 {
		return size, nil
	}
	c.activity.commandCount.Add(1)
	d.startCommand(&login, findCommand(d.arguments[0]))
	if d.isClosing {
		return size, errQuit
	}
	return size, nil
}

// parseArguments sets d.arguments. The login decides how large the command may be, so that a client without rights
// cannot occupy the input budget. The error is the connection's last reply.
func (d *dispatcher) parseArguments(login *loginCheck, input []byte) (size int, err error) {
	c, limits := d.connection, commandLimits
	if login.err != nil && c.service.GetState() != nil {
		// A server that has not joined reads the whole command, because its refusal must name the request ID.
		limits = anonymousLimits
	} else if login.err == nil && len(input) >= pooledBufferBytes && login.access.GetHighestRight() < auth.Write {
		limits = readerLimits
	}
	d.arguments, size, err = c.parser.Parse(input, limits, d.arguments)
	if err != nil && limits == readerLimits {
		size, err = d.reviewReaderLimits(&login.access, input, err)
	}
	switch {
	case err == nil:
		return size, nil
	case login.isOutdated:
		return 0, service.ErrOutdatedLogin
	default:
		return 0, cmp.Or(login.err, err)
	}
}

// startCommand adds the parsed command to the pipeline, as a call or with its reply.
func (d *dispatcher) startCommand(login *loginCheck, specification *commandSpecification) {
	c := d.connection
	if login.err != nil && specification.isAdmin {
		login.access, login.err = c.service.GetAdminAccess(c.identity)
	}
	login.access.Address = c.owner.Address
	if login.err == nil {
		err := d.identifyConnection()
		if specification.usesData {
			d.waitForOtherUser()
		}
		if err != nil {
			d.addResult(specification, nil, err)
			return
		}
	}
	switch {
	case d.rejectCommand(login, specification):
	case specification.parse != nil && login.access.MustRefuse(&c.admission, c.inputDelay):
		d.refuseCommand(&login.access, specification)
	case specification.parse != nil:
		d.forwardCommand(login.access, specification)
	default:
		reply, err := specification.run(d, login.access, d.arguments[1:])
		d.addResult(specification, reply, err)
	}
}

// rejectCommand adds an error reply and returns true if the command must not run. The first case that applies selects
// the error. An outdated login comes first, because it may be the only reason for login.err.
func (d *dispatcher) rejectCommand(login *loginCheck, specification *commandSpecification) bool {
	switch c := d.connection; {
	case login.isOutdated && !specification.allowsAnonymous:
		d.addReply(nil, explainRejection(d.arguments, service.ErrOutdatedLogin))
		d.closeConnection()
	case c.insideMulti && !specification.runsInsideMulti:
		d.addReply(nil, errInsideMulti)
	case login.err != nil && !specification.allowsAnonymous:
		d.denyAccess(specification, login.err)
	case len(d.arguments) <= specification.minArguments:
		d.addReply(nil, newArityError(specification.syntax))
	case c.hasFailedSelect && specification.usesData:
		d.addReply(nil, errOtherDatabase)
	case specification.hasEffect && c.inputAge.exceeds(c.service.GetBackend().GetMaxInputAge()):
		d.addReply(nil, explainRejection(d.arguments, errOldInput))
		d.closeConnection()
	default:
		return false
	}
	return true
}

// reviewReaderLimits parses input within commandLimits if a confirmed state gives the user a write right. denial is the
// parser's error under readerLimits.
func (d *dispatcher) reviewReaderLimits(access *service.Access, input []byte, denial error) (size int, err error) {
	c := d.connection
	if d.arguments, size, err = c.parser.Parse(input, commandLimits, d.arguments); err != nil {
		return 0, denial
	}
	d.prepareToBlock()
	return size, access.ReviewDenial(c.context, d.readAt, denial, func() error {
		if access.GetHighestRight() < auth.Write {
			return denial
		}
		return nil
	})
}

// closeConnection ends the connection after the reply to the current command.
func (d *dispatcher) closeConnection() { d.isClosing = true }

func (d *dispatcher) forwardCommand(access service.Access, specification *commandSpecification) {
	c := d.connection
	cmd := d.takeSpareCommand()
	defer d.prefetchSpareStorage()
	cmd.copyArguments(d.arguments)
	call := &cmd.call
	call.Request.Operations = cmd.operations[:0]
	call.Session = &c.session
	call.BufferBytes = len(cmd.storage)
	err := d.parser.parseCall(specification, d.arguments, call)
	if err == nil {
		err = access.PrepareCall(c.context, call, &c.admission, service.Input{
			ReadAt: d.readAt, Delay: c.inputDelay, HasWaited: !c.inputAge.arrivedAfter.IsZero(), BeforeWait: d.prepareToBlock,
			MayOverwriteValues: true,
		})
	}
	if err != nil {
		cmd.recycle()
		d.addResult(specification, nil, err)
		return
	}
	d.stampArrival(call)
	cmd.forwarded = true
	d.isForwarded = true
	cmd.weight = max(minCommandWeight, specification.weight, len(cmd.storage))
	cmd.withTTL = d.parser.hasOption("WITHTTL")
	d.calls = append(d.calls, service.Submission{Context: c.context, Call: call})
	d.addCommand(cmd)
}

func (d *dispatcher) addReply(reply []byte, err error) {
	cmd := newCommand(d.connection)
	cmd.weight = max(minCommandWeight, len(reply))
	if err == nil && !cmd.chargeOutput(len(reply)) {
		err = service.ErrOutputOverload
	}
	cmd.chargeIfBlocked(len(reply), len(d.calls) > 0)
	cmd.setReply(err, reply)
	d.addCommand(cmd)
	d.hasLocalReply = true
}

func (d *dispatcher) addCommand(cmd *command) {
	d.commands.appendList(commandList{cmd, cmd, cmd.weight})
}

// publishCommands moves the started commands to the pipeline, and then their calls to the gateway.
func (d *dispatcher) publishCommands() {
	c := d.connection
	if d.commands.first != nil {
		c.pipeline.pushCommands(d.commands)
	}
	if c.worker != nil {
		c.worker.calls = append(c.worker.calls, d.calls...)
	} else if len(d.calls) > 0 {
		c.service.SubmitCalls(d.calls...)
	}
	if d.hasLocalReply {
		c.flushReplies()
	}
	clear(d.calls)
	d.commands = commandList{}
	d.calls = d.calls[:0]
	d.hasLocalReply = false
}

// prepareToBlock precedes every wait of a reader, so that neither its earlier commands nor the poller's
// other connections wait with it.
func (d *dispatcher) prepareToBlock() {
	d.connection.recordBlock()
	d.connection.leavePoller()
	d.publishCommands()
}

// waitForCapacity applies backpressure to a client with too many commands or unread replies.
func (d *dispatcher) waitForCapacity() {
	c := d.connection
	d.pauseClosedLoop()
	d.waitForBlockedReplies()
	if int(c.pipeline.weight.Load())+d.commands.weight >= maxPipelineWeight {
		d.prepareToBlock()
		c.waitForReplies(maxPipelineWeight * 3 / 4)
	}
	if backlog := c.socket.backlogBytes.Load(); backlog > maxBacklogBytes ||
		(backlog > 0 && c.service.Output.IsExceeded()) {
		d.prepareToBlock()
		c.socket.waitForEmptyBacklog()
	}
}

// rejectInput sends cause as the last reply of a connection whose input cannot be parsed any further.
func (c *connection) rejectInput(cause error) error {
	d := dispatcher{connection: c}
	d.addReply(nil, explainRejection(nil, cause))
	d.publishCommands()
	return errQuit
}

func (c *connection) needsAuthentication() bool {
	state := c.service.GetState()
	return state != nil && c.service.GetAuthenticator().CheckIdentity(state, c.identity) != nil
}

// waitForOtherUser keeps a connection in order when its user changes, since each user has its own queue of held calls,
// and in a router its own gateway.
func (d *dispatcher) waitForOtherUser() {
	c := d.connection
	if c.hasForwarded && c.identity != c.forwardedIdentity {
		d.prepareToBlock()
		c.pipeline.waitForWeight(0)
	}
	c.forwardedIdentity = c.identity
	c.hasForwarded = true
}
