# F150: `backup prune` deleted a new backup under a reused name

**Found by** a model-written review during the fix of F106, and shown by Go tests.

**Symptom.** A script replaced `monday` while `prune` verified its anchors. `prune` then deleted the new backup. Also, an increment succeeded on a base whose parts an interrupted `prune` had deleted.

**Cause.** `prune` deleted by name, and read no known name again. An increment checked only the manifests of its bases.

**Fix.** After creating its markers, `prune` compares each obsolete backup's snapshot ID. An increment lists the parts of every base, before it begins and when it ends.

**Cost.** Six listings for each base.

**Tests.** `TestPruneKeepsANewBackupWithTheNameOfAnObsoleteOne` and `TestIncrementThatSucceedsBesidePruneCanBeRestored` in `internal/node`.
