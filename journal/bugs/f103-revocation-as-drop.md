# F103: a router called a revoked right a dropped table

**Found by** a model-written test of the clients. A blocked `CHANGES` got `table "bookings" was dropped` after `--right bookings=none`.

**Cause.** A router knows only the tables that its users may read, and took one that left this set for a dropped one.

**Fix.** It leaves both errors to the node on which its watch blocks, unless it sees a later table of that name.

**Cost.** None.

**Test.** `TestRoutedConsumerCanTellARevocationFromADrop` in `tests/protocol`.
