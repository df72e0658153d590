# F15: `import` followed the leader's wall clock

**Found by** a model-written test of the clients. With the leader's clock an hour ahead, `import` omitted a row that had 30 minutes left,
shortened another's TTL by an hour, and exited with 0.

**Cause.** `import` compares `expires_at` with the `time` of `POSITION`, which was the leader's own wall clock.

**Fix.** `POSITION` answers with the time by which rows expire: the lower middle reading of the members' clocks. The upper bound, which reads
show, was the other choice. With two reachable members it is the wrong clock if that is ahead, and rows would be omitted again. A TTL that is
computed from the lower reading can only be too long.

**Cost.** The time is as old as the last heartbeat's answers, which are 50 ms apart.

**Test.** `TestImportIgnoresTheLeadersWallClock` in `tests/outdated`.
