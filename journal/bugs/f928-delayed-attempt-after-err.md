# F928: a delayed attempt committed after its resend had got `ERR`

**Found by** a model-written review, and shown by a model-written test on real processes. Release 0.4.0 prevented it, and 0.5.0 documented it.

**How it showed.** An attempt waited in a paused node. Its resend got `ERR` for an unknown table. The table was created, the client retried under a new ID, and the first attempt committed too.

**Cause.** [Final errors](../final-errors.md) left `ERR` out, so that a client could create the table and retry under the same ID. That retry has the same bytes as the delayed attempt, so [no server can tell them apart](../delayed-attempts.md#no-implementation-can-exclude-the-last-row).

| Option | Verdict |
|---|---|
| Answer `UNKNOWN` for an unknown table | Rejected: a library would resend a misspelled name until its timeout |
| Exclude the attempts that arrived before the error, as 0.4.0 did | Rejected: that mechanism had about twenty bugs, and a proxy defeats it |
| **Cancel the ID before an `ERR` that depends on the catalog** | Chosen, from cluster version 6 on: an unknown table or scope, different default scopes, and a value that an index rejects. If the leader cannot log that, the reply is `UNKNOWN` |

An `ERR` for the syntax or a limit needs nothing, because every attempt gets it.

**What remains.** `NOAUTH` and `NOPERM` speak only for their attempt, as before. The node answers them without the leader, and a caller without the right should not be able to add to the log.

**Cost.** Such an `ERR` under a client's ID takes one entry and one round to a majority, and its retry needs a new ID.

**Tests.** `TestDelayedAttemptHasNoEffectAfterItsResendGotErr` and `TestErrThatCannotBeMadeFinalIsUnknown`. The simulator's oracle now treats such an `ERR` like `REFUSED`.
