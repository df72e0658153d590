# F35: a minimum rule's `ON visible` was ignored

**Found by** a model-written test of the core.

**How it showed.** A table with the minimum rule `ALL CLUSTER ON visible` accepted writes under `all`, and a replica then did not serve some of them.

**Cause.** The comparison of a step with the minimum rule ignored the level.

**Fix.** The step's visible terms must imply those of the rule. That holds for new writes, resends and `AWAIT`, and from cluster version 4 on for a table's default scope.
Refusing the level in a minimum rule would have left existing tables with a rule that means less than it says.

**Cost.** If an existing table has such a rule and a default scope without the level, its writes are refused until one of the two is changed.

**Tests.** `TestMinimumRuleKeepsItsVisibility` in the simulator, and `TestDefaultScopeNeedsTheVisibilityOfTheMinimumRule` in `internal/metadata`.
