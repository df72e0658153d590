# Saying why writes stop

In 0.1.0, `/readyz` said 200 while every write was refused, a cut-off node reported `overload`, and one `node remove` could stop a cluster.

## Readiness

Only the leader knows that its disk is full or that no majority confirms. It now puts that cause into each reply batch, which an idle gateway
requests four times a second. So `/readyz`, `status` and the errors share one source, and the text costs one byte while it is empty.

A cluster-wide cause makes every node unready, and a load balancer then drops the reads that still work. Answering 200 would hide the outage
from whoever probes, so `/readyz` says 503, and `/readyz/reads` exists for the other need. Overload never makes a node unready: that would move
its load to the rest.

The false `overload` was the gateway's memory budget, which held calls fill within the 4.5 s timeout. It mattered beyond its wording, because
the Go client leaves a node after `no leader`, but not after an overload.

## Commands that stop writes

The node applies the command to a copy of the control state, and compares which requirements the available nodes meet before and after: both
majorities, the floors of tables and named scopes, and a leader with disk space. Refusing whenever a requirement is unmet afterwards would
have refused repairs too. It probes the members itself, since the leader needs 300 ms to notice a kill. A node can still fail just after the check.

One snapshot was too little. On a loaded machine with one of three nodes killed, a second lagged for a moment, so `MAJORITY CLUSTER` counted as unmet
already, and a change to `ALL CLUSTER` was accepted. The comparison now also runs with the lagging replicas caught up, and again with the members whose
probe timed out. Whatever is met after the command now is met in those cases too, so a complete repair still needs no confirmation.

`init` returned once each node had stored its control records, and the next command of the guide was refused if the nodes took more than 4 s to open their
other files. It now waits until each has been ready. A longer retry in the client would have helped only our own client.

## No free byte

Pebble writes a new manifest when it opens. A read-only open that is upgraded later would need a second state in the whole store, so the store
keeps a ballast file instead, and deletes it just before the open. Without one, as in a directory of 0.1.0, the open waits for space.
On a full 200 MB tmpfs, 5 of 5 restarts served reads.

## Epochs at a shutdown

With every other disk below its reserve, all candidates were unfit, and the stopping leader won the tie, resigned and won again. A node that has just
resigned and is still unfit now loses that tie. Where only its log covers the grants, it waits a second before it resigns again.

I first applied that backoff to a leaving leader too. A seeded run showed it acknowledging `ASYNC` writes under a rule that no longer named it, so
a leaving leader hands over as soon as its epoch has started.
