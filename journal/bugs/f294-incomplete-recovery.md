# F294: a healed cluster did not recover fully

**Open.** The cause is not established, and no fix was tried. It was not shown on real processes.

**Found by** simulator seed 93291308, checker `progress`.

**How it shows.** Nine data nodes and a witness have had five failed mounts and one `declare-lost`. The fence lifts and a leader accepts writes, but the check for a complete recovery still fails after 30 s.
Which of its conditions fails was not examined.

**Test.** The expected failure `TestKnownBugF294…` runs the seed.
