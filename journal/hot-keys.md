# Finding a hot row

**Problem.** Stage times showed that requests were slow, but not on which row. In a trial, 8 writers of one document needed 535 retries for 200 updates, and nothing on the server named it.
The target was to rank such a row first within 10 s, for under 1% of the leader's CPU.

| Option | Verdict |
|---|---|
| A Space-Saving or count-min summary of every operation | Not built. It costs a hash table update, and so a cache miss, for each operation in the leader's loop |
| Count in the gateways | Not built. It costs the leader nothing, but no node can ask the routers, which carry most clients |
| Count in the applied log | Not built. A conflict's entry has no key |
| One sample of the operations | Rejected by arithmetic. At 180,000 operations/s, a row with 20 attempts a second gets one of 10,000 samples in 10 s |
| **One sample of the operations, and another of the conflicts** | Chosen. Rare conflicts are then counted exactly, whatever the other load |

The sequencer subtracts a transaction's operation count from a countdown, and copies a key when that ends. The gaps are random, because a booking has a fixed shape and a fixed gap
could always hit the same operation. The mean gap doubles after each 256 samples, and shrinks when a collection finds fewer. So the cost is bounded for any load, and a small load is counted exactly.
Each sample carries the gap under which it was drawn. The samples are added up only when somebody asks.

A row needs three samples. With one, every drawn key of a uniform load would be listed at 18 operations a second.
Conflicts rank first, but take at most half of the list. A weighted sum would need a weight that no operator could explain.

The samples hold users' keys. So they stay out of the history, whose records are copied to every node and saved, and the asked node fetches the ranking from the leader.

**Cost.** `BenchmarkAddOperations` takes 10.5 ns for a transaction of two operations, with its share of the copies, on a shared machine. That is 0.1% of one core at 90,000 writes/s.
In a profile of a leader at 20,000 bookings a second, with three nodes on four shared cores, it had 0.02 of 14.8 s, or 0.14%. Beside that load, a row that got 4 conflicts a second ranked first after 0.8 s.

## Keys in `slow-requests`

The report already needed `admin` on every table, since it shows other clients' addresses, so it names keys for all who may run it. `slow-writes` keeps its former content.
