# F140: a healthy cluster refused `table.create` while other tables were dropped

**Found by** a model-written test of the fix of F119, which had caused it. No release had it.

**How it showed.** With three clients that each created and dropped a table, 29 of 150 creations got `REFUSED`.

**Cause.** The control group compares the count of all drops, and the node passed its refusal on.

**Fix.** The node prepares the creation again once it has applied that drop. It costs one more proposal for each such drop.

**Test.** `TestCreationThatADropOvertakesIsPreparedAgain` (`internal/node/admin`).
