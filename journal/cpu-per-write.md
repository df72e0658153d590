# CPU per write

## Problem

A routed write of the main job took 190 µs at 23ab9a7, on all nodes and routers together. The target is 110. **It is missed.**

No profile has a large item of the product's own. A router spends 41% in the three system calls on its clients' sockets, which are [at their roofline](thread-wakeups.md), and 13% in compression. A replica at 20,000 writes/s spends about 40% on
what each message or sync costs, whatever its size: system calls, the scheduler and the runtime's monitor thread. So what is left is to have fewer events.

## Each change by itself

A 32-core machine that ran nothing else, six routers, 1 million bookings, 90,000 writes/s for 18 s, three alternated runs. Each row changes the second one, except where it names 9c8fb22.
Steal was under 3%. Times are in ms.

| Variant | CPU per write, µs | p50 | p99 | Kept |
|---|---|---|---|---|
| 9c8fb22 | 180, 168, 158 | 9.9, 7.4, 6.2 | 30, 18, 15 | |
| A router reuses its buffers | 163, 161, 162 | 6.5, 6.6, 6.1 | 17, 15, 15 | Yes |
| Frames every 2 ms, and applies every 8 | 149, 139, 139 | 7.5, 7.4, 6.7 | 17, 18, 15 | Yes, in proportion to the load |
| Frames and the routers' batches every 2 ms | 137, 130, 131 | 9.0, 8.4, 8.4 | 20, 18, 18 | No: 3 ms of p99 |
| Profile-guided optimization | 161, 161, 159 | 6.9, 6.1, 6.9 | 17, 15, 17 | No gain |
| 9c8fb22 with cgo, so Pebble's cache is outside the heap | 168, 160, 161 | 8.4, 6.5, 6.2 | 21, 16, 19 | No clear gain |

A router's garbage fell from 1,800 to 280 bytes a write: it compresses a value over its own copy, encodes a batch into the link's buffer, and decompresses into the reply encoder's.
That matters for the tail, because marking 10,000 connections took 120 to 190 ms of CPU every 8 s on a busy machine. These runs are too short to show it.

Fixed intervals would slow a light load, so each waiting write adds 6 µs between frames, and each applied entry 25 µs between applies. In runs of 10 s with up to 9% steal, that took 139, 138 and 152 µs,
and one run with the frames' rule alone 147. So the gain of the applies' rule by itself is not established. At 90,000 writes/s it delays `ON visible`, `AFTER` and the feed by up to 6 ms more.

With 256 puts in flight under `all`, the first version served 36,000 to 39,000 a second, and 23ab9a7 36,000 to 48,000. Such a write waits for two frames, so a frame with a commit decision is now exempt.

## What the hardware allows

Per write, the sockets need about 26 µs without a database, nine stores 32 and compression 8. That leaves 44 of the 110 for the leader, nine logs and all parsing. The leader's process alone takes 35.

A build with at least 1 ms between the passes of a busy loop was also made. It was not kept, and no figures of it were recorded.

The exemption of frames with a commit decision [gained nothing](one-machine.md#the-headline-at-563bc8e-missed), so it is a candidate for removal.
