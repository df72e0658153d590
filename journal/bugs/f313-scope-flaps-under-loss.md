# F313: packet loss made a scope flap, and two short pauses cost 13 s

**Found by** a model-written test of 0.4.0 on real processes.

**How it showed.** With 1% packet loss on nine nodes, `strict` changed 44 times a minute. Two pauses of 150 ms of one replica left the scope degraded for 13 s.

**Cause.** Every hold belonged to one replica. Retransmissions hit all replicas in turn, so none earned a lasting one, while a replica's second long stall earned 13 s at once.

**Fix.** [An allowance for stalls](../scope-holds.md), of which the replicas share one.

**Tests.** `TestRecordedPacketLossCausesFewTransitions` and `TestTwoIsolatedPausesCostUnderTwoSeconds` (`internal/engine/monitor`).
