# F943: small patches of rows with a long array killed two nodes

**Found by** a model-written test.

**How it showed.** Eight connections each replaced one element of an array of 500,000 numbers. The leader of 400 MiB and its successor were killed within 20 s.

**Cause.** A patch gave every child of a container on its path a node of 40 bytes, in a slice that grew: 125 MiB for one patch, and 757 MiB with copies. Eight jobs ran at any `memory`.

**Fix.** A container keeps 4 bytes for each child, and only an addressed child gets a node. A merge patch is applied while the row is copied, and pointers stay text. Such patches allocate 6 and 22 MiB, which their job [reserves](../evaluation-memory.md) first.
A result also has no more capacity than twice its length, because the overlay counts the length: a patch that emptied a row of 1 MiB used to keep that buffer.

Keeping no offsets at all was rejected on paper: 1,000 operations with descending indexes would each scan the array.
In 5,000 random cases of up to 60 operations, the old and the new editor gave the same text, the same error and the same work.

**Cost.** A usual patch takes about as long. The design has the figures.

**Tests.** `TestLargeValuesAreComparedAndPatchedWithoutATree`, and the shapes `increments`, `copies` and `merge` of `TestMostExpensiveWritesStayWithinTheirReservations`.
