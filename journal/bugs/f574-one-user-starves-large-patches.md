# F574: one user's patches starved every other user's large rows

**Found by** a model-written test on three real nodes, before any release. One user sent costly patches of 9-byte rows on 300 connections. Another user's patch of a row of 20 KB, which had taken 4 ms, then failed with `no_leader` in 4 of 5 attempts.

**Cause.** All users shared one queue for the 8 jobs of large edits. Its limit counted the bytes of rows, but a job's duration follows its work, which copies and tests can raise to 64 MiB on any row.

**Fix.** Each user has a queue, and the user with the fewest jobs gets the next one. One further job is only for a user that has none.

**Test.** `TestQueuedLargePatchesOfOtherUsersDelayAPatchByAtMostOneJob` took 11 rounds of jobs before the fix, and now takes 1 or 2.
