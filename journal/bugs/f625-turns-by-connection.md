# F625: one user's large reads stopped another user's small ones

**How it showed.** In `bench interference` through a router, one user sent `RANGE`s of 3 MiB on 250 connections. Another user's pipeline of 256 small `GET`s then got no answer within 10 s, in three of three runs.

**Cause.** The connections took turns in the gateway's large window, whoever owned them. So the second user's one `PUT` of 1 MiB waited for 250 pages, about 1.3 s. It kept its credit meanwhile, which was that user's whole
window, so the user's other calls waited behind it.

**Fix.** Users take turns, and then each user's connections (`gateway/roundrobin.go`), in the pipeline window too. The run now completes, and that `PUT` takes at most 30 ms.

**Tests.** `TestUserWithManyConnectionsGetsOneTurnOfTheLargeWindow` and `TestUsersShareThePipelineWindowEqually` (`internal/gateway`), both model-written.
