# F282: `CHANGES $` on a deposed leader started before acknowledged writes

**Found by** a model's reading of the reply gate, and reproduced on real processes.

**How it showed.** A leader was paused with its clocks stopped, and cut off. Its successor acknowledged a write. Once resumed, the old leader
answered `CHANGES $` with a cursor in its own epoch, so the feed from there held that earlier write. The reference says that `$` is now, and
`ChangesQuery.StartsNow` that it selects only writes that follow the call. No change was omitted.

**Cause.** `$` was the reply to `POSITION`, which a leader sends without confirming its epoch, because an outdated position only makes a `SINCE` older.

**Fix.** The feed first asks for the state version, which needs that confirmation. The position then comes from that leader or a successor.
`POSITION` itself is unchanged: it promises only a recent position.

**Cost.** One more request and a confirmation round for each `$`. With `CONSUMER`, that is only at its creation.

**Test.** `TestDeposedLeaderWithFrozenClocksDoesNotStartAFeedInThePast` in `tests/outdated`.
