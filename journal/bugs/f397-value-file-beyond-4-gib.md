# F397: a collection could write a value file beyond 4 GiB, and lose live rows

**Found by** a model-written review of the [value log](../value-log.md). No release had this bug.

**Cause.** A collection joined adjacent files until their *counted* live bytes filled one file. But it copies every record that the Bloom filter may contain,
which adds up to 3% of the garbage. Nothing bounded that garbage. After the drop of a table of 150 to 250 GB that was loaded beside a few other writes, all its
files are one group, and the false positives alone exceed 4 GiB. A block's offset has 32 bits, so it wrapped around. The inputs were then deleted, and each live row
beyond 4 GiB read as damage. Every replica applies the same drop, so none need have kept those rows.

**Reproduction.** The sizes above are computed. I ran 18 files of 255 MiB with one live record each, and a filter that keeps everything: one output of 4.8 GB,
in which the last live record had `an invalid block`. With the fix, all 18 read back. Below 4 GiB, the same cause exceeded the half of the free space that a rewrite may use.

| Option | Verdict |
|---|---|
| 64-bit offsets | Rejected: more memory for each block, and the space for one rewrite stays unbounded |
| Bound a group's input bytes | Rejected: it leaves many small files, and is again an estimate |
| **End the output after the input that fills it** | Chosen. An output still replaces whole inputs, so recovery is unchanged |

The writer also refuses to publish a file beyond its offsets, which keeps the inputs.

**Tests.** `TestRewriteBoundsItsOutputWhenItKeepsMoreThanTheCensusCounted` and `TestFileBeyondTheRangeOfItsOffsetsIsNotPublished`.
