# F701: a delayed transaction of a killed import overwrites a later row

**Open.** Since the first import. Found by pausing a node, killing the import that used it, importing a newer line through another node, and resuming the first. The older row won in 5 of 5 trials: on the leader, a replica and a router.

The cluster keeps its promises: a write without a reply may take effect until its ID is cancelled or [it is too old](../client-request-age.md). An interrupted import cancels its transactions for that reason. A killed one cannot, and the next one does not know their IDs.

| Option | Verdict |
|---|---|
| Record each ID in a state file before it is sent, and cancel those of dead imports at the start | Not built. It helps only on the same machine, and not against the service's own writes. The Go client would also have to report the IDs that it generates, since it does not repeat a refused write under a caller's own |
| Let a node discard the input of a closed connection | It would break clients that close their sending side, and misses a write that the node has already forwarded |
| Derive the IDs from the file | A second import of the same file would be taken for a resend |

The migration guide says how long to wait.

**Test.** `TestKnownBugF701DelayedTransactionOfAKilledImportOverwritesALaterRow`.
