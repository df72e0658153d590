# F959: a mistyped password entered the audit log, and `--json` passed terminal controls

**Found by** a model-written review of the journal, which had accepted both.

**A password typed as the user name** was recorded as that of a failed login. The record now has `(unknown)` unless the process knows a user of that name.
A router knows only the users that have logged in through it. The node could tell it whether the user exists, but then anyone could list the users by posing as a router.
So a failed first login has the client's address in the router's log, and the user in the node's. That is the cost.

**`--json`** left U+007F, U+009B, U+202E and other unprintable characters of keys as they were, which JSON allows and a terminal may obey. They are now escaped there and in the audit log, with the same JSON value.

**Tests.** The failed logins in `tests/cli/audit_test.go`, and `TestJSONOutputHasNoTerminalControls` in `internal/cli/console`.
