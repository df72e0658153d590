# What the gateway may resend

## Problem

The first design said: after a failover, resend every unanswered request in its original order. Request IDs make that safe for
writes that were logged. But reads, failed conditions and refused writes log nothing, so their resend runs again, after later
commands of the same pipeline that were logged. `ADD k`, `GET k`, `ADD k` then reads both additions.

## Options

| Option | Result |
|---|---|
| Resend everything | Strictly serializable, since the commands are concurrent, but not "sequenced in order" |
| Fail every request that has a later write of its key in flight | Not built: errors for the common case of pipelined writes to a hot key |
| One command per key and connection in flight | Not built: a round trip per write on a hot key, in normal operation |
| **Ask `OUTCOME` first, and fail only what was overtaken** | One more round trip per failover, and only if such a pair exists |

We expected the case to be very rare. With 8 connections that each pipeline ten `ADD`, `GET` pairs on one key, three of four
failovers hit it: 45 of 90,140 reads were refused, no write failed, and every answer was exact.

The first version compared a request only with later logged writes. The simulator found that a later write in doubt, or a later
read that was already answered, also fixes the order, and that a pending write can still abort.

## Resends to a fenced table

The design let a table with `write_while_fenced` accept any blind write, and stated the price: a resend whose first attempt is an
orphan takes effect twice. The fault suite showed that the gateway's own resends pay it too, so a client that sent a write once could
see it twice. That breaks the promise of request IDs.

| Option | Result |
|---|---|
| The merge skips an orphan whose ID has taken effect since | Only hides it. With orphans `PUT k 1`, `PUT k 2` and a resend of the first, k ends as 1 either way, after both earlier writes were readable |
| The merge undoes the resend | Not built. It needs every overwritten row and every request ID for as long as a fence stands, and the resend's receipt and its change-feed event have already left |
| Only the gateway holds back its own resends | A client's resend still applies twice |
| A client marks its first attempt | A paused gateway can deliver the marked attempt after the client's resend became an orphan |
| **Accept only a write that no earlier epoch can have logged** | Chosen |

A gateway sends the epoch of the first attempt with each ID that it generated; the leader compares it with the fence's epoch. For a
client's ID no node can know that, so the price moves: a fenced table refuses writes with an `ID`. The Go client, which gives every
write one, answers that refusal with a single attempt without an ID. In return an abort on a fenced table is now definite, and both
checkers lost their exemptions. Without the comparison, seed 260 fails `at_most_once`.

## Related choices

- A stream starts with an empty batch, and carries requests only after the reply. That costs one round trip, but a backlog is never
  sent to a node that answers `Reset`, and requests that were only held can be `REFUSED` instead of `UNKNOWN`.
- The send window counts unsequenced bytes, not unanswered bytes. Otherwise writes that wait for `ALL` would block `MAJORITY`.
- A write is not resent after 4 minutes, because its ID may be forgotten after 5.
