# Checks of 0.5.0: shared links, trusted values and the poller

A model that had not written these changes read their code and tested them on real processes, on a shared machine. It found no loss, no wrong answer and no access to another user's data.

| Finding | State |
|---|---|
| [F554](bugs/f554-decoding-pace-pauses-a-shared-link.md): one user's compressible values delayed a router's other users | Fixed |
| [F555](bugs/f555-gap-names-the-wrong-user.md): a gap in a list of lost writes named the wrong user | Fixed |
| [F464](bugs/f464-short-timeouts-at-a-node.md): the pacing of connections lapsed too early | Fixed, but the recovery still misses 3 s |
| A takeover closes an HTTP connection that has just been opened, without a reply: 10 in four takeovers | The manual now says so. A resend with the same ID was exact |

## What held

| Subject | Check |
|---|---|
| Isolation | Four users with equal request IDs through two routers, 18,700 rounds of eight commands, under pauses, kills and delays of nodes |
| Changes of users | 34 cycles of new rights, a new or equal password, re-creation and a drop, under those faults. Each took effect for the next RESP command; HTTP was checked after the password and the re-creation |
| Catalog | Tables were dropped and created again under writes, also while a replica's control channel was stalled or it was killed |
| Lost writes | Five users with 720 each through one router. All were listed under their users, also after a failover of 20 s, a new password with a login, and a loss of rights. A dropped user's are a gap |
| Token key | Only the members' control files have it: no backup, archive, log, metric, or reply to 15 `ADMIN` operations. A restored cluster gets a new one |
| Damaged values | F46's reproduction passes. Without users, a damaged row fails its `GET`, `PATCH` and `ADD`, a `RANGE` or `export` over it, and the build of an index on its table, until it is overwritten. The feed, backups and `verify` work. That is now a test |
| Poller | 400 connections with random pipelines and segments, with and without TLS, half-closes without TLS, pauses of the router and five takeovers: 536,000 writes, each answered in order |
| Slow router | A router that was paused with 6,000 reads of 1 MB requested cost the leader 45 MB |
| HTTP through a router | With TLS, 8,655 `ADD`s through four takeovers and a failover counted once each. 19,000 requests with wrong passwords and unfinished bodies took the router from 134 to 342 MB, and delayed a RESP client by at most 23 ms |
| Client libraries | `tests/stockclients/run` passes |

A user that is created again under the same name gets the former one's request IDs and lost writes, within its present rights, because both are kept by name.

## Changed tests

| Test | Verdict |
|---|---|
| The merged tests of a change of user | As strict about order. The refusal that they also asserted no longer exists |
| The router's avoidance of a node | Its second half became meaningless with one pool. No test shows that a user's backlog leaves the probes fast |
| `TestGatewaysShareOneMemoryBudget`, deleted | `TestOnlyTheClientThatFillsTheMemoryIsRefused` covers the one gateway |
| `FuzzReadRequest` | Weakened: it exempted every API request. It now exempts only a body that cannot wait in the gate |
| `TestLeaderGetsNoUndecodableValueThatItWouldAccept` | Right to log in. The case without users had no test, and now has one |
| The read budget's tests, deleted | They went with their code. `TestServerWithoutCPUTimeKeepsItsGoodputAndRecovers` asserts the goal instead, but models no yield of the poller |
| F69's expected failure with TLS, removed | F69 is still open for go-redis with TLS, and nothing in the repository shows that part now |

## Not tried

Only read, and not run: a deep pipeline that passes for an open loop, which needs input that waits for over 100 ms and grows twice, and is refused only in an overload; the order of a state and a reply, which has a directed test.
The simulator still has no sessions, and no check ran before `upgrade finalize`.
