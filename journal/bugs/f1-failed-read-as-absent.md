# F1: a failed read of a blob file was cached as an absent row

**Found by** a model-written test of storage, on real processes.

**How it showed.** After one byte of a `*.blob` file had changed, `GET` of that row returned null on that node. On the leader, `PUT ... IFABSENT`
committed, and replaced the confirmed row on every node.

**Cause.** Pebble's `Get` calls `Iterator.Value`, which drops the error of a blob fetch and returns nil. Only `closer.Close` reports it.
`pebbleReader.get` visited the value first, and the row cache stored the empty value, which means "absent". The same empty value turned a passing `EIO`
into "malformed record", and so into a repair.

**Fix.** `get` closes before it visits an empty value. The other calls of Pebble were read against v2.1.7:

| Call | Result |
|---|---|
| Iterators | They already used `ValueAndErr` and checked `Close`. But an error could be joined with `ErrStepLimit`, which `ReadRange` takes for no failure; the error now wins. A visitor's own error is no longer classified as Pebble's |
| The scan of the row filter | A failed scan leaves no filter |
| A read past the end of a file | It gave a bare `EOF`, and the node exited without a repair. It is now damage |

**Cost.** One comparison per point read.

**Tests.** `TestDamagedValueNeverReadsAsAbsent`, and `TestFailedReadGivesAnErrorOrTheRow`, which fails each read of the disk in turn (`internal/storage/kvstore/read_fault_test.go`).
