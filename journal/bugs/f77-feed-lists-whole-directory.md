# F77: `CHANGES` listed a whole directory of an S3 archive for each segment

**Found by** a model-written review, on a mock with 100 ms for a page of 1,000 names.

**Symptom.** After a day of light load a directory has 50,000 segments, and every read of the archive timed out.

**Cause.** The segment that holds an index was found from a full listing, because S3 lists only forwards.

**Fix.** A reader first gets the segment that starts at the index, which is all that a sequential consumer needs. Otherwise it lists the 1,000 indexes before it, and then windows that grow eightfold.
In the test, a lookup takes 0 to 6 pages.

**Cost.** One failed read for a lookup within a segment. No format changes.

**Tests.** `TestReadSegmentListsLittleOfALargeDirectory` in `internal/storage/archive`.
