# F920: `QUERY` took another index's cursor

**Found by** a model-written test, as a new user.

**How it showed.** A cursor of the index `by_price` was given to a query of `by_teu`, which returned an empty last page.

**Cause.** A cursor was only an entry's key, and was checked only against the query's bounds.

**Fix.** It now ends with a hash of the names of the table and the index. The front end writes and checks that, so no message changes.
Before cluster version 6 it is omitted, because the next page may go to a node or a router of 0.5.0. A cursor without it is still accepted, so paging continues across `upgrade finalize`.
Other bounds or the other direction are no error: the cursor is a position in the index, and the result is then right for that query.

**Test.** `TestCursorBelongsToOneIndexOfOneTable` in `internal/codec/index`, and `TestRouterRejectsTheCursorOfAnotherIndex`. The first version of the fix missed routers, whose front end did not know the cluster version.
