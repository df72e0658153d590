# F90: `FuzzInspectLog` rejected a right result

**Found by** a model-written review, within 2 s of fuzzing.

**Cause.** The fixture's log is truncated once. If the header of the segment after that truncation is destroyed, its predecessor again ends with the removed frames.
The test accepted only a prefix of the final log.

**Fix.** It also accepts a prefix of the log before the truncation, and then requires a new incarnation, so the node vouches for none of it.
Any other frames still fail, and so does a shortened log without a new incarnation, which an independent check asked for. The failing input is now a seed of the test.
