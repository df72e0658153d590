# F695: an imported line that had expired left the older row of its key

**Fixed** in 0.5.0. Since the import has `expires_at`. Found by reading, and reproduced with a file of two lines.

The import omitted a line whose `expires_at` had passed. An earlier line of that key, or the row of an earlier import, then stayed for good.
In a migration by rounds of changes, a booking that became a hold and expired between two rounds came back as the booking. One millisecond earlier, the same line would have replaced it.

Such a line now deletes its key, which is the effect of its put and its expiry. With `--if-absent` it is still omitted. The counts of the result are unchanged.
The alternative was to delete only the keys of earlier lines of the same file. That needs memory for every key, and misses the earlier rounds.

**Test.** `TestExpiredLineLeavesNoOlderRowOfItsKey`.
