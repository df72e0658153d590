# F44: a new user read the lost values of a dropped user of the same name

**Found by** a model-written test of the operator's tools.

**How it showed.** A user without any right listed another's keys and values with `losses --writes`, while `GET` gave `NOPERM`.

**Cause.** The list compared names only.

**Fix.** A write is listed only if the user may read each of its tables now, and each is still [the same table](f22-resubmit-wrong-rows.md). A right on `*` covers dropped ones.
Any other write of that name is a gap, which gives only its position. Recording each user's creation would also have hidden them, but not from a user whose right was revoked.

**Cost.** A user whose table was dropped needs an administrator to see those writes.

**Test.** `TestUserSeesOnlyTheLostWritesThatItMayRead` (`internal/node/lostwrites`).
