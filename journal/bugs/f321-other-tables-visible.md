# F321: a user with one table's read right saw the names and write rates of the others

**Cause.** Rights were checked for rows, but no report asked who was reading it: `table list`, `status`, `plan`, `history` with the dashboard, and `LOSSES`. `/metrics` gave each table's rate without any login.

**Fix.** `auth.Visibility` hides the tables that the user may not read. Lists omit them. Grants, fences and losses call them `#ID`, as they do a dropped table, so that a fence still shows and a cursor of `LOSSES` stays valid.
Events about fences and losses are stored as text, so they need the read right on `*`. `/metrics` omits each series whose `table` label is hidden from the scraper's login.

**Rejected.** Requiring a login for all of `/metrics` would break the monitoring of 0.4.0, which had no series for tables. The cluster's total rate stays visible, since `POSITION` reveals it to any user.

**Tests.** `TestReportsNameOnlyTheTablesThatTheUserMayRead` (`tests/cli`), `TestStatusMasksHiddenTables` (`internal/node/admin`) and `TestLossesMaskHiddenTables` (`internal/frontend/respserver`), all model-written.
