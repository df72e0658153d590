# F698: the fault suite required final errors of a cluster at version 4

**Fixed** before 0.5.0. A bug of the check, found by a run with `--external` across the upgrade from the released 0.4.0.

The run reported 53 writes that took effect after a `REFUSED`. The suite resends some refused writes under their IDs in order to check that the error is final, which holds only from `upgrade finalize` on.
With that one check limited to the time after the finalization, the same history had no violation. The earlier runs across an upgrade began at version 5, with a test build.

The suite now marks an error as final only if the cluster had version 5 at the start of the run. It still checks that a write whose attempts all failed has no effect.
It does not begin that check in the middle of a run, because it cannot tell when every gateway has learned the new version.
