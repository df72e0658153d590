# Restarting a router

## Problem

rueidis, node-redis and redis-py 4 do not resend. Each fails the commands that it has sent when it notices a close, and rueidis does not notice
the close of an idle connection before its next command. No moment for a close is therefore free of errors, with or without a balancer.

## Options

| Option | Verdict |
|---|---|
| `SO_REUSEPORT`, and the old process drains | Not built. Libraries keep a connection for days, so the drain ends in the same closes. The old listener's backlog is reset too |
| The old process serves its connections until they end | Not built. It would have to speak the cluster's protocol for ever, and would block `upgrade finalize` |
| **Pass the listeners and each connection over a Unix socket** | Chosen. The state between two commands is a login, a protocol, three flags and an incomplete command |
| For TLS, export the keys and sequence numbers | Not built. `crypto/tls` exports neither, so it takes a second record layer or kernel TLS |
| **For TLS, the old process stays as a relay** | Chosen. The successor gets a socket pair, which moves on like any other socket, so relays never form a chain |

A takeover needs a flag, because a second start by mistake should fail as it did. The abstract address needs no file. Both sides check the other's user ID,
since the messages hold passwords.

## What must not get weaker

| Safeguard | In a takeover |
|---|---|
| A paused router closes its connections unread | The successor starts from its predecessor's contact, so it notices the same gap. It refuses connections after 15 s, and a relay stops after a pause of that length |
| An `UNKNOWN` write never follows a later command | A connection moves only if its gateway releases the session, as for a change of user. Otherwise it closes |
| One cluster | The successor inherits the ID |

## Many connections

The first version stopped reading every connection at once, so the last one waited for all the others. Now 32 move at a time, while the poller serves the rest. 15,000 plain connections and
4,000 writes/s on one router, on a busy shared machine. No run had an error, a reconnection or a resend.

| | Duration | Slowest write |
|---|---|---|
| All at once | 1.5, 1.2 s | 1,540, 1,212 ms |
| In batches | 1.2, 1.4, 1.3 s | 56, 45, 44 ms |

## SIGTERM

It used to stop reading at once, so every command that followed a reply was lost, and a blocked `CHANGES` got `REFUSED`, which even the resending
libraries report. Now a connection is served until it has been idle for 2 ms.

Errors in 10 stops behind HAProxy, with 4 workers for each library, on a shared machine. One figure for each run; go-redis and ioredis had none.

| | SIGKILL | SIGTERM before | SIGTERM now | Takeover |
|---|---|---|---|---|
| node-redis | 40, 40, 40 | 20 | 12, 15, 11 | 0 |
| redis-py 4.3 | 38, 38, 36 | 13 | 4, 8, 6 | 0 |
| rueidis | 40, 40, 37 | 12 | 0, 12, 7 | 0 |

The takeover column is from 4 restarts. Without a balancer, refused connections dominate, and they last as long as the drain and the next start. For redis-py and rueidis
together, SIGTERM gave 42% more errors than SIGKILL before, and 12, 10 and 7% more now, since the next start waits for the drain. That is what the takeover is for.

With four clients that pause for 5 ms, the process exits 11 to 18 ms after SIGTERM and 2 to 6 ms after SIGKILL. The next one listened after 45 to 61 ms, and after 36 to 53 ms
since it polls for its first contact each millisecond. The difference between the signals is the time for the last replies, and remains. A client that never pauses extends it to 500 ms.
Keeping the listener open meanwhile would turn refusals, which a balancer repeats elsewhere, into resets, which it cannot. That was not built.

## A paused successor

Offers were serial, so a successor that stopped before `Ready` blocked every later one. A timeout would still fail those that start within it. Now each process gets its offer at once,
and the first `Ready` wins. The others hold the listeners too, so they are told to exit.
