# F566: 64 MiB of read buffers were outside the memory budget

**Found by** [a model-written check](../checks-0.5.0-store.md), with 150,000 writes/s from 6,000 connections against three nodes in control groups of 400 MiB, whose indexes were full.
The kernel killed the leader. No release had a budget.

**Cause.** A reader that waits behind its own commands keeps a buffer of 128 KiB. Their number was bounded at 512 whatever the budget, which is a sixth of the smallest.
A heap profile had 67 MB of them. Without the control group, that node reached 417 MiB, including its mapped files.

**Fix.** The bound shrinks in proportion below 8 GiB, to 25 buffers at 400 MiB. The other readers get 8 KiB, as those beyond the bound always did.

**Test.** `TestReadersBeyondReadBufferBytesGetSmallBuffers` in `respserver`.
