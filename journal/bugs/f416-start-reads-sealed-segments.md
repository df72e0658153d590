# F416: a start read up to nine whole log segments

**Found by** [a model-written review](../checks-0.5.0-successor-check.md) of the fix of [F413](f413-restart-shortens-the-log.md). It was never released.

**Cause.** Recovery searched each sealed segment backward for its last record. A segment that a restart has left nearly empty was therefore read whole, until 512 MiB of unused bytes had been seen.
Every full segment cost at least 256 KiB. Unreadable sectors counted as damage and did no harm, but any other read error in those bytes stopped a start that release 0.4.0 completes.

| Option | Verdict |
|---|---|
| Ignore the errors | Not built. The reads would remain |
| Search by bisection | Not built. A window inside a large record has no header, and looks like unused space |
| **Count no used bytes for a segment that was sealed before the start** | Chosen. It needs no reads, and deletes the search |

`Trim` counts the larger of the used bytes and the files' size less 8 segments. So too few used bytes can only lengthen the log, and only up to the limit that F413 had set.

**Cost.** After each start, the log can grow by up to 512 MiB, until the writes since then fill the retention. With exact sizes it grew only by the unused bytes.

**Tests.** `TestOpenReadsOnlyTheHeadersOfSealedSegments` fails without the fix. `TestRestartsDoNotShortenTheRetainedLog` no longer compares the measured sizes; it still requires every frame.
