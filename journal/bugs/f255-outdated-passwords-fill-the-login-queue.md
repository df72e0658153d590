# F255: clients with a changed password filled a router's login queue

**Found by** a model-written test of the fix for [F234](f234-valid-password-gets-noauth.md), of which it is a regression.

**How it showed.** After a change of their password, 200 running Go clients logged in again for each call. Other users' first logins from that address then often failed, and their own calls took up to 17 s and ended `REFUSED`.

**Cause.** Each login held one of the router's 16 slots for a dial and a hash. A node gives each name its own queue, but a router did not.

**Fix.** Logins with equal credentials share one attempt, which begins after they have arrived. With the same 200 clients, all 32 other logins succeeded, and each of their own calls got `NOAUTH` within 1.9 s.
A backoff in the Go client was not built: it would not cover Redis libraries, and would delay a password's return.

**Cost.** A first login can wait for an earlier attempt with the same credentials.

**Test.** `TestClientsWithOneOutdatedPasswordShareTheirLoginsAtARouter` in `tests/protocol`.
