# F1241: a leader whose requests alone arrive slowly stays

**Open.** It causes late and refused writes, and no loss or wrong answer. It is what remains of [F59](f59-saturated-leader.md).

**Found by** a model-written test of [the rules for a failing leader](../failing-leader.md), in the simulator.

**How it shows.** What the leader receives is limited to half of the write rate, on a link that serves its connections in turn. Over a fifth of the writes fail, and it stays.

**Cause.** Confirmations and heartbeats pass the requests, so neither the log nor the delay looks slow. A limit in both directions delays the log, and a single queue delays the heartbeats.

**Why it is not fixed.** The gateways could report their batches' time in transit. But an overloaded router, a router's own link and a user's input budget lengthen that time too, and every replica would then pass the rate probe. That was not built.

**Test.** `TestKnownBugF1241LeaderWhoseRequestsAloneArriveSlowlyStays`.
