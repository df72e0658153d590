# F119: a table that was created through a cut-off node ended no cursor

**Found by** a model-written test of the [fix of F28](f28-table-created-again.md). The creation waited through a partition, and then committed without a position.

**Cause.** The node chose the position by its own state, which lacked the drop. `table.create` runs without the leader's confirmation.

**Fix.** The command names the number of drops that its node knew. If that has changed and the name was ever dropped, the control group refuses it, and the client
gets `REFUSED` with `behind`. Refusing only a missing position would leave one that is too early, after a second drop.

The first version accepted a command without a number, so a node that had also missed `upgrade finalize` still ended no cursor. Such a command is now refused too.
Names are recorded only after the finalization, so this changes no command's effect while a node of 0.3.0 runs.

**Cost.** The node [prepares the creation again](f140-creation-refused.md) if a table of [that name](f160-creation-starves.md) is dropped during it.

**Tests.** `TestTableThatANodeCreatesAfterAMissedDropEndsTheCursors` in `tests/outdated`, and `TestCreationThroughANodeThatMissedTheFinalizationIsPreparedAgain` in `internal/node/admin`.
