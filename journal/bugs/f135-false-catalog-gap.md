# F135: the archiver reported lost catalog changes in a healthy cluster

**Found by** a model-written test of the fixes to the operator's tools. It is a regression of the fix of F5.

**Symptom.** During 60 `table create` from 8 connections, the archiver warned 7 times that no node has some changes, and advised a backup. `backup verify` found the archive intact, and no restore was wrong.

**Cause.** A node records one catalog for each view, and a view can span several control commands. No node then has the sequences in between, and no frame names them. The archiver expected every sequence.

**Fix.** The archiver remembers each gap between the catalogs that it stores, and warns when it receives a frame that names a sequence in one. `backup verify` has the same criterion.
Recording the state after each command was not tried: it would change the control loop, and keep catalogs that no restore can select.

**Cost.** A starting archiver reads the catalogs that follow its last frame, to find the gaps that an earlier one has stored. The first version did not, and could miss a warning.
The archiver still asks every data node at each skip, so a silent node can delay it by 3 s.

**Tests.** `TestArchiverWarnsOnlyOfASkippedCatalogThatAFrameNames` and `TestRestartedArchiverWarnsOfASkippedCatalogThatALaterFrameNames` in `internal/storage/archive`.
