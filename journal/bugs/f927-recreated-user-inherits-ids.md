# F927: a user that was created again inherited request IDs and lost writes

**Found by** a model-written test.

**How it showed.** `app` committed an `ADD` under the ID `order-1`, lost an `ASYNC` write, and was dropped. A new `app` got the former one's receipt for its own first `order-1`, and read the lost value in `losses --writes`.

**Cause.** Request keys and the rows of a lost-write table have only the user's name.

**Fix.** From cluster version 6 on, a created user gets a `UserIdentity`. The formats of requests, log entries and lost-write tables stay as they are.

- `KeySalt` is combined with the key of each of its requests, by the leader alone. Existing users have the salt 0, and so keep their keys.
- `CreatedAfter` is a position between the drop and the creation, as in `Table.ReplacesAfter`. A listed write up to it belongs to an earlier user: only administrators see it, a resubmission skips it, and `OUTCOME` ignores it. For a name that was never dropped, it is the start of the epoch, which needs no leader.
- `State.DroppedUsers` keeps the identities of the last 1,024 dropped names, for `OUTCOME` and `CANCEL` with `FORUSER`. An earlier name gets the `ERR` of an unknown user. Restores and recoveries carry the list.

| Rejected option | Why |
|---|---|
| Refuse a name that was ever used | The list has no bound, and it breaks scripts that drop and create a user |
| Put the identity into requests and reports | Routers and mirrors know only names, and three formats would change |
| Derive the key from the password hash | A new password would end the deduplication of a request in flight |

**Costs.** One more binary search for each request with an ID and a user, outside the leader's loop. Creating a user under a dropped name asks the write leader for its position, and so waits for a failover in progress.

**Limits.** A user that was both dropped and created before `upgrade finalize` keeps the former one's identity. If only the drop precedes it, the new user sees those lost writes that are of the epoch of its own creation.

**Tests.** `id_owner_test.go` in `internal/engine/txn`, `useridentity_test.go` in `internal/metadata`, and `TestRecreatedUserNeitherSeesNorResubmitsTheFormerOnesWrites`.
