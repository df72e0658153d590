# F961: at the peak, requests fail for long after an outage of all members

It caused refusals, and no loss or wrong answer.

**Found by** a model-written test of 0.5.0, with 60,000 connections and 90,000 writes/s.

**How it showed.** After a power loss of all members on separate machines, the leader accepted writes within 2 s of the nodes' start. Yet 1.75 million requests failed in the next 39 s. On one machine of 32 cores with the data on tmpfs, it lasted 17 s:

```sh
quorate dev --dir /dev/shm/q --no-proxy --routers 6 --set log_retention=256MiB &
quorate bench --dir /dev/shm/q --connections 60000 --rate 90000 --duration 70s --warmup 3s --skip-cluster-checks \
  --uuid-keys --steady-rows --cold-key-share 0.1 --keys 2000000 --fault "kill a1,a2,a3,b1,b2,b3,c1,c2,c3,w1@10s+15s"
```

**Cause.** Routers held each request for at least 4.5 s, and the clients' timeout was 2.5 s. So all clients dialed again and again, and resent all that they had accumulated. Their connections were paused as closed loops,
which hid their closes, and the stacks of those readers made the routers collect garbage without a pause. The leader returned to that load.

**Fix.** An outage keeps one second of a user's work. Abandoned requests are dropped without a leader, waiting readers report a close, a resent backlog is not paused, and a router's heap limit counts its stacks.
[The entry on it](../recovery-after-an-outage.md) has the measurements and the options. 95% of the writes now succeed within 2 s on one machine.

**Cost.** In an outage of over 4.5 s, an open loop's request is refused after 1 s. One that was sent 1 to 4.5 s before the leader's return could have succeeded before.

**Tests.** `TestClientsStopTimingOutDuringAnOutage` in the simulator, `TestOutageKeepsASecondOfAnOpenLoopsRequests`, `TestAbandonedCallEndsWithoutALeader`, `TestPausePrecedesNoRequestThatShowsAnOpenLoop`
and `TestRouterHeapLimitLeavesRoomBesideTheStacks`.
