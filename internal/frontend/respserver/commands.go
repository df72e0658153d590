package respserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/gateway"
)

// commandSpecification describes a command. Exactly one of parse and run is set.
type commandSpecification struct {
	syntax string
	// minArguments excludes the command's name.
	minArguments    int
	weight          int
	allowsAnonymous bool
	// changesMode makes the command run for a client without access too, which gets only the error for that.
	changesMode     bool
	runsInsideMulti bool
	// isHandshake marks a command that libraries send by themselves on a new connection.
	isHandshake bool
	// usesData is set for the commands that this file defines.
	usesData bool
	// hasEffect marks a forwarded command that must not run once it is old.
	hasEffect bool
	// parse builds the call of a command that goes through the gateway.
	parse func(p *argumentParser, call *gateway.Call)
	// run answers on this node. It returns neither a reply nor an error if it has added its own command.
	run func(d *dispatcher, access service.Access, arguments [][]byte) ([]byte, error)
	// isAdmin says that the command only calls service.Access.RunAdmin.
	isAdmin bool
}

const (
	optionsSyntax     = "[SCOPE scope] [ID request-id] [SINCE position]"
	consistencySyntax = "[STALE milliseconds | AFTER position | AT snapshot]"
	conditionSyntax   = "IFABSENT | IFEXISTS | IFVERSION version"
	putSyntax         = "PUT table key value [" + conditionSyntax + "] [" + fieldConditionSyntax + "]... [TTL seconds] " + optionsSyntax
	deleteSyntax      = "DELETE table key [IFEXISTS | IFVERSION version] [" + fieldConditionSyntax + "]... " + optionsSyntax
	addSyntax         = "ADD table key delta [IFEXISTS] [MIN n] [MAX n] [SCOPE scope] ID request-id [SINCE position]"
	transactionSyntax = "TXN " + optionsSyntax +
		" (PUT ... | DELETE ... | ADD ... | PATCH ... | CHECK table key (" + conditionSyntax + " | IF ...))..."
	getSyntax     = "GET table key " + fieldsSyntax + " " + consistencySyntax
	rangeSyntax   = "RANGE table start end [LIMIT n] [REVERSE] [WITHTTL] " + consistencySyntax
	changesSyntax = "CHANGES (position | $) [CONSUMER name] [TABLE table] [PARTITION index count] [LIMIT n] [BLOCK milliseconds]"
	adminSyntax   = "ADMIN operation [json]"
)

var unknownCommand = commandSpecification{run: func(d *dispatcher, _ service.Access, _ [][]byte) ([]byte, error) {
	const names = "PUT, PATCH, DELETE, ADD, TXN, GET, RANGE, QUERY, SNAPSHOT, AWAIT, OUTCOME, CANCEL, POSITION, LOSSES and CHANGES"
	return nil, fmt.Errorf("unknown command %.64q; the data commands are %s", d.arguments[0], names)
}}

// commandTable is built by init, because its commands refer to it through the reader.
var commandTable map[string]*commandSpecification

func init() { commandTable = buildCommandTable() }

func findCommand(name []byte) *commandSpecification {
	var buffer keywordBuffer
	return cmp.Or(commandTable[string(buffer.convertToUpper(name))], &unknownCommand)
}

