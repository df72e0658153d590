# Encrypted backups

**Problem.** A trial as a new user failed its security review: backups and archives hold every row and password hash in plain text, often in another party's bucket.
They had to become unreadable without a key, while the machine that writes them holds only the public one.

The cipher is `filippo.io/age`. The difficulty is that the writer also reads:

| Job without the identity | What it reads |
|---|---|
| An incremental backup | The base's position, parts, cluster ID and the kinds of its dictionaries |
| A resumed backup | The last **key** of the last stored part |
| A restarted archiver | The last segment's end, and the catalogs' sequences, dictionary IDs and members |
| `prune` | Times, positions and bases, the parts of the oldest kept backup, and the catalogs that define each dictionary |

## Options

Only the chosen ones were built. The others fail a requirement, so there was nothing to measure.

| Option | Result |
|---|---|
| Encrypt transparently in `objectstore` | The least code, but all four jobs then need the identity |
| Keep the writer's state in a local file | A second archiver, a replaced machine and `prune` elsewhere lack it |
| A plain index object beside each encrypted one | Two objects cannot be created atomically, and archivers that share a location rely on one conditional write |
| **One object, with a plain summary before the age file** | Chosen. Names, conditional writes and checksums stay as they are |

A summary has the shape of what it replaces: a `Catalog` or a `Manifest` with a redacted state, or a `Segment` with one empty frame. So the archiver's and `prune`'s logic has no second version.
`RedactState` lists the fields that it keeps, so a field that is added later is secret by default. A restore never uses a summary in place of data, and compares a manifest's summary with the decrypted copy.

**The last key** is the one thing that the writer needs and that is a user's text.

| Option | Result |
|---|---|
| Do not resume | A 2 TB backup at 100 MB/s loses up to 5.5 hours |
| Store a hash of the key, or a count of pages | The node must read the range again to find the position, and a hash of a booking number can be guessed |
| **Encrypt it for an identity that the node keeps with the snapshot** | Chosen. A backup can be resumed only while that snapshot is open, and the node has the rows anyway. A node of 0.4.0 sends none, and the range then starts again |

Parts are no longer a function of the snapshot, because age is randomized. Their pages still are, so a run may use either of two parts with one sequence number.
The run that saves the manifest now deletes every earlier part that it does not list, instead of those of other snapshots.

**A change of recipients is refused** within an archive, a chain of increments or a resumed backup. Allowing it would make rotation easier. But a wrong key in a service's file would then make a
restore need an identity that nobody may have, and the writer could not notice. An age file does not name its recipients, so each envelope has a hash of their set.

**A wrong identity is not damage.** Several readers skip a damaged catalog. If they skipped an unreadable one, a restore would omit a table for lack of its dictionary and only warn.

## Cost

One node had 600,000 rows of 1,000 random base64 characters: a backup of 598 MB and an archive of 608 MB, on tmpfs, with one X25519 recipient and `--rate 0`. The node and the command shared 4 cores.
Plain and encrypted runs alternated three times. The machine was shared, and its load average rose from 12 to 66, so the table has the command's CPU time (user and system), in the order of the runs.

| Command | Plain, s | Encrypted, s |
|---|---|---|
| `backup` | 4.8, 3.7, 4.5 | 4.2, 5.1, 5.6 |
| `backup verify` | 1.9, 1.8, 2.1 | 2.3, 3.3, 2.8 |
| `restore` | 6.4, 6.4, 8.1 | 6.6, 8.6, 8.2 |
| `archive`, catching up | 2.1, 1.6, 3.0 | 3.8, 4.6, 4.1 |
| `backup verify --archive` | 0.9, 0.8, 1.1 | 1.9, 2.2, 2.1 |

The archive grew by 0.03%. The archiver is affected most, because it otherwise only copies, and it encrypts in the goroutine that reads. In the first pair of runs it caught up at 140 MB/s instead of 200,
and in the last, under the highest load, at 74 instead of 113. Bursts of 90,000 incompressible rows of 1 KB a second are 90 MB/s, and the log's retention absorbs a lag.
On a dedicated machine of 32 cores, with three nodes and 1.19 GB of log in tmpfs, one run of `tools/peerbench/scripts/run-import.sh` gave 336 MB/s plain and 219 MB/s encrypted, with 2.7 and 5.0 s of CPU.
That is 2.4 times such a burst, on one core. Encrypting one segment while the next is read would be the next step.

A first version built the ciphertext and then copied it into the object. It took 4.2, 2.8 and 3.9 s for the archive (the last run stopped at 80%), so removing that copy gained nothing that these runs can show.

## Checks

The tests are model-written. `tests/recovery/encryption_test.go` uses the command line, on a directory and on SeaweedFS: a failover, a killed archiver, restores to a time and to a position, and pruning.
It searches the encrypted objects for a key, a value, names, a hash and a dictionary, after finding each of them in a plain copy.
By hand, the new command backed up and archived a real node of 0.4.0, and the command of 0.4.0 refused the results by their format versions.

Not checked: keys from the `age-keygen` program itself (the tests generate them with the library), and the manual's dm-crypt commands.
