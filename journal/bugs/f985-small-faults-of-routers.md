# F985: three small faults of routers and connections

**Found by** model-written tests, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A router answered `index.list` with `UNKNOWN` when its node crashed | The list of repeatable operations lacked it | It is listed | `TestEveryListOperationIsRepeatable` |
| A refused takeover named a dead process | `SO_PEERCRED` reports the process that last called `listen`, and the socket is inherited | Each router calls `listen` again | `checkRefusalNamesThePresentProcess` in `tests/cli` |
| A TCP urgent byte left the next command unread | A read ends at the urgent mark, and the poller took a short read for an empty socket | Such a connection leaves the poller, as after a hang-up | `TestCommandAfterAnUrgentByteIsRead` |
