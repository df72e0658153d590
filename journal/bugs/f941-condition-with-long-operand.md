# F941: conditions with a long operand killed two of three nodes

**Found by** a model-written test.

**How it showed.** A read-only user's four connections each sent `IF /a NE [0,0,...]` with an operand of 2 MB. The leader of 400 MiB was killed, the gateway resent the requests, and its successor was killed too.

**Cause.** Equality built a tree of the operand, with 72 bytes for each element in slices that grew: 733 MiB for 4 MiB. The check for repeated names also built a map of each object, on the gateway and on the leader. Eight such jobs ran at any `memory`.

**Fix.** Arrays are compared in place. Objects need one table of offsets, with 10 bytes for each member of the operand, which also finds the repeated names of a text above 16 KiB. The job [reserves its memory](../evaluation-memory.md).
The same operand now allocates nothing, and an object of that size 10 MiB in place of 224.

A table for each object, built when the order of members first differs, was rejected on paper: it reads a nested operand once for each of its 128 levels, which the work limit does not count.

**Cost.** Validating a text above 16 KiB takes a second pass. A patch of 938 KB takes 1.8 times as long.

**Tests.** `TestLargeValuesAreComparedAndPatchedWithoutATree`, and the shapes `largest_operand` and `equal_operand` of `TestMostExpensiveWritesStayWithinTheirReservations`.
