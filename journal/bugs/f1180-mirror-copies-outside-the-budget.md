# F1180: the leader's copies of mirrored writes ignored `memory`

**Found by** a model-written review of the fix of [F926](f926-mirror-ends-before-the-loss.md).

**How it showed.** The leader kept up to 128 MiB of copies in any budget. Large values also displaced whole writes from them, although a write needs only its keys to be listed.

**Fix.** The limit follows `memory`: 1/64 of it, up to 128 MiB. As in a gateway, values get only the first half, and later copies are abridged.
A [reservation](../memory-reservation.md) was rejected: a copy can stay for hours, and a holder of one must not wait for a commit scope.

Five real processes ran with `memory=400MiB`. The leader's log was blocked, and its own client wrote 600 `ASYNC` values of 512 KiB. The mirror then restarted, and the leader was lost. One run each:

| | Leader's peak resident memory | Listed writes | With values |
|---|---|---|---|
| Before | 337 MiB | 255, with a stated gap | 112 |
| After | 292 MiB | 600, complete | 6 |

**Cost.** In a small budget, fewer writes can be resubmitted after both a mirror and the leader have failed.

**Test.** `TestLeadersCopiesStayWithinTheirMemory`, and the test of the settings in `internal/node/config`.
