# Point-in-time recovery

**Problem.** A bad deploy or a dropped table could not be undone past the last backup. Backups were full, serial and not resumable.
The options were compared by argument, and only the chosen ones were built.

## What the archive holds

| Option | Against |
|---|---|
| The change feed | Decompresses every value, and lacks request IDs and the catalog |
| Log files | They differ between nodes, and hold entries that a failover removes |
| Applied frames alone | The effect of a merged or resumed write rests on tombstones and intents, which a backup omits so that it holds no deleted key |
| **Applied frames, with the store's lists of skipped entries and superseded writes** | Chosen. The feed reads the same two lists |

An object is named by its first index alone and can be created once. So two archivers need no lock, and a lost reply is just a conflict.

The first archiver tried nodes in a ring, and asked all of them after 2 s of silence. With one stalled and one frozen node it alternated between those two,
and its test found it over 10 s behind. A node that fails or lags now goes to the end of a queue.

## Dating the catalog

The control plane and the log have no common order. Logging every catalog change would put the leader between a user's removal and its commit. Polling the state
from the archiver misses a table that is created and dropped while it is down. So each node remembers its recent states, with its time and the end of its log.
The log decides which tables exist and which are fenced; those dates decide users, scopes and settings. A node forgets them when it restarts. If the archiver was down too,
a restore names the table or the dictionary that it lacks.

## Suspended writes

A restore to a position first left out the writes that were suspended there. A snapshot includes them if they commit, so the two differed. The restore now looks ahead
for their copies. A restore to a time does not, because those writes were acknowledged later.

## Incremental backups

| Option | Against |
|---|---|
| Changed files of the store | They keep deleted rows, and compactions rewrite unchanged ones |
| Deduplicated chunks | Updates of random keys touch nearly every chunk |
| The log since the base | A day at the peak rate is larger than the store |
| **Every key, with the values that changed** | Chosen. The node still reads all rows |

A version above the base's position is not enough to find a change: a merged or resumed write keeps an older one. The bound is lowered to the oldest such version.

Four key ranges are read at once. A part's name holds its snapshot, range and checksum, so a resume needs only a listing. It does not survive the node's restart,
which ends the snapshot.

## Measurements

Each is one run on a shared machine, with the files in memory.

`run-recovery.sh` on eight pinned cores, at 40,000 writes/s with 6,000 connections: after a leader kill, the restore's 1,004,902 rows equalled the snapshot. It replayed 870,176
entries at 672,000 a second, with the final flush. Its p99 figures say nothing: between 12 and 223 ms, in step with the machine's other load.

| One idle node with 1,020,000 rows | Time, s | Stored, MB | CPU of the node, s | CPU of the command, s |
|---|---|---|---|---|
| Full backup at the default rate | 4.3 | 312 | 2.2 | 4.6 |
| Full backup, `--rate 0` | 2.2 | 312 | 1.3 | 4.6 |
| Incremental backup without a change, `--rate 0` | 0.7 | 7.6 | 0.9 | 0.8 |
| `backup verify` of those two | 0.4 | | | 1.2 |
