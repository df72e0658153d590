# Two passwords

## Problem

A change of a password ended every open connection's access, and gave 260 errors in a trial. A second user is no workaround: request IDs belong to a user, so a
resend under the other one booked twice.

## Design

An identity was already a user with the hash that it had matched, and every check compared that hash. Now a user has up to two, and the checks ask whether the hash
is one of them. Requests, the log and the router's link are unchanged. An administrative command names only its user, so it needs both hashes to be still valid.

| Question | Options | Choice |
|---|---|---|
| A router sees two passwords for one user | One set of node connections, which switches to the newer password; or one set for each | One for each. A router cannot tell which is newer, and with one set it would have to learn when the other password ends |
| Who uses the old password at a router | Routers report their clients; or nodes count the router's connections | Nodes count them, so the link needs no message. A router closes an idle set after 2 s while it has two |
| `--drop-old-password` while it is in use | Refuse; or obey | Obey. A leaked password is in use too |
| The same password twice | | Refused. Its logins would match the old hash, and end with it |

## A new authority

SIGHUP already reloaded nodes and routers, but the Go client and a running `quorate archive` kept the authorities of their start, and would have failed at their next
connection. A `tls.Config` that reloads itself breaks when a caller clones it, so the client got a path instead. Cross-signing would spare clients the first step, but
released authorities have a path length of 0.
