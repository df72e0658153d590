# F67: a catalog within the limits exceeded one message

**Found by** a model-written stress test.

**How it showed.** 250 scopes and 900 tables had texts of at most 2,048 bytes, padded with a control character. An empty node then never joined, while the others kept serving.

**Cause.** The limits counted objects and bytes of text, but JSON takes six bytes for such a character. The Raft snapshot is one message, and the transport drops one above 16 MiB.

| Option | Result |
|---|---|
| Store canonical text | Not built: users would not get their own text back, and the next field with free text would repeat the bug |
| Compress or split the snapshot | Not built: every control write stores the whole state, so it should not grow that far anyway |
| Refuse when the command is applied | Not built: two releases may encode a state to different sizes, and would then disagree |
| **The proposer refuses a command that enlarges the catalog beyond 8 MiB** | Chosen. Concurrent commands can exceed that only by their own sizes |

Commands that shrink the catalog, change a password or the membership, or end a fence are never refused. So a larger catalog of an earlier release still opens, and can be reduced.

**Cost.** Below the limit, one length comparison of the cached encoding. No format changes.

**Test.** `TestCatalogCannotOutgrowOneMessage`.
