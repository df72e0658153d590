# A request's identity and its one outcome

## Problem

A model-written check of release 0.1.0 found four wrong replies on real processes.

| Steps | Reply |
|---|---|
| A second user sends other operations under an ID that is taken | A receipt for a write that never happens, with the first user's counter |
| An `UNKNOWN` shows a generated ID, which ends in a counter, and someone sends the next ten | Ten writes of others are acknowledged and not stored |
| An attempt waits on a paused node, its resend gets `CONFLICT`, and the condition becomes true | The request commits after its `CONFLICT` |
| A `RANGE` waits, the `GET` behind it is answered, the key changes and the leader dies | The `RANGE` shows a later state than the `GET` |

The simulator had one user, drew a new ID for each request, and compared only writes with other calls of a session.

## Decisions

**The key is a digest of user and ID, and the record has a 64-bit fingerprint.** Without a user the key is the ID's own digest, as in
0.1.0. Old records have no fingerprint, which is how a lookup recognizes them; an authenticated user's lookup tries the old key only while
the store has such a record. They match any user, since nothing says whose they are. The number of `ADD` results is the one thing left
to compare, and a mismatch is a reuse.

**A conflict under a client's ID is a log entry, announced only once it is safe.**

| Option | Why not |
|---|---|
| Keep it in the leader's memory | A failover forgets it, and the delayed attempt commits |
| Commit it under the request's scope, and merge it like a write | With `ASYNC` it can be lost, and `CONFLICT` has no `at_risk` to say so |
| Track it as a write under `majority` | It would abort at its timeout, and block the spill meanwhile: one conflict during a long outage of the majority would fill the overlay |

So outcome records have their own queue and overlay. The cost: such a `CONFLICT` takes a majority's `fsync`, and is `REFUSED` after 2 s
without one. While a record is overdue no further one is logged, which bounds their memory. A record aborts with a write that it read.
Conflicts under generated IDs are still not logged: only one gateway has sent them, on streams that the leader has discarded.

**Only an ID's first conflict is under its key.** A loop of `IFVERSION` retries under one business key can give an ID thousands of
conflicts. The later ones are under the key combined with their fingerprint, so a lookup reads two records. `OUTCOME` has no
fingerprint and sees the first. A first design logged under the ID's key until one conflict had committed; a pipeline would have put a
thousand there. Now a later conflict depends on the first.

The first version recorded the whole message. That kept a deleted row's key, and 32 bytes of a value, for 15 minutes and in backups.
A replay now takes the key from the resend.

**`replayed` needs the attempt's origin.** The leader cannot tell a gateway's resend after a failover, whose receipt is the client's
first, from the client's own resend. Comparing the receipt's position with the gateway's last contact is wrong when the client resends
within one contact interval. So each call with a client's ID gets a 32-bit number that is logged, and a receipt is replayed if it differs.

**`CANCEL` aborts a pending write** instead of waiting up to its scope's timeout. While any fence stands it is `UNKNOWN` and logs
nothing: the ID may be among the missing writes, which may have been acknowledged.

**A read is not resent after any later observation** of its connection, whichever key that was on. Comparing keys is not enough: one
transaction can write both.

**An administrator names the user.** Since the key includes the user, an administrator's `CANCEL` of a service's ID cancelled an unrelated
request, and printed `cancelled`. `FORUSER` selects the owner, and every reply names it. The leader checks the right again, and the name may be that
of a dropped user. A name without a user and without a record is an error, or a typing mistake would get the same false `cancelled`.

Generated IDs are a serial number encrypted with a random AES key of the process.

## What no implementation can do

- While a table is fenced, its missing writes' IDs are unknown. A reuse of such an ID on another table commits, and the merge then adds
  the first write. Each of the two requests still takes effect once and gets its own receipt. Refusing the reuse would mean refusing every
  write with an ID on every table.
- A reply lost in a failover, for a command that a later one has overtaken, cannot be made again in order: the state at its position is
  gone. The command fails.

## Evidence

Each row is the code with one safeguard removed, which for the first five is the logic of 0.1.0. Seeds ran from 1, at commit 7d43f3a.

| Removed | First failing seed | Checker |
|---|---|---|
| The user in the key | 3 | `final_outcome` |
| The fingerprint | 3 | `final_outcome` |
| Refusing a reuse | 5 | `at_most_once` |
| Logging a conflict | 1 | `final_outcome` |
| The order of resent reads | 13 | `session_order` |
| Waiting until an outcome is safe | 26 | `final_outcome` |
| A conflict's dependencies | 14 | `serializability` |
| The lookup of later conflicts | 37 | `final_outcome` |
| `CANCEL` waiting for a merge | 8 | `final_outcome` |
| The origin | 1 | `replayed` |
| Fingerprint and origin in a merged entry | 457 | `replayed` |

One check was wrong for the new behaviour: it required each `CONFLICT` to match a state after its own call began. A replay matches a
state after the request's first attempt began, and must equal the first reply.

Left: aborted attempts are all recorded under their ID's key, so a lookup reads one record for each. They are limited by abort timeouts.
