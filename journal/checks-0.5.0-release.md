# The upgrade from 0.4.0, and the packages

A model-written check at cfadacc7, with the released binary of 0.4.0. It had four cores of a machine with a load of 50 to 85 on 32 cores, so its latencies mostly show the wait for a core.
It found no lost write and no wrong answer.

## A rolling upgrade

`run-upgrade.sh` restarted the nodes before the routers in every round. That suits a test build, but a router of 0.5.0 cannot use a node of 0.4.0. The round that goes back now runs in reverse.

Two runs had nine data nodes, a witness, two routers, 6,000 connections and 2,000 writes/s for 200 s. Each made 36 restarts, and finalized.

| Check | Result |
|---|---|
| The main job | No error or violation in about 527,000 replies and 13,000 rows that were read back, in each run |
| The recorded workload | No violation. The first run had 3.2 million checks and 191,000 receipts |
| The longest write gap | **186 and 101 ms, so both runs failed the script's limit of 100 ms.** No run without restarts was made for comparison |

## An operator's mistakes

A script followed the changelog's steps on three data nodes, a witness, two routers and an archiver, with 540 MB in each store. Nine clients each wrote a row and added to a counter in one transaction, and resent after `UNKNOWN`.
It ran twice. The first run ended before its restores, because the script chose a port that was in use.

| Mistake | What happened |
|---|---|
| A router's takeover before any node | It fails after 7 s, and names the cause. The old router's clients see no error |
| A router's restart before any node | It serves nothing and logs the cause, until one node is upgraded |
| The nodes go back before a router | That router's clients get `UNKNOWN` until it goes back too. Their resends then take effect once |
| `finalize --yes` with old nodes | Refused, with their names |
| `finalize` with an old router and an old archiver | Refused, with both |
| The same with `--yes` | The router serves nothing from then on, and logs the cause. A new router takes its connections over. A new archiver continues the archive |
| 0.4.0 starts on a finalized directory | It exits, and names the cause |
| Six kills in the first 17 s after `finalize`, one of all nodes | Four hit a running conversion, which resumed. Each node had finished within 80 s |

In the end the rows and counters equalled the 70,131 receipts, the 500,000 older rows had the same hash, and `verify` found the replicas identical.
So did the rows and counters of two restores: a backup of 0.4.0 with the archive that spans the upgrade, and an incremental backup of 0.5.0 on that base.

The manual did not say that a finalized cluster refuses an old router; only the error of `finalize` did. It does now. That router's writes get `no_leader`, which hides the cause, but its text belongs to 0.4.0.

One node seemed not to convert at all for 19 s. My guess was the archiver that had read from it. The conversion begins with the store's next flush, up to 10 s later, and the script had killed that node three times before one.

## Packages and inputs

`tools/release` built its five files. The binary of the Debian package, which was unpacked but not installed with `dpkg -i`, and one from `go install` with a local Git URL each ran the main job twice:
60,000 connections and 5,000 writes/s for 40 s, with a frozen replica and a killed leader. No run had an error or a violation. The README's `dev` command and examples work in a fresh clone.
Without `weed` and `redis-cli` in `PATH`, the tests that need them are skipped, and name the program.

Of 24 variants of a `cluster.toml` and 40 of an import file, as editors and other programs write them, none was misread. The 17 that were rejected are not valid TOML or JSON Lines, or break the documented form, and each error names the line, the field or the cause.
An imported `expires_at` is rounded up to a `TTL` of whole seconds, which the reference now says.

## The release candidate

The same scripts ran again at 0a16eb6f, on twelve cores of a machine with a load of about 70.

| Check | Result |
|---|---|
| From 0.4.0, back, forward and `upgrade finalize` at 2,000 writes/s | No error, and no violation in 527,656 replies, 12,937 rows or the recorded workload. The longest write gap was 28 ms |
| The main job at 5,000 writes/s, from the package's binary and from `go install` | No error |
| The README's test command in a fresh clone, on two cores | It passed in 28 minutes |

Three small changes of the product followed: the size of relayed frames ([F252](bugs/f252-slow-recovery-from-a-backlog.md)), a warning (F875), and the tables that a loss record names (F880).
