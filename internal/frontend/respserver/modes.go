package respserver

import (
	"errors"
	"fmt"
	"hash/maphash"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file holds the Redis commands that change the meaning of later commands.
//
// A client may have sent those later commands already, or may ignore an error. So when such a command fails, the
// later ones must not run under a meaning that the client did not intend:
//
//	MULTI               nothing runs until EXEC, DISCARD or RESET
//	SELECT, except 0    no data command runs until SELECT 0 or RESET
//	AUTH, HELLO AUTH    the connection is anonymous
//	HELLO 3 AUTH        if AUTH then accepts the same credentials, the connection closes; see failedHello
//	CLIENT REPLY OFF    the connection closes, because the client would match replies to the wrong commands
//
// WATCH needs no mode: it affects only a MULTI block, which never runs.

const authSyntax = "AUTH [user] password"

var (
	errInsideMulti = errors.New("commands between MULTI and EXEC are not run, because Quorate has no Redis transactions; " +
		"send DISCARD, and use TXN or a pipeline without a transaction")
	errExec          = fmt.Errorf("EXEC failed, and no command since MULTI has run; use %s", transactionSyntax)
	errOtherDatabase = errors.New("the command was not run, because an earlier SELECT failed; send SELECT 0")
	errReplyMode     = errors.New("CLIENT REPLY supports only ON; closing the connection, and no later command has run")
)

// connectionMode belongs to a connection's reader. RESET restores newConnectionMode.
type connectionMode struct {
	protocol        resp.Protocol
	identity        auth.Identity
	insideMulti     bool
	hasFailedSelect bool
	// failedHello is the hash of the credentials for which the last HELLO has failed to change the protocol, or 0.
	// go-redis takes any error of HELLO for a server without RESP3, and continues with AUTH. Should that succeed, the
	// failure was transient, and its pool would keep one connection with other reply types than the rest.
	failedHello uint64
}

var credentialSeed = maphash.MakeSeed()

// hashCredentials never returns 0.
func hashCredentials(name, password string) uint64 {
	return maphash.Comparable(credentialSeed, [2]string{name, password}) | 1
}

func newConnectionMode() connectionMode { return connectionMode{protocol: resp.RESP2} }

func addModeCommands(table map[string]*commandSpecification) {
	table["MULTI"] = &commandSpecification{allowsAnonymous: true, run: runMulti}
	table["EXEC"] = &commandSpecification{changesMode: true, runsInsideMulti: true, run: runExec}
	table["DISCARD"] = &commandSpecification{changesMode: true, runsInsideMulti: true, run: runDiscard}
	table["SELECT"] = &commandSpecification{changesMode: true, isHandshake: true, run: runSelect}
	table["AUTH"] = &commandSpecification{allowsAnonymous: true, isHandshake: true, run: runAuth}
	table["RESET"] = &commandSpecification{allowsAnonymous: true, runsInsideMulti: true, run: runReset}
}

// runMulti succeeds even without access, and leaves the errors to the later commands. After an error from MULTI, go-redis
// before 9.24 reuses the connection without reading the other replies of the block.
func runMulti(d *dispatcher, _ service.Access, _ [][]byte) ([]byte, error) {
	d.connection.insideMulti = true
	return newOKReply(), nil
}

func runExec(d *dispatcher, _ service.Access, _ [][]byte) ([]byte, error) {
	if !d.connection.insideMulti {
		return nil, newReplacementError("EXEC", transactionSyntax)
	}
	d.connection.insideMulti = false
	return nil, errExec
}

func runDiscard(d *dispatcher, _ service.Access, _ [][]byte) ([]byte, error) {
	if !d.connection.insideMulti {
		return nil, fmt.Errorf("DISCARD without MULTI undoes no earlier command; use %s", transactionSyntax)
	}
	d.connection.insideMulti = false
	return newOKReply(), nil
}

func runSelect(d *dispatcher, _ service.Access, arguments [][]byte) ([]byte, error) {
	d.parser.reset(d.arguments)
	d.parser.readInteger("index", 0, 0)
	d.connection.hasFailedSelect = len(arguments) != 1 || d.parser.err != nil
	if d.connection.hasFailedSelect {
		return nil, errors.New("DB index is out of range: only database 0 exists, and each command names its table")
	}
	return newOKReply(), nil
}

func runAuth(d *dispatcher, _ service.Access, arguments [][]byte) ([]byte, error) {
	c := d.connection
	c.setIdentity(auth.Identity{})
	if len(arguments) < 1 || len(arguments) > 2 {
		return nil, newArityError(authSyntax)
	}
	name := "default"
	if len(arguments) == 2 {
		name = string(arguments[0])
	}
	d.prepareToBlock()
	password, startedAt := string(arguments[len(arguments)-1]), c.service.ReadClock()
	identity, err := c.service.Authenticate(c.accepted.GetRequestContext(), name, password)
	if err != nil {
		return nil, err
	}
	if c.failedHello == hashCredentials(name, password) {
		d.closeConnection() // Without a reply, so that the library connects again.
		return nil, nil
	}
	c.setIdentity(identity)
	c.loginReview = c.service.StartLoginReview(c.accepted.GetRequestContext(), identity, startedAt)
	return newOKReply(), d.identifyConnection()
}

func runClientReply(d *dispatcher, arguments [][]byte) ([]byte, error) {
	if len(arguments) == 1 && isKeyword(arguments[0], "ON") {
		return newOKReply(), nil
	}
	d.closeConnection()
	return nil, errReplyMode
}

func runReset(d *dispatcher, _ service.Access, _ [][]byte) ([]byte, error) {
	d.connection.setIdentity(auth.Identity{})
	d.connection.connectionMode = newConnectionMode()
	return resp.AppendSimple(nil, "RESET"), nil
}
