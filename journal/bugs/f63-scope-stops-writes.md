# F63: a change of the members, a scope or the leader silently stopped a table's writes

**Found by** model-written tests of the core and of the operator's commands.

**How it showed.** `node remove`, `node add`, `scope alter` and `switchover` succeeded without `--yes`, or a failover chose a leader, and every write under some scope then failed. `status` had no warning.

**Causes.**

1. The leader compiled inline texts and tables' default texts with the check for new definitions, that no step implies an earlier one. Of three nodes `ANY 2` is a majority, so a removal made a working text an error.
2. The guard of commands, the ranking of leaders, `status` and `plan` tested each floor alone. A scope and a minimum rule can both be reachable while the one no longer implies the other.
3. `node add` had no guard.

## Fix

- A write's scope is compiled without that check. It stays for `scope create`, `scope alter` and a table's default.
- The leader records which scopes it has admitted under which minimum rules, as `ScopeUses`, beside the scopes that placement already tracked. Each such pair, and each table's default with its minimum rule,
  is one more floor in the list that all four read.
  My first ranking counted such a pair as met if the scope was unreachable, so a leader whose group was down tied with one that only a single table refused (seeds 31037659 and 31039824).
- `node add` is previewed with the node caught up, and takes `--yes`.
- `scope alter` checks only the tables whose default it changes, so one table in such a state no longer blocks other scopes.

| Option | Result |
|---|---|
| Pair every scope in use with every minimum rule | Not built: `async` on one table would count as refused because of another |
| Identify a use by its table | Not built: raising a minimum rule in order to refuse weak clients would then warn for as long as they try |
| Refuse `node add` if any group could not lead | Not built: the first node of a new group could often not be added. That group now ranks lower instead |
| Keep the check for inline texts, unless some topology makes the step useful | Not built: no finite set of topologies covers every cluster that a text was written for |
| Record every scope that writes name | Removed: a scope that is valid on one node, on a table without a minimum rule, cannot break, and took a control command and one of 16 slots |

**Cost.** An inline scope with a redundant step is now accepted, and behaves like a named one. Each write compares its tables' minimum rules with those already noted for its scope. A new use costs one control command,
at most two a second. Uses need cluster version 4; default scopes are covered without it.

**Tests.** `TestCommandThatRefusesAScopeInUseIsAnOutage` and `TestPlanCountsADefaultScopeBelowItsMinimumRuleAsRefused` in `internal/node/admin`; `TestLeaderKeepsAScopeInUseAboveItsMinimumRule`,
`TestLeaderRecordsTheScopeUsesThatAChangeCouldEnd` and `TestScopeStaysValidWhenARemovalMakesAStepRedundant` in the simulator.
