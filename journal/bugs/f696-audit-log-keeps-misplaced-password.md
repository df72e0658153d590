# F696: the audit log kept a password that was in the wrong position

**Fixed** before 0.5.0. Found by sending malformed `ADMIN` commands to a node and a router.

Only the top-level fields of an argument were redacted. Two mistakes of a caller put the password into the log of a failed operation:

- `ADMIN` with the operation and its JSON as one argument, or with only the JSON. The whole text was recorded as the operation, in lower case.
- A misplaced brace, as in `{"rights": {"t": "read", "password": "p"}}`. A public field was kept whole.

An operation is now kept only if it has the characters of one, an object only if it maps tables to rights, and an array only if it holds strings.

**Tests.** `TestOperationKeepsNoMisplacedArgument`, `TestArgumentKeepsOnlyPublicFields` and `TestAuditLogRecordsEachKindOfAction`.
