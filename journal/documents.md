# Patches and conditions on JSON rows

## The problem

A model-written trial built a booking back end on 0.4.0. Every change of one field rewrote the row under `IFVERSION`, and eight writers of different fields needed 535 retries for 200 updates.
No condition could name a value, so any `PUT` bypassed the rule that only a confirmed booking is loaded.

Two constraints shaped the design. Entries must carry whole rows, because the merge, resumed writes, the feed and backups evaluate nothing. And the sequencer has about 3 µs for a write,
while a patch decompresses, validates, edits and compresses a row: about 25 µs for 1 KiB, and 13 ms for 1 MiB.

All times here are from a machine that was shared with other work, on the cores named. Ratios are more reliable than the figures.

## Editing JSON

| Option | Assessment |
|---|---|
| Decode into maps and encode again | Not built. It loses the order of members and the spelling of numbers, which the interface promises to keep |
| Splice the text for each operation, as `sjson` does | Not built. It costs the document's size for each operation, so 1,000 operations on 1 MiB copy 1 GB |
| Parse the whole document into a tree | Not built for patches. It allocates for every value, although a usual patch touches one. Equality first used it for both values, so 64 conditions on an array of 1 MiB would have built 64 trees. It now parses only the operand |
| **Split only the containers on a patch's paths** | Chosen. Everything else stays a slice of the old text. Validating and patching 937 bytes takes 8.8 µs and 12 allocations, and 938 KB takes 7 ms and also 12 |

`jsontext` decides what is valid, because it rejects duplicate names, invalid UTF-8 and unpaired surrogates. The scanner that follows it trusts its input, and is fuzzed against `encoding/json`.
Two property tests compare patches with an obvious model on decoded values.

Numbers never pass through a float. A comparison uses the digits and the exponent, in linear time. A row's exponent may have any length: beyond 999,999,999 it is saturated, and since an operand beyond that is refused, the comparison stays exact.

**One limit on work replaces many on shapes.** A patch can multiply its cost by copies, by tests of a large value, by shifts of a large array, by depth, or by being one of 1,000 in a transaction.
Each step therefore spends from one budget of 64 MiB for the transaction, and exceeding it is a conflict that depends only on the rows.
A wrong guess: shifting an array element was charged an eighth of a byte, as if it were a plain `memmove`. The elements hold pointers, and 1,000 moves in an array of 520,000 took 1.3 s to reach the limit. Charged fully, they take 0.35 s.

## Where to evaluate

An *edit* is the expensive part of one operation. It is a pure function of the operation and of the row's stored bytes, and is valid while the row has those bytes.

| Decision | Reason |
|---|---|
| Compare bytes, not versions | The same rule then covers a row that an earlier operation of the transaction has written, which has no version yet, and a merged row, which keeps an old one. Equal slices compare in constant time |
| One edit for each operation, not one result for the transaction | A booking's transaction also changes a hot counter. That mismatch would have repeated the booking's edit in the sequencer every time |
| `NOW` and `TTL` stay in the sequencer | The edit only extracts the field's time. Otherwise a hold could be confirmed after it had expired, by the time that the request had waited |
| The sequencer's check changes no row | The check may send the request back to a worker. A row that it had taken from the overlay could abort meanwhile, and would then have stayed in place of the stored one |
| A prefetch reads at most 16 KiB of a row | A patch is 50 bytes, so the limits on requests in flight would not bound the memory of their rows. Only the 8 jobs of large edits hold large rows. Neither bounded [the memory](evaluation-memory.md) |

On a mismatch, the sequencer repeats an edit of up to about 12 KiB itself. A larger one goes to a worker. Without more, N writers of one large row would each be evaluated up to N times, and a stream of puts could starve a patch forever.
So a large edit *reserves* its keys, and later writes of them wait. Each waits only for earlier reservations, so there is no deadlock. Small writes do not join that queue, but all continue when the reservation ends:
a queue that small writes joined could outlast its cause on a hot row.

The first version had no bound on that queue. With 200 clients patching one row of 1 MiB at 75 a second, writes reached the stream's timeout of 2 s, and failed with `no_leader`.
The queue is now limited to 96 MiB of rows, and refuses at once with `overload`. The same 200 Go clients then made 671 patches in about 9 s without a failure, and the counter was 671.

