# Checks of 0.5.0: final errors, and the split of the front end

A model that had written neither change reviewed both, and tested them on real processes with four cores. It found three faults, all fixed:

| Bug | Fault |
|---|---|
| [F357](bugs/f357-http-value-compressed-twice.md) | An HTTP write without an ID to a fenced table stored a corrupt value |
| [F358](bugs/f358-cancellations-starve-a-slow-replica.md) | The cancellations of refused writes kept a slow replica from catching up |
| [F359](bugs/f359-oracle-accepts-any-cancellation.md) | The oracle accepted `reason=cancelled` for any write with an ID |

## Is an error final?

Forty clients wrote under their own IDs to five data nodes: through RESP on nodes and on two routers, and through HTTP. Their writes were refused by a minimum rule, aborted by a timeout of 30 ms, aborted as
pipelined dependents, or raced with a second attempt. After most errors they sent the same write under `majority` by a random path, as a delayed attempt would arrive.
Meanwhile the leader was killed, stopped, frozen, isolated, handed over or cut off from its replicas, five fences arose, and routers were frozen, stopped and replaced.

In two runs, of 90 s and 120 s, 33,665 IDs got `REFUSED` or `ABORTED`. None had a receipt or a row, and `OUTCOME` said `cancelled` for each. All 65,015 IDs with a receipt under a majority or more had their row, and were `committed`.

| Other case | Result |
|---|---|
| A failover between an abort and its cancellation | `ABORTED` with its own cause, and one cancellation. It is now `TestFailoverBetweenAnAbortAndItsCancellation` |
| A full disk | 238,000 writes got `UNKNOWN`, and the log grew by about 40 entries. An ID that had failed committed once there was space |
| A refused resend of a lost write, then two refused resubmissions | The resend was `UNKNOWN`, and the third resubmission committed both lost writes |
| `import` while its floor is unreachable, and again afterwards | It stopped with `REFUSED`, and then imported every row |
| `quorate put --id`, twice | `REFUSED`, and then `ABORTED` for the cancelled ID |
| A router of 0.4.0 that starts after `upgrade finalize` | `UNKNOWN`, because no node accepts it |
| `tests/stockclients/run`, `tests/web/run` | Both passed, before the three fixes |

## What a flood of refusals logs

| Load | Replies | Log entries |
|---|---|---|
| Below the minimum rule, 5 s | 226,500 `REFUSED` | 226,500 |
| Under `all` with a replica down, 5 s | 257,000 `REFUSED` | 257,000 |
| 480 open loops for 8 s, with all data nodes on one core: valid writes | 1,854,588 receipts, 28,672 `UNKNOWN` | 1,854,662 |
| The same, below the minimum rule | 1,620,005 `REFUSED`, 275,695 `UNKNOWN` | 1,620,091 |

So a final refusal costs about as much as a small write, and admission sheds both alike. A shed request logs nothing. The first write after each of the last two loads took at most 5 ms.
The remaining case, a replica that runs but lags, was F358.

## Review of the tests

- The exemption `isAboutReuseOfMissingWrite` needs a merged write, and another request that has failed under its ID before the merge. It never excuses a `CANCEL`. It applied in one of 2,000 seeds.
  What it excuses is real: `OUTCOME` says `cancelled` of a reused ID where 0.4.0 said `in_doubt`. The guarantees list that with the reuse of a missing write's ID.
- `TestConflictAfterAnAbortOnOneOfTwoNodesAwaitsAStoredStamp` still demands that neither call is answered before the stamp. Its first call now gets the request's one outcome, `CONFLICT`.
- The fix of F343 only lengthens a wait that the grace period bounds. It changes no condition of an election.
- `respserver/model_test.go` runs the real `Service.Advance`, where the old model called its parts. Its users kept their limits and assertions, and the split removed no test function.

## Limits that were left

- **`ERR` cancels nothing.** Release 0.4.0 excluded an attempt that a node already had when the leader answered another with `ERR`, but its documents promised that only for `REFUSED` and `ABORTED`.
  A final `ERR` would break the client that creates the missing table and repeats its write.
- **Finality starts with the writes that are sent after `upgrade finalize`.** An earlier write can get an error after it that cancels nothing. The reference now says so.
- **A router of 0.4.0 rejects `LOSSES CURSOR`.** `quorate losses` through it then fails with `ERR` for a record of more than one page. The runbook now says so.

## The front end

| Case | Result |
|---|---|
| `LOSSES` and four `ADMIN` commands, valid and invalid, in RESP2 and RESP3, through a router of each release to nodes of each | The same bytes as from a node, except in the syntax errors of `LOSSES` |
| A restored loss record of 13,200 runs | A router of 0.5.0 returned the same two pages as a node, and the single page of a 0.4.0 node |
| A backup over TLS across four takeovers between 0.4.0 and 0.5.0, in both directions, and across three within 0.5.0 | Both backups verified. Twenty other TLS connections saw no failure, and their counters equalled their receipts |
| 2,450 HTTP writes of up to 840 kB, beside 30 deep pipelines and with slow disks | Each value was read back. HTTP was not shed in any run, so its refusals under overload were only reviewed |
| A right removed, or a user dropped, while an HTTP read, a range and a write wait | 403 or 401 for the reads. The logged write got its receipt |
