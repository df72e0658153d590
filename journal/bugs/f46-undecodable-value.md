# F46: a receipt for a value that nobody can decompress

**Found** by a model-written review, accepted as a trade-off in [untrusted-values.md](../untrusted-values.md), and shown on real processes by a model-written test.

**Symptom.** A user with `write` on one table opened a router's link, and sent a damaged Zstandard frame as a value. It got a `MAJORITY CLUSTER` receipt.
Every `RANGE` over the row then failed for every user, and so did `export`, also from a backup.

**Cause.** The node checked only the frame's header.

**Fix.** The link's goroutine decodes every compressed value. One that fails is replaced by a frame that names a dictionary of no table, which the leader of every release refuses.

| Option | Verdict |
|---|---|
| Mark the row in `RANGE` and `export`, and continue | Not built. It changes a reply that programs parse, and an export would still lack the row |
| Close the link | Not built. The close would tell a user whether a frame decodes with another table's dictionary. An honest router's resend of a write to a dropped table would close it too |
| Decode only after the node's own check of the rights | Not built. A leader with a later state may permit what the node denies |
| **Decode always, and let the leader refuse** | Chosen. The leader checks the rights first, and gives a resend its earlier outcome |

A frame of 100 bytes can state 1 MiB. So what a value expands beyond 16 times its size counts, at a quarter, toward the user's pace for large input.

**Cost.** The decoding returns to the router's node, outside its loops. The earlier entry measured 14% of the leader's CPU time at 82,000 writes/s; it was not measured again.
No format changes. A node of 0.3.0 still accepts such a value, and a row that is already stored fails as before until it is overwritten or deleted.

**Tests.** `TestLeaderGetsNoUndecodableValueThatItWouldAccept`, and `TestDamagedValueIsRefused` in place of a test that expected the receipt.
`TestStoredDamagedValueFailsOnlyTheReadsOfItsRow` in `tests/recovery` restores a backup in which 0.3.0 has stored such a value, and runs `verify`, `backup` and `export` on real processes.

Since 0.5.0 the decoding is omitted [where it protects nobody](../untrusted-values.md#which-links-are-decoded).
