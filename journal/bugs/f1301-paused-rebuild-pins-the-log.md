# F1301: a rebuild that waited for space never noticed a dead source

**Fixed.** It took disk space on two peers, and was in no release.

**Found by** a model-written review of the fix of [F963](f963-rebuild-does-not-check-its-space.md), and shown on real processes.

**How it showed.** The source was killed while the target waited for space. Under 5 MB/s of writes, two peers' logs grew to 805 MB in 150 s, with a `log_retention` of 8 MiB. By the code, they would have taken three quarters of the free space.
`status` kept naming the dead source.

**Cause.** A waiting target requests nothing, so it took no silence for a failure. Only the source's release of the checkpoint ended the attempt, and until then the keep-alives extended the pins.

**Fix.** A live source releases its checkpoint after a minute without a request, and says so. The silence now counts from then. A separate timeout of one minute would have raced with that release, and could have cost the staged files.

**Cost.** None is known. The pins of a failed attempt still last for another minute, unless the next attempt moves them.

**Test.** `TestTargetThatLacksSpaceNoticesASilentSource`.
