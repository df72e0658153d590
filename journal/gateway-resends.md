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

## Related choices

- A stream starts with an empty batch, and carries requests only after the reply. That costs one round trip, but a backlog is never
  sent to a node that answers `Reset`, and requests that were only held can be `REFUSED` instead of `UNKNOWN`.
- The send window counts unsequenced bytes, not unanswered bytes. Otherwise writes that wait for `ALL` would block `MAJORITY`.
- A write is not resent after 4 minutes, because its ID may be forgotten after 5.
