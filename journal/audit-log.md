# Audit log

**Problem.** A model-written trial as a new user could not pass a security review. Nothing recorded a login, a denied command or an export. Package `admin` wrote its operations
to the process's log, but without the client's address, only on nodes, and behind a rate limit that dropped denials.

**Decision.** Package `service`, through which every protocol of a node and a router passes, adds records to one `audit.Log`. The `auditDetail` of package `admin` is gone.
An allowed write pays one comparison. A login pays a mutex and a map lookup, once for each connection.

| Question | Options | Choice |
|---|---|---|
| How is a password kept out? | Each operation redacts its decoded argument, as before; a list of secret fields; a list of public fields | The public list. A router does not decode arguments, and a secret list passes `"pasword"`. Error messages can quote the input, so only the code is kept, and the message of `NOPERM` |
| What bounds a flood? | A token bucket; merging equal records; quotas | Merging, and quotas for each event and address. With one bucket, one client's flood hides everybody's failures. Merging alone fails when each attempt has another user name |
| What keeps a flood from displacing a change? | A rate so low that the files last for weeks; a second file | The second file. The lower rate would suppress the logins of 60,000 clients after a restart |
| What if the disk fails? | Refuse requests; continue and report | Continue. Otherwise a full log disk stops the bookings. The gap is stated in the file, a metric and the process's log |
| Which library rotates? | lumberjack; its fork timberjack, which adds rotation by time | lumberjack, because only the size matters |
| Is the name of an unknown user recorded? | It may be a mistyped password | At first it was, because a router cannot tell which users exist. No longer: [F959](bugs/f959-passwords-and-controls-in-output.md) |
| What is an export? | A command by which `quorate export` announces itself; a scan of a snapshot | The scan, because another program would not announce itself |

**A detail of the library.** lumberjack opens a file that it has created or rotated without `O_APPEND`, so a router would overwrite the lines of its successor during a takeover.
The writer therefore closes the file after each batch, and the library reopens it in append mode. The batch that rotates the file is still exposed to that.

**Routed actions.** A router need not keep an audit log, so the node also records the logins, denials and exports of a link. It judges them by its own state, because the leader's
replies pass it undecoded. A node that is behind can thus record a denial that the leader does not make. This costs one check of rights for each routed read; writes had it already.

**A wrong first version.** It recorded an export when the request passed the check of rights, with the snapshot's ID. But a router leaves that check to the nodes, so it would have recorded
a denied export as `ok`. And a reader could have invented IDs to use up the quota of exports. The record now follows the reply, and has no ID.

**Measured** by hand on a shared machine, with a router whose log was on a tmpfs of 64 KiB. One connection sent 433,500 denied reads of distinct tables in 7 s. The log got 100 lines for them and one with
`"count":433400`, 22 KB in all. With that disk full, commands still succeeded, the router logged the error, and the first line afterwards had `"lost_lines_before":91`. The main job was not timed.

**Tests.** `TestAuditLogRecordsEachKindOfAction` (`tests/cli`) and those of `internal/base/audit`, all model-written.

The writer now appends by itself, and uses the library only to rotate: [F957](bugs/f957-audit-records-displaced.md).
