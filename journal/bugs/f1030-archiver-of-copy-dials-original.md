# F1030: the archiver of a copy asked the original's nodes for catalogs

**Found by** a model-written review, while fixing [F923](f923-copy-shares-output-locations.md).

**How it showed.** In a test with mock nodes, the archiver of a copy dialled the original's address. It would have stored the original's catalogs in the copy's own archive. After a move it asked machines that were gone.

**Cause.** The search for missed catalogs used the addresses in the control state, which [never change](f298-copy-dials-the-original.md).

**Fix.** Each reply of a node names the addresses at which the data nodes run, and the search uses those.

**Test.** `TestArchiverOfACopyDialsNoAddressOfTheOriginal` in `internal/storage/archive`.
