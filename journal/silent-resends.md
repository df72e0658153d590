# Silent resends by Redis libraries

**Problem.** go-redis, ioredis and redis-py resend after a lost reply without telling their caller. `PUT k v IFABSENT` then got
`CONFLICT` from its own first attempt.

**A condition needs an ID.** A resend and another client's equal command are the same bytes on a new connection, so no server can
tell them apart. Treating equal commands as one would give two customers the same seat. The same argument shows that a resent `PUT`
without an ID must be a second write.

**A refused resend.** With an ID, the leader returns the first outcome. But overload or a missing leader refuses a resend before
any lookup, and the caller reads `REFUSED` as "no effect".

| Option | |
|---|---|
| Look in the node's own store | It lacks the latest writes, which are the ones that are resent |
| Remember the attempts that passed through this process | Release 0.2.0. The guess was that a library has one address. Behind HAProxy, ioredis resent through the other router, and got `REFUSED` for a committed write in 3 of 3 runs |
| `UNKNOWN` for every refused or aborted write with an ID | Always true. But an unreachable floor and a minimum rule could no longer refuse any conditional write |
| Log each refusal as the ID's outcome, like a conflict | Released programs retry under the same ID, and an overloaded leader cannot log |
| **Only the leader's lookup justifies `REFUSED`** | Chosen |

The leader marks a refusal that follows a lookup without result. The process that answers the client turns every unmarked refusal under a
client's ID into `UNKNOWN`, so a new cause of refusal is safe by default. The two maps of attempts are gone, with their cost on each write.

Reading every source of `REFUSED` found more of the kind than the load balancer:

| Refusal of a write that had taken effect | Now |
|---|---|
| A deposed leader with stopped clocks finds no ID, and refuses for its floor or a minimum rule | A marked refusal waits for a confirmation of the epoch, as a read does |
| A fenced table, whose missing writes include the first attempt; also `ERR` if the scope was dropped | Marked only if `SINCE` is in a later epoch than the fence |
| A starting or stopping process, a witness, the connection limit, the input budget, and HTTP before the body is decoded | `UNKNOWN`, unless the command is complete and has no ID |
| A refused `HELLO` or `AUTH`, which a library raises from the call that it is resending | `UNKNOWN`. For 15 s after a restart the connection still closes instead, so that the library connects again |

The `UNKNOWN` quotes the refusal. A caller that has generated the ID knows all attempts, and unwraps it: the Go client, the command line, a
router and the HTTP handler. They still give `REFUSED`, and do not retry an overload.

Of seeds 1 to 400, 18 fail if a fence's refusal is marked. None fails without the confirmation of the epoch, which has a directed test.

**What remained** until [final errors](final-errors.md) took the fourth option. An attempt that is still in a paused proxy when its resend is refused is the same bytes as the retry that the docs allow, so
it [can take effect afterwards](delayed-attempts.md). Only the third or fourth option, or `CANCEL`, excludes that. `NOAUTH` and `NOPERM` after a revocation speak only for
their attempt: `UNKNOWN` would hide every missing right.

**Observed** through a proxy, in `tests/stockclients`. The counter was 1 in every case.

| Library | Reply lost | Reply 7 s late |
|---|---|---|
| go-redis 9.24.0 | Replayed receipt | Replayed receipt |
| ioredis 6.2.0, redis-py 7.4.0 | Replayed receipt | First receipt |
| rueidis 1.0.80, node-redis 6.4.0 | Connection error | First receipt |
