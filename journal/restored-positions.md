# Positions after a restore

## Problem

A restored cluster began 100,000 epochs after its backup. Two restores of one backup therefore used the same positions. `AWAIT` of one's
write got a majority receipt from the other, and a version from one passed `IFVERSION` on the other.

## Options

They were compared by argument.

| Option | Against |
|---|---|
| Add the cluster ID to each position | Changes `epoch:index` for every program, and every row |
| Take the epoch from the wall clock | Two restores in one tick, or on a machine whose clock was reset, collide |
| A random 64-bit epoch | Not exact in JavaScript or Prometheus, and not ordered after the restored versions |
| **The last epoch, plus 20 million, plus a random number below 10¹²** | Epochs have 12 digits, and take 6 bytes in a row instead of 3 |

Only one node runs the restore, and the others learn its state, so they agree. Two copies that begin 1,000 epochs each share one with a
probability of 2 in 10⁹. Epochs stay below 2⁵³: the range shrinks after some 13,000 successive restores.
Since [F300](bugs/f300-no-record-for-later-epochs.md) a restore adds another 10¹², so its epochs have 13 digits.

A position that is not in the history, and is more than 10 million epochs from the present one, is *foreign*. That needs no new state, and
works for the original cluster too, which knows nothing of the restore. A nearer position in the future may be this cluster's own, seen through
a node that lags, so it keeps its earlier answers.

The history checker indexed a slice by epoch, and silently skipped epochs above 2²⁰. It now uses a map. Nothing else assumed small epochs.

A copy of the data directories made with `cp` is not a restore. `init` [draws its first epoch](bugs/f40-new-clusters-share-positions.md) in the same way, and a cluster skips epochs after a restart of all its nodes, which changes how the distance is measured.
