# F1300: a rebuild deleted its node's copy of confirmed writes

**Fixed.** It could lose writes under a strong rule, and was in no release.

**Found by** a model-written test of the fix of [F963](f963-rebuild-does-not-check-its-space.md).

**How it showed.** Five nodes confirmed 1,601 writes under `ALL CLUSTER`. One fell behind the log, and had no room for two stores, so it deleted its own. The other four were destroyed during the copy.
`recover` on the survivor reached position 0:0, in both runs. With a larger disk, or with 0.5.0, it recovered the checked row.

**Cause.** The leader permitted the deletion if a majority would remain after one more failure. That is the promise of `MAJORITY`, but the store also holds writes under stronger rules, and the default scope gives `ALL CLUSTER`.
A whole group could delete its stores at once, as could all read replicas of a recovery site. At 2 TB they would have held nothing for hours.

| Option | Verdict |
|---|---|
| One node at a time, or only with all others live | Rejected. A write under `ALL CLUSTER` must survive on any one node |
| Only read replicas, which no rule counts | Rejected. They may exist for a recovery, and an outdated store is then far better than none |
| Count a disk that is too small as a destroyed node | Rejected. It is a weaker promise, and another program's files can cause the shortage |
| **Never delete an intact store** | Chosen |

**Fix.** The deletion, its permission in the directive and its repair path are removed. The node trims its log, says what it lacks, and waits.

**Cost.** A node with less room than the manual asks for needs an operator, who adds space or empties its directory.

**Test.** `TestReplicaKeepsItsOutdatedStoreUntilTheCopyFits` in the simulator. It replaces a case that required the deletion, and one that forbade it in smaller clusters.
