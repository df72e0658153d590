# F1360: `declare-lost` did not end a fence's wait for a former data node

**Found by** a model-written review of the fix of [F1340](f1340-merge-below-floor-after-additions.md), and shown on real processes. No release has it.

**How it showed.** Only a1, of four data nodes, stored a write, and three nodes were added during its fence. The other three former nodes died after they had reported.
`status` named them as awaited. `node declare-lost` answered "Declared lost" each time, and the table stayed fenced.

**Cause.** The merge now awaits former nodes that must store the orphan. For a node that has reported, `declare-lost` proposed a `DeclareLost`, which bars only an incarnation
that one of the fence's grants names. It did nothing for a node outside the granted rule, or for the successor on a replaced disk. The leader kept the report, and with it the wait.

**Fix.** The leader lists those nodes among the awaited holders, so `declare-lost` bars their present incarnation.

| Option | Result |
|---|---|
| Stop awaiting a former node that answers no heartbeat | Not built: a restart would commit a write below its floor without an operator |
| Extend `DeclareLost` to the fence's former nodes | Not built: it changes the effect of a control command, and `BarMember` already has that effect |
| **List them as awaited holders** | Chosen |

**Cost.** A replaced node whose successor has died too can need two declarations, one for each incarnation.

**Test.** Both cases of `TestDeclarationsEndTheWaitForFormerNodesThatHaveReported` time out without the fix.
