# Independent check

A model-written review, by a model that wrote neither the product nor the first version of the [fault suite](fault-suite.md).
The question: does the clients' record really test each promise of the design and the documents? Current figures are in
[docs/fault-suite.md](../docs/fault-suite.md#results).

## Promises and their checks

"Added" marks a check that this review found missing.

| Promise | Source | Check on real processes |
|---|---|---|
| A receipt states a rule that was met, with matching flags | P1 | Suite: the rule is evaluated on `confirmed_by` |
| It names the earliest step met | Commands | Added, for receipts with a majority |
| `confirmed_by` has the write on disk | P1 | Suite: the log of every stopped node. Added: it never spans a partition |
| A majority write survives the loss of any minority; the table of rules against failures | P1, Guarantees | Added: `destroy-group` and `destroy-minority`. The suite had destroyed one disk at a time |
| No commit below the floor; a failed write has no effect | P2 | Suite: markers and reads. Added: no `ABORTED` for a resend of an acknowledged write |
| One leader, and only it degrades | P3 | Suite: one leader per epoch, none while isolated, epochs in real-time order |
| Replicas apply in order, without gaps | P4 | Suite: local reads of three keys and a counter; `verify`. Added: the final rows |
| Only permitted writes are lost, and `LOSSES` and `AWAIT` name exactly those | P5 | Suite. Added: synchronous weak rules; a removed node's disk excuses no loss |
| A leader that was cut off or restarted loses nothing | README | Suite: a loss needs a wipe in its own scenario. Added: final rows after a merge |
| Strict serializability | Design | Suite: replay in log order, real time, Porcupine. Added: only its own epoch reads, or conflicts with, a lost write |
| `STALE` and `AFTER` | Commands | Suite, for `RANGE`. Added: `GET`, `AFTER` on a fenced table, `AFTER` a lost write |
| `in_doubt` lacks only what a fence awaits | Guarantees | Added; such reads had no recency check |
| At most once | Design | Suite. Added: no exemption for `write_while_fenced` |
| IDs are kept for 5 minutes | Commands | Added: resends up to 260 s later. The rest of the period has only the store's unit test |
| Pipelined commands keep their order | Commands | Suite, with one scope per connection. Mixed scopes: simulator only |
| Atomic transactions across tables, `TTL`, `CHANGES` | Commands | `TestBookingsExpiryAndChangeFeedAgreeUnderFaults`, with the suite's scenarios |
| An empty or old disk rejoins by itself; a lost group needs no action; membership changes | Operations | Suite: the cluster must recover after each scenario |
| Failover and SIGTERM are only a pause for other nodes' clients | Commands, Operations | `TestFailoverLosesNothingAndCausesNoErrorOnSurvivors`. The suite reports gaps and errors, and sets no limit on them |
| Minimum rules, refusals on a fenced table, the wait for `declare-lost`, clock drift | Guarantees | Not in the record: simulator and unit tests |
| Damaged or full disks, restore, rights, limits, HTTP | Operations, Commands | Not in the record: `internal/node`, `internal/frontend`, `internal/httpapi` and `tests/cli`, without random faults |

The largest gap was not in the checker. Keys were replaced every 16,384 requests, which is 0.3 s at the full rate, and the final scan
read only the markers. A merge takes longer than that, so at the full rate nothing would have read a row that a merge had changed.
Now half of the colder keys last 32 times as long, and every row is read at the end.

## Does the checker detect violations?

`TestEachViolationIsDetected` alters a valid history in 47 ways. In addition, 18 safeguards were removed from a copy of the product, one
at a time, and the suite ran the relevant scenarios for 25 s on five data nodes at 1,500 writes/s.

| Removed | First detected by | Violations |
|---|---|---|
| Confirm only after the write | Log audit | 210 |
| The receipt names the step met | P1 | 14,140 |
| Request ID lookup; retention cut to 5 s | At most once | 1,789; 387 |
| Lease check | P3 | 520 |
| Fences; orphan logs; a grant for weak rules | P5 | 417; 414; 12 |
| Tombstones under a fence | P4 | 1 |
| A merge changes only older keys | Serializability | 4 |
| The `in_doubt` flag; the `STALE` bound | Serializability | 239; 129 |
| `AFTER` waits for the apply | P4 | 718 |
| Dependencies; a refused resend becomes `UNKNOWN` | P2 | 18; 8 |
| A fenced table refuses a resend | At first nothing. At most once, in 90 s, after the workload began to resend orphans | 2 |
| A resend does not overtake its pipeline | Nothing at a pipeline depth of 4. Pipeline order, in 60 s at a depth of 32 | 10 |
| Peers' stamps refute an old disk | Nothing: in the run inspected, a second safeguard, the acknowledged Raft index, rejected the disk | 0 |

Four of these gave at most 10 violations and one gave none, so a short clean run says little about merges and resends. A second
execution of an unconditional write is also invisible unless a client saw the first one, because both write the same marker.

## Test changes made after a failure

| Change | Verdict |
|---|---|
| `checkLeader` accepts a later leader in an inherited receipt | The first version skipped those receipts, and was weaker. Since 5d82113 the node must have led while the request was in flight. Accepted |
| Repetitions under `write_while_fenced` | Weaker, and against the design's promise. The product is fixed (a44ee00), and the exemption is deleted |
| No log audit of a disk that the suite replaced | As strict: the node's own log is audited just before the wipe |
| `UNKNOWN` from `node remove` | Stricter: every other error now fails at once, and `status` must show the removal |
| The dashboard test clears the degraded flags | Weaker: a badge that ignored the flags would pass. The test now sets them both ways. Whether a busy machine restores a 20 ms scope is a matter of speed; the monitor's own tests cover restores |
| Oracle: a read of a lost write whose resend failed (a885124) | Too wide: any error of a later leader excused it. Now only `CONFLICT` and `ABORTED`, which alone speak for earlier attempts |
| Oracle: minimum rules apply only at admission (4ad858e) | As strict for admitted writes. The design looks up a duplicate before admission |
| Harness: wait for a running gateway; restart the final requests after a table drop | As strict: both keep their timeouts |
| Injector: a removed node's disk counts as destroyed until the removal is complete | Fewer faults, all excluded by the assumption of a surviving majority. Accepted |
| Injector: an old image must be refuted in every membership since (f20e6d8) | Fewer faults, after a seed on which two members' states differed. No reachable member could refute that image, which the design excludes. Accepted as a stated limit, not as a fix |
| Simulated clients resend a generated ID only after `UNKNOWN` | As strict: a real client cannot know the ID earlier |
| `TestRequestRetentionIgnoresClockJumps` flushes before counting | As strict: same bound, and it fails if expired blocks are not deleted |
| The booking test trains a dictionary first (2e9f336) | Stricter. Without it, two inspected runs trained none; seven runs of the earlier test passed |
| `TestMembersAreReplacedOneAtATime` waits for the removed member | Weaker, by 20 simulated seconds, and unnecessary: the wait took 0 s. The immediate assertion is restored |
| `TestLeavingMemberStaysWhileNeeded` expects a second removal to be refused | Stricter |
| Two client tests set `DisableProbes` (379485a) | As strict for the reply timeout, but four other failures lost their test with default options. Those use probes again |
| The hint tests after 207b95c | Two tests went with the overlay retention that they bounded. The remaining one also requires that a write to another key keeps a hint valid. The simulator's directed tests are unchanged |
| Harness: wait for a gateway before the final requests (c84fb97) | As strict: the wait has the progress timeout |
| Harness: restart a departing member (4bc45bc) | Weaker for availability, equal for safety: service is no longer required when a departing member and another are both down. Accepted as a limit that the guarantees state. Judged from the diff alone |

## As a new user

From a fresh clone, as an unprivileged user on 2 shared cores, `go run ./cmd/quorate dev` was ready after 220 s of compilation, and
`go test ./...` passed in 9 minutes. Binaries installed from a source archive and from a git URL ran outside the checkout, and the Go
example built as a separate module. 25 altered forms of `cluster.toml` and 40 of an import file caused no crash and no misread.

| Snag | Outcome |
|---|---|
| The README had no install command. Its `--scope all` example gives `ABORTED`, not `REFUSED`, if it follows the pause at once | Reported for the README |
| `"ttl_seconds": 900.0` was rejected with the name of a Go type | The message names the field and the expected type |
| CI skipped redis-py | It installs Debian's 4.3.4, and fails without one |

## Findings in the product

- For 30 s after a node's disk had stalled, a switchover to it ran an election that chose the old leader again. One retrying client
  caused 108 epochs in 12 s. It showed only in the report's count of epochs. Fixed in 26259b9.
- In the 30-minute run, restarts took either 2 to 7 s or 12 to 25 s, and `kill-all` stopped writes for up to 27 s. The first guess,
  loading the request IDs, explains only the 2.5 s that copies of a store needed. In a slow start the only busy thread was a
  compaction: Pebble can begin one inside `Open`, and then waits for it. Short runs have too little data to show this. 4b2cbcd starts
  compactions after `Open`; in a 9-minute run with it, the longest of five such gaps was 6.2 s.

No run violated a promise: the 30-minute one, and 12 of 2 to 9 minutes on two to nine data nodes. One start of the booking test
failed while another process had exhausted the machine's memory for 3 minutes; a suite that ran through the same stall passed.
