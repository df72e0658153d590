package respserver

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/codec/clusterpin"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file holds the Redis commands that stock clients send by themselves, and the hints for the rest.

const (
	// redisVersion is the Redis release whose handshake this server follows. Clients select features by it.
	redisVersion = "7.0.0"
	helloSyntax  = "HELLO [2 | 3 [AUTH user password] [SETNAME name]]"
)

// redisReplacements maps the syntax of a data command to the Redis commands that it replaces.
var redisReplacements = map[string]string{
	putSyntax: "SET SETNX SETEX PSETEX GETSET MSET MSETNX APPEND SETRANGE EXPIRE PEXPIRE " +
		"HSET HMSET HSETNX LPUSH RPUSH SADD ZADD XADD JSON.SET",
	deleteSyntax:      "DEL UNLINK GETDEL HDEL",
	addSyntax:         "INCR INCRBY DECR DECRBY HINCRBY",
	transactionSyntax: "WATCH EVAL EVALSHA",
	getSyntax:         "MGET EXISTS HGET HGETALL",
	rangeSyntax:       "KEYS SCAN",
	changesSyntax:     "SUBSCRIBE PSUBSCRIBE XREAD",
}

func addRedisCommands(table map[string]*commandSpecification) {
	table["HELLO"] = &commandSpecification{allowsAnonymous: true, isHandshake: true, run: runHello}
	table[clusterpin.CommandName] = &commandSpecification{allowsAnonymous: true, run: runClusterID}
	table["QUIT"] = &commandSpecification{allowsAnonymous: true, runsInsideMulti: true, run: runQuit}
	table["PING"] = &commandSpecification{run: runPing}
	table["ECHO"] = &commandSpecification{syntax: "ECHO message", minArguments: 1, run: runPing}
	table["CLIENT"] = &commandSpecification{changesMode: true, isHandshake: true, run: runClient}
	table["INFO"] = &commandSpecification{isHandshake: true, run: runInfo}
	table["COMMAND"] = &commandSpecification{run: runCommand}
	table["CLUSTER"] = &commandSpecification{run: failWith(errors.New("This instance has cluster support disabled"))} //nolint:staticcheck // Clients match Redis's text.
	for syntax, names := range redisReplacements {
		for name := range strings.FieldsSeq(names) {
			table[name] = &commandSpecification{run: failWith(newReplacementError(name, syntax))}
		}
	}
}

func newReplacementError(name, syntax string) error {
	return fmt.Errorf("%s is a Redis command, which Quorate does not serve; use %s", name, syntax)
}

func newOKReply() []byte { return resp.AppendSimple(nil, "OK") }

func runQuit(d *dispatcher, _ service.Access, _ [][]byte) ([]byte, error) {
	d.closeConnection()
	return newOKReply(), nil
}

func runPing(_ *dispatcher, _ service.Access, arguments [][]byte) ([]byte, error) {
	switch len(arguments) {
	case 0:
		return resp.AppendSimple(nil, "PONG"), nil
	case 1:
		return resp.AppendBulk(nil, arguments[0]), nil
	default:
		return nil, newArityError("PING [message] or ECHO message")
	}
}

