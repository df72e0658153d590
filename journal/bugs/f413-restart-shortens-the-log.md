# F413: each start shortened the retained log

**Symptom.** With a `log_retention` of 64 MiB, an archive ended with a gap after about 57 MiB and a restart of the nodes ([the check](../checks-0.5.0-images.md)).

**Cause.** No written segment is appended to again after a start, so the rest of its file stays unused. `Trim` counted files at their allocated size,
and each start therefore took up to 64 MiB from the retention.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Continue the old tail | A torn write may have left records of the same salt beyond its end, which could become valid |
| Truncate the file when it is sealed | It frees the space too, but recovery and inspection take a short file for damage, also in 0.4.0 |
| Store the used size in the next segment | It needs no reads, but changes the format, and old segments lack it |
| Count only used bytes | A node that restarts in a loop would fill its disk with nearly empty files |
| Count used bytes, and the unused ones beyond 8 segments | Chosen. The log takes at most 512 MiB more than before |

**Fix.** `Trim` counts as the last row says. Recovery first searched each sealed segment backward for its last record. [F416](f416-start-reads-sealed-segments.md) removed that search.

**What remains.** After more than 8 starts within one retention, each further one could again shorten the log by up to 64 MiB. [F936](f936-restarts-shorten-the-log.md) ended that.

**Tests.** `TestRestartsDoNotShortenTheRetainedLog` fails without the fix. The others in `trim_test.go` check the bound on the size.
