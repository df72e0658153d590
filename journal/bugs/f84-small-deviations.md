# F84: small deviations

**Found by** model-written tests of the core, the clients, the operator's tools and slow links, and by a model's review. None had a script.

## Fixed here

| Symptom | Cause and fix | Test |
|---|---|---|
| `TXN PUT k 1 PUT k 2 IFVERSION EPOCH:0` succeeded | That was the placeholder of the transaction's own version. It now matches nothing | `TestNoVersionMatchesAWriteOfTheSameTransaction` |
| `import` accepted an `expires_at` that no TTL reaches, and lost the batch | The line is rejected when it is parsed | The invalid lines in `internal/cli/jsonl/import_test.go` |
| A consumer at `0:0` lagged by 57 years | The first frames can have the time 0. They are skipped | `TestCursorHasTheTimeOfTheFirstDatedFrame` |
| A cross-site `GET /v1/status` got 200 | Go's protection allows every `GET`. It now covers all of `/v1/` | `TestOtherOriginsAndHostNamesAreRejected` |
| A relative `archive`, and a `dial_address` off loopback without TLS, were accepted | Both are errors, also for `serve` | `tests/cli/config_test.go` |
| An interrupted move of the log left its copy, if the node returned to the old directory | `current/log.copy` names the copy, and the next start deletes it | `TestCopyOfAnAbandonedMoveIsDeleted` |
| The parent of a new data or restore directory was not synced | Each uses the archive's durable creation | `TestCreatedDirectorySurvivesAPowerFailure` |

The stricter configuration can stop a node that 0.3.0 started. Nothing else has a cost.

## Changed by other fixes

These were checked by reading the code, and not measured again.

| Observation | Now |
|---|---|
| `node add` invalidates a scope | Refused without `--yes` ([F63](f63-scope-stops-writes.md)) |
| `scope create` stalls writes with 1,000 tables | From cluster version 4 on it checks only the scope's own tables |
| A consumer misses that its table was created again | It gets `ERR` ([F120](f120-false-drop.md)) |
| `CANCEL` follows a `CONFLICT` | A conflict is final for its operations, not for the ID ([F37](f37-conflict-not-final.md)) |
| A backlog returns the fan-out to a route that is too slow | A backlog holds the route ([F56](f56-shared-catch-up-source.md)) |
| A periodically late replica makes a scope flap | [F71](f71-scope-flaps.md) |
| An S3 download that ends within its body fails | It is repeated |

## Unchanged, and why

- **A `GET` is `ABORTED` if the write that it awaits aborts after 4.5 s.** The bound keeps a read of a key whose writes keep aborting from waiting for ever. The read has no effect, and can be repeated. The reference now says so.
- **A router's `--http` accepts any `Host`.** The check is documented for nodes. A router has no API, and no list of its names with which to admit load balancers' checks.
- **The witness is ready while the data nodes are not.** It serves no client, so nothing is routed by its answer. The manual now says what the answer means.
- **A witness behind a delay of 600 ms is made the controller every 10 s, and loses that role.** No client saw an error, and no document promises a stable controller.
- **A successor with megabytes of unreplicated log refused writes for 16 s on links of 3 MB/s.** No later write can reach a majority before that log has. It was seen once, and not reproduced, so whether 16 s was more than the links needed is not known.