| Beside `bench --workload documents` at 2,000 writes/s; 3 nodes, a router and all clients on 4 cores | p50, ms | p99, ms |
|---|---|---|
| No other load | 1.3 | 5.5 |
| 200 clients patch one row of 1 MiB | 3.1 | 13 |
| 200 clients patch 32 such rows | 5.0 | 20 |

## A hot row

The first version reached 19,500 patches/s on one row of 1 KiB, and 14,900 with three indexes. The profile showed each patch evaluated twice, on one goroutine: the speculation on a hot row is always outdated.
`BenchmarkHotRow` has the leader's time for each patch, in µs, in alternating runs on 2 cores. Its table has no dictionary.

| Step, each on top of the previous | Preparation | Sequencer |
|---|---|---|
| First version | 24 to 30 | 24 to 30 |
| `increment` of two small integers uses `int64` | 18 to 26 | 18 to 25 |
| The sequencer keeps the text of its last 16 results, and skips decompression and validation | 21 to 25 | 14 to 17 |
| No speculation on a key whose last write found a newer row | 2.4 to 2.7 | 17 to 18 |

The first step is within the noise. With all three, `redis-benchmark` with 200 connections through a router reached 25,900, 33,200 and 35,100 patches/s without an index, and 23,200, 27,000 and 25,700 with three, without a retry.
Three nodes on tmpfs, the router and the client shared 4 cores.

Compression is 60% of what remains. Two ways to remove it were not built:

- Logging a hot row uncompressed would triple its bytes on every link and disk, and leave it uncompressed at rest.
- Speculating on the previous speculation's result would be safe, since only bytes are compared. But it guesses right only while one goroutine prepares all of the row's patches, and there is one for each router.

A write without these features takes one more branch. `BenchmarkLeaderLoop` at 90,000 writes/s on 2 cores had 10.4, 10.8 and 12.5 µs of the loop for each write before the change, and 9.8, 9.5 and 10.9 after it, with 8 allocations in both.

## Dictionaries

The gateway's encoder reads the clock, to give other gateways a second to learn a new dictionary. The leader first kept the old row's dictionary, which needs no clock, but a row from before the first dictionary then never got one.
It now takes the newest dictionary with which it has decoded any value of the table. Some gateway has then waited for it.

## Interface

- A patch's `test` takes a missing field for `null`, as `IF` does. RFC 6902 would fail, but one rule for both is easier to rely on.
- `FIELDS` is applied where the reply is encoded. The leader and the wire format are unchanged, it works in any cluster version, and the work spreads over the routers. It saves no bytes between the leader and the gateway.
- A conflict's cause names the number of a condition or operation, and no pointer, because it is logged and outlives the row.
- A lost patch is resubmitted only if its key has no newer write. Its result is not retained, so a later lost write whose `IFVERSION` names it is skipped, unless the patch had an `IFVERSION` itself.

## Through each interface

`quorate bench interfaces --cases 'PATCH|FIELDS|^PUT, |^GET, '`, on 2 cores and tmpfs, gave these medians in ms. The command line's start takes about 40.

| Request | RESP | HTTP | Go client | Command line |
|---|---|---|---|---|
| `PUT`, 200 B | 0.60 | 1.04 | 0.81 | 42 |
| `PATCH`, 1 KiB | 0.70 | 0.97 | 0.85 | 41 |
| `GET FIELDS`, 1 KiB | 0.46 | 0.69 | 0.48 | 38 |
| `PUT`, 1 MiB | 20 | 16 | 14 | 96 |
| `PATCH`, 1 MiB | 18 | 19 | 24 | 62 |
| `GET FIELDS`, 1 MiB | 7.9 | 8.6 | 6.6 | 42 |

## Checks

The simulator's oracle evaluates patches with `encoding/json`, on seeds from 300,000,000 on, so that recorded seeds replay as before. Its first 5,000 seeds had 4 failures, in the workload:
it left a version in an operation that it had made unconditional, and the oracle then did not recognize the lost write. After that fix, 4,000 seeds from 300,002,000 passed. Half of them have documents.

In the fault suite, each patch copies the previous writer's ID and increments a count, so a patch of an outdated row shows in every later read. Its first run found [F484](bugs/f484-router-refuses-patches.md).
The second, of 3 minutes on five nodes at 1,000 writes/s, had 15,233 applied patches, 6 losses and no violation. A third, of 100 s after the changes for hot and large rows, had 8,419 and none.
