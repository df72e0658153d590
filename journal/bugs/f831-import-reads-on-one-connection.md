# F831: an import read all existing keys on one connection

Fixed. The bug was never released. **Found by** importing 20,000 small rows twice into three groups that are 60 ms apart.

Since [F701](f701-killed-import-overwrites-later-row.md) an import reads the keys that it overwrites. A connection has at most 128 unanswered `GET`s, so the round trip limited the rate. The reads now use the connections of the writes in turn.

| One run each, on three shared cores | Time, s |
|---|---|
| New keys | 1.2 |
| Existing keys, with the `import` of 0.4.0 | 3.2 |
| Existing keys, before | 21.8 |
| Now | **6.1** |
| Now, with `--parallel 64` | 3.0 |

A first read with `STALE` would need no round trip to the leader, and the condition would keep it safe. I did not build that.

**Test.** `TestSpreadDestinationReadsThroughEveryClient`.
