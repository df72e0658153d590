# F47: one user's rules or `PING`s stalled the others

**Found** by model-written stress and flood tests.

## Long minimum rules

**Symptom.** A user with `admin` on 120 tables gave each a rule of 1,763 bytes, and repeated `table.alter`. Another user got 12 to 14 receipts in 45 s, with 7 to 9 failovers.

**Cause.** Every change of the control state compiled every table's rule on the leader's loop, at about 2 ms each. So did each election, and each change of the members on the control loop.

**Fix.** The time is the parser's, which does not depend on the topology. Each process keeps the syntax tree of every text in its catalog, and each rule's last compilation. It parses new texts in the background.

| Option | Verdict |
|---|---|
| Reuse the rules of the leader's previous catalog | Not built. A new leader has none, and neither has the controller |
| A cache of the most recently used texts | Not built. Inline scopes or failing changes would evict the catalog's texts |
| **Retain exactly the catalog's texts** | Chosen |

**Cost.** The trees' memory, which the limits on tables and scopes bound. A process that has just started parses each text once.

## A flood of `PING`s

**Symptom.** 3,000 connections sent `PING`s to a router on two cores, and read nothing. Another user waited 5 to 18 s.

**Cause.** A forwarded command makes its reader wait, but one that the reader answers itself never did. All 3,000 readers stayed runnable, and the router's loop and links each waited for a time slice of every one.

**Fix.** After 16 such commands without an empty socket, a reader needs one of its user's turns for each further 128. That covers errors and empty lines too, on nodes as on routers.

**Cost.** One user's long pipelines of such commands get about 130,000 a second per core.

**Tests.** `TestRetainedRuleIsCompiledOnceForEachTopology`, `TestLocalCommandsArePaced`.