func buildCommandTable() map[string]*commandSpecification {
	table := map[string]*commandSpecification{
		"PUT":      {syntax: putSyntax, minArguments: 3, parse: parseSingleWrite},
		"PATCH":    {syntax: patchSyntax, minArguments: 3, parse: parseSingleWrite},
		"DELETE":   {syntax: deleteSyntax, minArguments: 2, parse: parseSingleWrite},
		"ADD":      {syntax: addSyntax, minArguments: 3, parse: parseSingleWrite},
		"TXN":      {syntax: transactionSyntax, minArguments: 1, parse: parseTransaction},
		"GET":      {syntax: getSyntax, minArguments: 2, weight: getWeight, parse: parseGet},
		"RANGE":    {syntax: rangeSyntax, minArguments: 3, weight: pageWeight, parse: parseRange},
		"QUERY":    {syntax: querySyntax, minArguments: 2, weight: pageWeight, parse: parseQuery},
		"SNAPSHOT": {syntax: snapshotSyntax, parse: parseSnapshot},
		"AWAIT":    {syntax: "AWAIT position [SCOPE scope]", minArguments: 1, parse: parseAwait},
		"OUTCOME":  {syntax: "OUTCOME request-id [FORUSER user]", minArguments: 1, parse: parseOutcome},
		"CANCEL":   {syntax: "CANCEL request-id [SINCE position] [FORUSER user]", minArguments: 1, parse: parseCancel},
		"POSITION": {syntax: "POSITION", parse: parsePosition},
		"LOSSES":   {run: runLosses},
		"CHANGES":  {syntax: changesSyntax, minArguments: 1, run: runChanges},
		"ADMIN":    {syntax: adminSyntax, minArguments: 1, run: runAdmin, isAdmin: true},
	}
	for _, specification := range table {
		specification.usesData = true
	}
	for _, name := range []string{"PUT", "PATCH", "DELETE", "ADD", "TXN", "CANCEL"} {
		table[name].hasEffect = true
	}
	table[routerlink.CommandName] = &commandSpecification{allowsAnonymous: true, run: runRouter}
	addRedisCommands(table)
	addModeCommands(table)
	for _, name := range []string{"POST", "HOST:"} {
		table[name] = &commandSpecification{allowsAnonymous: true, runsInsideMulti: true, run: rejectHTTP}
	}
	return table
}

// rejectHTTP closes at the header of a request that a web page sent, so that its body does not run as commands.
func rejectHTTP(d *dispatcher, _ service.Access, _ [][]byte) ([]byte, error) {
	d.closeConnection()
	return nil, errors.New("this port serves RESP; send HTTP to the node's HTTP address")
}

func failWith(err error) func(*dispatcher, service.Access, [][]byte) ([]byte, error) {
	return func(*dispatcher, service.Access, [][]byte) ([]byte, error) { return nil, err }
}

func newArityError(syntax string) error {
	return fmt.Errorf("wrong number of arguments; the syntax is %s", syntax)
}

func runLosses(d *dispatcher, access service.Access, arguments [][]byte) ([]byte, error) {
	var cursor string
	if len(arguments) == 2 && isKeyword(arguments[0], "CURSOR") && len(arguments[1]) > 0 {
		cursor = string(arguments[1])
	} else if len(arguments) > 0 {
		return nil, newArityError("LOSSES [CURSOR next]")
	}
	d.runConcurrently(getWeight, func(ctx context.Context, protocol resp.Protocol, answer answerFunc) {
		losses, err := access.ListLosses(ctx, cursor)
		answer(err, appendLosses(nil, protocol, losses))
	})
	return nil, nil
}

// runAdmin is a barrier in the pipeline, so that a table can be created and used in one round trip.
func runAdmin(d *dispatcher, access service.Access, arguments [][]byte) ([]byte, error) {
	if len(arguments) > 2 {
		return nil, newArityError(adminSyntax)
	}
	var body []byte
	if len(arguments) == 2 {
		body = append(body, arguments[1]...)
	}
	d.prepareToBlock()
	c := d.connection
	c.waitForReplies(0)
	if c.pipeline.aborted.Load() {
		return nil, net.ErrClosed
	}
	if c.inputAge.exceeds(c.service.GetBackend().GetMaxInputAge()) {
		d.closeConnection()
		return nil, errOldInput
	}
	result, err := access.RunAdmin(c.getHookContext(), string(arguments[0]), body)
	return resp.AppendBulk(nil, result), err
}

// answerFunc takes the arguments of command.setReply.
type answerFunc func(err error, parts ...[]byte)

// runConcurrently answers the current command on its own goroutine, so that later commands run while it blocks.
// run calls answer once.
func (d *dispatcher) runConcurrently(
	weight int, run func(ctx context.Context, protocol resp.Protocol, answer answerFunc),
) {
	c := d.connection
	cmd, ctx := newCommand(c), c.getHookContext()
	cmd.weight = weight
	d.addCommand(cmd)
	d.publishCommands()
	go run(ctx, cmd.protocol, func(err error, parts ...[]byte) {
		replyBytes := 0
		for _, part := range parts {
			replyBytes += len(part)
		}
		if err == nil && !cmd.chargeOutput(replyBytes) {
			err = service.ErrOutputOverload
		}
		cmd.setReply(reviewError(cmd.loginReview, err), parts...)
		c.flushReplies()
	})
}
