# Commands after a failed MULTI, SELECT or AUTH

**Problem.** `MULTI`, `PUT`, `DISCARD` committed the `PUT` if it arrived in a later TCP segment. The server held commands back only if
more input followed `MULTI` in the same read, so that a person who typed `MULTI` could carry on. Thus the network chose the meaning.

**Decision.** No behaviour depends on where a read ends. A test splits 2,000 random command streams at random bytes, and compares the
replies and the submitted requests. Each Redis command that sets a mode was then checked for what follows its failure:

| Command | Before | Now |
|---|---|---|
| `MULTI` | Later commands ran one by one | None runs until `EXEC`, `DISCARD` or `RESET`, also without a login |
| `SELECT 1` | Writes meant for another database changed the only one | Data commands fail until `SELECT 0` |
| Failed `AUTH` | Writes ran as the earlier user, as in Redis, and so under that user's IDs | The connection is anonymous |
| `CLIENT REPLY OFF` | Replies that the client would match to later commands | An error, and the connection closes |
| `WATCH` | Affects only a `MULTI` block | Unchanged |
| `HELLO 4` | The protocol stays, and each reply shows its own type | Unchanged |

In a cluster without users, commands still run after a failed `AUTH`: there is only one identity.

**`+OK` or an error for `MULTI`.** We suspected that go-redis stops reading at an error from `MULTI`, and pools a connection with replies
outstanding. Its source (v9.24.0, `txPipelineReadQueued`) does stop, but closes the connection. So the error stayed, and named `TXN` at once.
That was a wrong guess: every earlier release that we read keeps the connection ([F1010](bugs/f1010-go-redis-replies-shift-after-multi.md)). `MULTI` now always gets `+OK`, and the later commands get the errors.

**Repeated options.** The grammar took an option as unseen while its field had the default value, so `BLOCK 0 BLOCK 5` and a first `MIN`
of the lowest integer were accepted. The parser now records the keywords. `SINCE 0:0` would have meant no bound, and now precedes every entry.
