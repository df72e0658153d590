# F948: Idle HTTP connections exhausted a node's memory

**Found by** a model-written test.

**How it showed.** 14,900 idle connections made a leader of 400 MiB refuse every write, and 16,342 killed it.

**Cause.** Only descriptors limited the connections. The live memory of each, measured at a router with 1,000:

| Connection | Plain | TLS |
|---|---|---|
| RESP | 2.9 KB | 7 KB, or 54 KB after a command of 60 KB |
| HTTP | 20 KB | 24 KB |

**Fix.** The connections share a sixth of a node's `memory`, and a quarter of a router's. Each counts its memory, but at least a descriptor's part of that share. So one sum bounds both, and the rules for who is replaced are unchanged.
They cannot be in [the reservation](../memory-reservation.md), whose holders never wait for a client. TLS is charged at its larger size from the start. Charging it later would close established connections instead of refusing new ones.

**Cost.** At 400 MiB, a node admits about 2,000 HTTP connections, and with TLS 800, or 1,200 for RESP. From 8 GiB, an open file limit of 20,000 decides, as before.

**Test.** `TestConnectionsStayWithinMemoryAndDescriptors` in `clientlistener`.
