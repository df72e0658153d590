# F48: one user's links emptied every user's list of lost writes

**Found by** a model-written test of the known bugs, on real processes.

**How it showed.** After another user had sent one `ASYNC` write on each of 1,030 router links, a running router's five lost writes were not listed.

**Cause.** All users shared 1,024 entries for gateways in the control state, and one entry for the rest, which never reports.

**Fix.** There are 2,048 entries, and a user's routers get at most as many as remain free. So one user still gets 1,024, a second 512, and it takes eleven such users to leave none.
Each user has its own entry for the rest, which makes only its own list incomplete. A fixed share for each user would either be small, or leave the control state unbounded.

My first version also keyed a router by its user. A router's ID already includes the user, and the simulator's routers, which serve several, got a second entry that never reported.

**Cost.** The control state can hold twice as many gateways. No format changes.

**Tests.** `TestRoutersOfOneUserLeaveEntriesForTheOthers` (`internal/engine`) and `TestUnrecordedRoutersAreAGapOfTheirUser` (`internal/node/lostwrites`).

**Still open.** Eleven users together leave no entry. Only the fixed share above was considered against that. The expected failure is `TestKnownBugF48…` in `internal/engine`.
