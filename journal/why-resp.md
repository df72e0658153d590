# Why RESP, with our own commands

## Problem

60,000 clients in several languages need a protocol that is cheap per request, pipelines, and can return a receipt that names the
rule met. We can maintain one client library, not one per language.

## Options

These were compared on paper; only RESP and HTTP were built.

| Option | For | Against |
|---|---|---|
| Redis commands over RESP | Existing applications run unchanged | `+OK` cannot state a rule, and redis-py turns any other reply to `SET` into `False` |
| **Own commands over RESP** | Every Redis library has a generic call; `redis-cli` is a shell; binary-safe | Replies are in order, so a slow command delays its connection; libraries resend silently |
| gRPC | Typed, out of order | HTTP/2 state per connection; generated code for every user |
| PostgreSQL wire protocol | Drivers everywhere | Implies SQL; a commit's reply has no field for a receipt |
| Own binary protocol | Smallest | No clients or tools |
| HTTP/JSON | Universal | Escaping and headers on every request. Kept as the second interface |

The codec is our own, because redcon v1.6.4 has no input limit, runs a pipeline's handlers serially and lacks RESP3.

## What stock clients forced on us

- They resend silently, so `ADD` requires an ID, and `UNKNOWN` is a prefix that none of them retries.
- The gateway gives up after 4.5 s rather than 5 s, to answer before redis-py's socket timeout starts a resend.
- redis-py's default pipeline is `MULTI`, commands, `EXEC` in one write. Rejecting only `MULTI` and `EXEC` would run the commands
  one by one and then report an error. The first fix closed the connection, which that library answers by resending. Now the
  commands in between are rejected.
- rueidis needs `CLIENT TRACKING ON OPTIN` to succeed. That is safe, because `CLIENT CACHING` is rejected.
- A web page can send HTTP to a loopback RESP port, where the body would parse as inline commands. `POST` and `Host:` close the connection.

`tests/stockclients/run` passes, anonymously and with a user, for go-redis 9.24.0, rueidis 1.0.80, ioredis 6.2.0, node-redis 6.4.0
and redis-py 7.4.0. redis-py 8 has not been run.
