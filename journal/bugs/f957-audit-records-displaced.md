# F957: the audit log lost records without reaching its size

**Found by** a model-written review of the assumptions about libraries, and shown on real processes. The third case is from reading.

| How it showed | Cause | Fix |
|---|---|---|
| Ten brief shortages of descriptors deleted all earlier records, also from `FILE.admin` | lumberjack rotates after any failure to open the file, and each batch opened it again | The writer opens and appends by itself, and calls the library only to rotate a full file. That also ends the library's writes without `O_APPEND` |
| The first rotation replaced a symbolic link with a file | The library renames the path as given | It gets the link's target |
| Any reader could flush `FILE.admin` by creating and dropping consumers. The operators' events in `status` had the same flaw | `consumer.drop` always counted as an administrative change | It does so only for an administrator, and only at the node, which knows the rights. Otherwise it is an ordinary record of the main file |

**Cost.** A directory of the log that is deleted while the process runs is no longer created again. The lines are counted as lost until it exists.

**Tests.** `TestFailureToOpenRotatesNothing` and `TestRotationKeepsASymbolicLink` in `internal/base/audit`, and `TestReadersConsumerIsNoAdministrativeChange` in `tests/cli`.