func runHello(d *dispatcher, _ service.Access, arguments [][]byte) ([]byte, error) {
	c, p := d.connection, &d.parser
	p.reset(d.arguments)
	c.failedHello = 0
	if slices.ContainsFunc(arguments, func(argument []byte) bool { return isKeyword(argument, "AUTH") }) {
		c.setIdentity(auth.Identity{})
	}
	protocol := c.protocol
	if len(arguments) > 0 {
		protocol = resp.Protocol(p.readInteger("protocol", 2, 3))
		if p.err != nil {
			return resp.AppendError(nil, "NOPROTO unsupported protocol version: expected 2 or 3"), nil
		}
	}
	var credentials [][]byte
	for {
		if p.acceptOption("AUTH") {
			credentials = [][]byte{p.readBytes("user"), p.readBytes("password")}
		} else if p.acceptOption("SETNAME") {
			c.activity.name.Store(newLabel(p.readBytes("name")))
		} else {
			break
		}
	}
	err := p.finish(helloSyntax)
	if err == nil && credentials != nil {
		_, err = runAuth(d, service.Access{}, credentials)
		if err != nil && protocol != c.protocol {
			c.failedHello = hashCredentials(string(credentials[0]), string(credentials[1]))
		}
	}
	if err == nil && c.needsAuthentication() {
		_, err = c.service.GetAccess(c.identity)
	}
	if err != nil {
		return nil, err
	}
	c.protocol = protocol
	reply := appendTextField(resp.AppendMapHeader(nil, protocol, 8), "server", "quorate")
	reply = appendTextField(reply, "version", redisVersion)
	reply = appendIntegerField(appendIntegerField(reply, "proto", int64(protocol)), "id", 0)
	reply = appendTextField(appendTextField(reply, "mode", "standalone"), "role", "master")
	reply = resp.AppendArrayHeader(resp.AppendBulk(reply, "modules"), 0)
	return appendTextField(reply, "quorate_version", c.server.config.Version), nil
}

// runClusterID also answers on a node that waits for its disk check, which serves the status.
func runClusterID(d *dispatcher, _ service.Access, arguments [][]byte) ([]byte, error) {
	if len(arguments) > 0 {
		return nil, newArityError(clusterpin.CommandName)
	}
	state := d.connection.service.GetAdminState()
	if state == nil {
		return nil, d.connection.service.GetStartupRefusal()
	}
	return resp.AppendBulk(nil, state.ClusterID), nil
}

func runClient(d *dispatcher, _ service.Access, arguments [][]byte) ([]byte, error) {
	if len(arguments) == 0 {
		return nil, newArityError("CLIENT subcommand")
	}
	var buffer keywordBuffer
	switch string(buffer.convertToUpper(arguments[0])) {
	case "SETINFO":
		if len(arguments) == 3 && isKeyword(arguments[1], "LIB-NAME") {
			d.connection.hasReplyTimeout = hasDefaultReplyTimeout(arguments[2])
			d.connection.activity.library.Store(newLabel(arguments[2]))
		}
		return newOKReply(), nil
	case "SETNAME":
		if len(arguments) == 2 {
			d.connection.activity.name.Store(newLabel(arguments[1]))
		}
		return newOKReply(), nil
	case "LIST":
		return nil, errors.New("CLIENT LIST is not served; use ADMIN client.list, or `quorate clients`")
	case "NO-EVICT", "NO-TOUCH":
		return newOKReply(), nil
	case "GETNAME":
		return resp.AppendNull(nil, d.connection.protocol), nil
	case "REPLY":
		return runClientReply(d, arguments[1:])
	case "TRACKING":
		// OPTIN tracks nothing until CLIENT CACHING, which is rejected, so no client can cache stale data.
		for _, argument := range arguments {
			if isKeyword(argument, "PREFIX") {
				break
			}
			if isKeyword(argument, "OPTIN") || isKeyword(argument, "OFF") {
				return newOKReply(), nil
			}
		}
		return nil, errors.New("client-side caching is not supported")
	default:
		return nil, fmt.Errorf("unknown subcommand %.64q of CLIENT", arguments[0])
	}
}

func runInfo(d *dispatcher, _ service.Access, _ [][]byte) ([]byte, error) {
	server := d.connection.server
	text := fmt.Sprintf("# Server\r\nredis_version:%s\r\nredis_mode:standalone\r\nserver_name:quorate\r\n"+
		"quorate_version:%s\r\nuptime_in_seconds:%d\r\n\r\n"+
		"# Clients\r\nconnected_clients:%d\r\n\r\n# Persistence\r\nloading:0\r\n",
		redisVersion, server.config.Version, time.Since(server.startTime)/time.Second, server.CountConnections())
	if server.config.DescribeProcess != nil {
		text += server.config.DescribeProcess(d.connection.identity)
	}
	return resp.AppendBulk(nil, text), nil
}

// runCommand lists no commands, so that redis-cli shows no hints for Redis's syntax.
func runCommand(*dispatcher, service.Access, [][]byte) ([]byte, error) {
	return resp.AppendArrayHeader(nil, 0), nil
}
