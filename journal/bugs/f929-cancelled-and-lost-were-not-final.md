# F929: `cancelled` turned into `committed`, and `RENEW` called a live snapshot `LOST`

**Found by** a model-written review, and shown by model-written tests on real processes.

**`OUTCOME`.** During a fence, a client reused the ID of a missing write for another table, and got a final error. `OUTCOME` said `cancelled`, until the merge committed the first write.
`CANCEL` already ignored a cancellation from a later epoch than a standing fence. `OUTCOME` now does too, and says `in_doubt`. The oracle's exemption for it is gone.

The cost is that `OUTCOME` says `in_doubt` for every ID that a final error has cancelled since a standing fence arose. The error itself is still final for its request.

**`RENEW`.** The leader had restarted and lost the snapshot, and the client's node had not applied the snapshot's entry yet. F394 had made that `REFUSED` only for reads.
The gateway now answers `REFUSED` if its node has yet to apply the entry, has got the snapshot since the request, or still holds it and has not reached the current epoch.

**Tests.** `TestOutcomeIsInDoubtWhileACancelledIDMayBeThatOfAMissingWrite` and `TestRenewalThroughALaggingNodeIsNotLost`.
