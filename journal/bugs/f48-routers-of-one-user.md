# F48: one user's links emptied every user's list of lost writes

**Found by** a model-written test of the known bugs, on real processes.

**How it showed.** After another user had sent one `ASYNC` write on each of 1,030 router links, a running router's five lost writes were not listed.

**Cause.** All users shared 1,024 entries for gateways in the control state, and one entry for the rest, which never reports.

**Fix.** There are 2,048 entries, and a user's routers get at most as many as remain free. So one user still gets 1,024, a second 512, and it takes eleven such users to leave none.
Every user gets at least one. A further router gets no entry, and so no receipt until a majority holds the write. No list is then incomplete for lack of an entry.

The first fix gave a user's further routers one shared entry that never reports. Eleven users could then leave another user only that. The entry that each user is now sure of takes its room.

My first version also keyed a router by its user. A router's ID already includes the user, and the simulator's routers, which serve several, got a second entry that never reported.

**Cost.** The control state can hold 2,048 gateways and one for each user. Weak writes through a router beyond its user's share take as long as a majority, and get `UNKNOWN` after 2 s without one. No format changes.

**Tests.** `TestRoutersOfOtherUsersLeaveAnEntryForEachUser` (`internal/engine`). `TestUnrecordedRoutersAreAGapOfTheirUser` (`internal/node/lostwrites`) covers the shared entries that earlier versions stored.
