# F108: a removed node's name never joined at another address

**Found by** a model-written test of the operator's commands.

**How it showed.** A node was removed, and its name was later added on another machine. It stayed `unreachable, joining`, which also blocked other changes of the members.

**Cause.** A node prefers the addresses of the configuration file with which it started to the replicated ones, by name, so that a member can move. The others kept dialling the removed machine.

**Fix.** A member's replicated address never changes, so a name that appears with another one is a new node. The process then drops that name's configured address, unless its file already has the new one.
Dropping the address at the removal was rejected: a node that returns at the same address, behind a `dial_address`, still needs it.

**Cost.** None. [F162](f162-readded-after-restart.md) covers a node that starts after the removal.

**Test.** `TestRemovedNameIsAddedAtAnotherAddress`.

[F185](f185-readded-name-after-wipe.md) has replaced this fix.
