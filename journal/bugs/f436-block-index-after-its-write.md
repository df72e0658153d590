# F436: a new value file's index was decoded from a buffer that had been written

**Found by** `TestLogMatchesModel` in `valuelog` under the race detector. No release had this bug.

**Cause.** `vfs.File.Write` may modify its argument, and Pebble's file system in memory does so in that build. The writer kept the file's index in memory from the same bytes,
so lookups missed existing records. The operating system's files leave the argument intact, and the bytes on the disk were right.

**Fix.** The writer passes a copy.
