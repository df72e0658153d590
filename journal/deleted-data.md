# Dictionaries and backups without deleted rows

## Problem

1,500 rows shared a name and an account number, and all expired. The text stayed in the table's compression dictionary: on every
member, the witness included, and in every later backup. Training could not be turned off. Reading further found three more copies:
a backup was the store's files, with whatever no compaction had reached; the expiry index kept the keys of deleted rows; and a control
file kept the end of any longer record that it had held.

## Dictionaries

Mean stored bytes per value, with Zstandard's fastest level. Each dictionary was trained on up to 128 other values of the set. Bookings
are the load generator's. Tweets and performances are from the JSON benchmarks in Go's source tree, packages are `go list -json std`,
and npm entries are from this repository's two lock files.

| Dictionary | Bookings | Tweets | Performances | Packages | npm entries |
|---|---|---|---|---|---|
| Values measured; their mean size | 10,072; 1,035 | 50; 4,624 | 122; 1,802 | 234; 1,763 | 29; 266 |
| None | 516 | 1,664 | 341 | 646 | 235 |
| Entropy tables without content | 452 | 1,563 | 279 | 594 | 232 |
| One fixed list of 1,635 words, the same for all tables | 385 | 1,429 | 263 | 575 | 163 |
| **Punctuation, and field names made of that list** | 329 | 1,213 | 191 | 548 | 143 |
| Punctuation, and field names of any letters | 308 | 1,209 | 191 | 537 | 143 |
| Frequent fragments of any kind (0.1.0) | 254 | 1,021 | 176 | 414 | 116 |
| Share of 0.1.0's saving that the choice keeps | 71% | 70% | 91% | 42% | 77% |

A booking took 8 to 10 µs to encode with each of them, and 15 µs with the fixed list. These timings are rough: the machine was shared.

- **Any field name** is 6% better on bookings, but keys can be data: `{"permissions": {"quackenbush": true}}`. The first idea was to
  require a name in most samples. That fails on the very case reported, where every sample belongs to one person. Rules about a name's
  shape fail on a surname. Only a list that is fixed beforehand bounds what a dictionary can say.
- **The list** is model-written, from field names common in APIs. Its writer had read the booking generator. It lacks the generator's
  `sailing`, `teu` and `hs`, which were not added after the measurement; they are the 6%.
- **Retiring a dictionary once no row needs it** keeps the whole gain, but one surviving row keeps the text of all deleted ones, and so
  does a log entry that `CHANGES` may read. It would need a rewrite of every row, in the background, for ever. Not built.

So the default costs 30% more bytes per booking than 0.1.0, on the leader's link, in the log and in the store. Its effect on a cluster's
throughput was not measured. Values that are not JSON get only entropy tables. The old trainer remains as `--dictionary content`. The gain
that a new dictionary must show fell from 20% to 10%, or the packages would have got none.

What a default dictionary still tells: which generic field names a table has, and the frequencies of its bytes.

## Backups

| Option | Against |
|---|---|
| Compact the store before the checkpoint | Rewrites up to 2 TB on a serving node, and deletes that arrive meanwhile leave garbage again |
| Rewrite the checkpoint on the client | Twice the space, and the deleted rows still reach that disk |
| **Stream the live keys of a snapshot** | Slower than copying files |

The stream has the store's own keys and values, so request IDs and merge markers need no second codec. With 400,000 preloaded bookings on one
node, three runs each on a busy shared machine:

| | Backup | Restore | Size |
|---|---|---|---|
| Files (0.1.0) | 1.0, 1.1, 2.1 s | 1.3, 1.3, 1.5 s | 200 MB |
| Live keys | 2.4, 2.8, 2.9 s | 2.2, 2.3, 2.3 s | 173 MB |

Since the command sees every row, it also recompresses those that need a dictionary which the table's setting excludes, and omits that
dictionary. This is how the dictionaries of 0.1.0 leave. Removing one from a running cluster was rejected: rewritten rows would change
version, and old log entries, lagging replicas and orphan logs would become unreadable.

## Left as it is

A data node's log and store keep deleted rows until trimming and compaction reach them. The log is the change feed, which must carry
them. Zeroing recycled segments would double the writes on the commit path's device, and gain only the few segments that await reuse.
[backup.md](../docs/operations/backup.md#deleted-data) says when each copy ends.
