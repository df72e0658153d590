# F1221: the error of `plan` omitted groups of read replicas

**Found by** a model-written test of the fix of [F986](f986-errors-of-the-manual.md).

**How it showed.** `plan --down` accepted a group of read replicas, but its error for an unknown name did not list that group.

**Cause.** The list came from the groups that a rule can name.

**Fix.** It comes from the members, as the selection does.

**Test.** `TestPlanAcceptsAGroupOfReadReplicas` in `internal/node/admin`.
