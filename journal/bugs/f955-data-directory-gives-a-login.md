# F955: a data directory gave a login as any user

**Found by** a model-written review of the journal. It was new in 0.5.0, whose manual stated it as a limit.

**How it showed.** The control state held the password hashes and the secret of the routers' login tokens. Whoever had read one member's files, the witness's too, could make a token for any user and any password.

**Cause.** The tokens were HMACs, so every node that could verify one could also make one, and all stored that secret to survive a restart.

| Option | Result |
|---|---|
| Store a digest of the slow hash, and use the slow hash as the token, as SCRAM does | Rejected: every existing backup has the slow hashes, and would become a login |
| A second slow hash for each password, whose digest is stored | Not built: it doubles the cost of a first login, and needs a control command for each user |
| Share the secret only in memory | Not built: a power loss would end every token, just when all routers log in at once |
| **Each process signs with an Ed25519 key of its own, and only the public half is replicated** | Chosen. The key outlives the process, so its tokens survive a failover and a restart of all nodes |

A node's next process adds its own key at its first login of a router, and the state keeps four for each node ([F1110](f1110-regressions-of-fixes.md)). A router sees that in the cluster's state, and fetches new tokens within a second. `upgrade finalize` erases the former secret, and replaces the tokens in the same way.

**Cost.** One control command for each process that serves a router's login, and one signature check for each user at each node, after which the password is cached. Until `upgrade finalize`, the former tokens and their exposure remain, because 0.5.0 accepts no others.

**Tests.** `TestTokenEndsWithItsKey` in `internal/metadata/auth`, and `TestNoFileHasASecretKeyOfTheTokens` in `tests/router`.
