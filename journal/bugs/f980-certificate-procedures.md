# F980: two procedures for certificates locked clients out

**Found by** a model-written test that followed the manual as a new user.

| How it showed | Cause | Fix |
|---|---|---|
| After the authority was replaced, clients could not verify the routers | `certs` creates `router.crt` only with `--router`, which the procedure never mentioned | Without that flag, it takes the hosts of a `router.crt` beside the configured authority. The procedure names the routers in each step |
| After a move, `certs` created nothing, `config check` said "valid", and no client could connect | Existing pairs were kept without a look at their hosts | `certs` fails for a kept certificate that lacks a host, and `config check --node` for one that lacks the host of `client_address`. Neither deletes a key |

**Test.** `TestConfigCheckFindsWhatServeWouldRefuse` in `tests/cli`.
