# Checks of 0.5.0: the fixes that other checks led to

A model that had written none of these fixes reviewed them. Each run was made once.

## What failed

| Fix | Finding | Found by |
|---|---|---|
| F387 | [F403](bugs/f403-other-answers-hide-a-late-mirror.md), fixed | Asking what had relied on the order of the one connection |
| F376 | [F404](bugs/f404-wildcard-client-address-without-a-mirror.md), fixed | Listing the forms that a client address can have |
| F358 | [F405](bugs/f405-cancellations-fill-another-replicas-link.md), fixed | Slowing a replica for which the refused floor does not wait |
| [F378](bugs/f378-deleted-orphan-log-counted-as-intact.md) | It had weakened the oracle and the injector, and is replaced | Reading every use of `hasOldDisk` |

## What held when run

| F358 | Result |
|---|---|
| `quorate put --scope all` with a paused replica, on three real nodes | `ABORTED` after 2 s just after the pause, and then `REFUSED` in 58 ms. With `--id` it is final |
| The same with a replica that lags behind a link of 100 kB/s | `REFUSED` in 40 ms, without resends. With `--id` it is `UNKNOWN` in 49 ms, which quotes the refusal, and that ID commits once the link has healed |
| A wiped replica that rebuilds over 30 kB/s, in the simulator | No cancellation is logged after its first second |

## What was only read

- **F358** only omits a cancellation together with the mark of finality, so it cannot make an error wrongly final.
- **F357:** only RESP permits compression in place. **F359** only makes the oracle stricter. **F392:** the gateway's order check, the resubmission and the Go client each take the new `UNKNOWN` of `OUTCOME` as no answer.
- **F363 to F365** refuse no member while all nodes share one file. That includes `dial_address` for a founder, an added node and a moved one, a call to oneself, and a member of 0.4.0 before `upgrade finalize`.
  A node whose file gives another member a different `peer_address` than that member's own file refuses it, as the manual says.
- **F366** delays only a client's first connection, by at most half of `DialTimeout`.
- **F377:** a restore keeps the history, but not `Skips`. So a merged write could lie in `foreign_epochs`, if a fork removed its epoch between two restarts of all nodes, and two restores surround that. This was not reproduced.
- **F387:** a late whole record and its abridged resend have different keys in a report, and the list prefers the whole one. A late answer confirms no later write.
